package cache

import (
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/link"
)

// maxRecentReads bounds Cache.recentReads. A forgotten read costs its move one more copy of the document.
const maxRecentReads = 4096

type recentReadID struct {
	key  string
	peer *link.Peer
}

type recentRead struct {
	after, bootID uint64
	expiresAt     time.Duration
}

// recordRead remembers the lowest seq from which site has recently read a document to its end.
func (c *Cache) recordRead(key string, site *link.Peer, request *wire.Request) {
	read := request.GetRead()
	if site.IsSelf() || request.ForwardCount > 0 || read.Limit != nil {
		return
	}
	if after, found := c.FindRecentRead(key, site); !found || read.After <= after {
		c.recentReads.Add(recentReadID{key, site}, recentRead{read.After, site.BootID(), c.env.Clock.Now() + lifetime})
	}
}

// FindRecentRead returns the seq after which peer has probably cached the document that this node owns.
func (c *Cache) FindRecentRead(key string, peer *link.Peer) (after uint64, found bool) {
	recent, found := c.recentReads.Peek(recentReadID{key, peer})
	return recent.after, found && recent.bootID == peer.BootID() && c.env.Clock.Now() < recent.expiresAt
}

// LoadContent gets a page of committed content from start up to at most endSeq, and calls done in a later event.
func (c *Cache) LoadContent(key string, start Position, endSeq uint64, done func(*wire.Page, *wire.Error)) {
	d, page := c.acquireDocument(key), &wire.Page{HistoryId: start.HistoryID, SnapshotIndex: start.SnapshotIndex}
	d.loadPage(span{start, endSeq}, SmallPage, page, &Demand{}, func(failure *wire.Error) {
		done(page, failure)
		d.release()
	})
}
