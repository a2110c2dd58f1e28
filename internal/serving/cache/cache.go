// Package cache serves reads from a node's copy of the committed content of documents.
//
// A read has two steps. A confirmation from the owner, which was requested after the reader arrived,
// names the document's history, snapshot and last seq (I3). The page is then built from the content
// with those names. Committed content never changes, so it may come from any replica or cache, and no
// invalidation is needed for safety (I1).
//
// Missing content comes from the tier above: for a gateway from the node that routes the document for
// the site, and for that node from the owner. It follows the response in a stream of small chunks, which
// costs no further round trip, and which a later request continues where it was interrupted.
// journal/decisions/site-cache.md has the alternatives.
package cache

import (
	"slices"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/link"
)

// IDs count up from the top idBits of the random boot ID, so a chunk for an earlier boot matches no transfer.
const idBits = 48

// Upstream takes the reads of one tier toward the owner. Readers with equal Upstreams share confirmations.
type Upstream interface {
	GetTier() wire.Tier
	// SubmitRead calls done once, and never before it returns.
	SubmitRead(key string, request *wire.Request, done func(response *wire.Response, responder *link.Peer))
}

// Sources are where a Cache gets the content that it lacks.
type Sources struct {
	// ReadReplica returns some content from start up to endSeq, or nil unless this node's replica of key has it.
	ReadReplica func(key string, start Position, endSeq uint64) (*wire.Page, *wire.Fragment)
	// ChooseUpstream returns the Upstream for content of key. Its tier is at least tier.
	ChooseUpstream func(key string, tier wire.Tier) Upstream
	// HasForeignDocument reports whether some document may have a residency that this node lacks.
	HasForeignDocument func() bool
}

// Statistics holds the counts of a Cache.
type Statistics struct {
	// Reads counts the linearizable reads, and Confirmations the requests that they have shared.
	Reads, Confirmations uint64
	// ReceivedBytes counts the content that other nodes have sent for reads.
	ReceivedBytes uint64
	SizeBytes     int
}

// Cache is the cache of one node, for all its tiers.
type Cache struct {
	env        *host.Environment
	sources    Sources
	documents  map[string]*document
	confirmers map[confirmerID]*confirmer
	// transfers holds those that other nodes may send chunks for.
	transfers   map[uint64]*transfer
	channels    map[*link.Peer]*channel
	memory      *memory
	tasks       taskGroup
	recentReads *simplelru.LRU[recentReadID, recentRead]
	lastID      uint64
	statistics  Statistics
}

// New returns an empty cache.
func New(env *host.Environment, sources Sources) *Cache {
	recentReads, _ := simplelru.NewLRU[recentReadID, recentRead](maxRecentReads, nil) // It fails only for a size below 1.
	return &Cache{
		recentReads: recentReads, env: env, sources: sources, memory: newMemory(env), tasks: taskGroup{controller: env.Admission},
		lastID:    env.BootID >> (64 - idBits),
		documents: map[string]*document{}, confirmers: map[confirmerID]*confirmer{},
		transfers: map[uint64]*transfer{}, channels: map[*link.Peer]*channel{},
	}
}

// Statistics returns the current counts.
func (c *Cache) Statistics() Statistics {
	statistics := c.statistics
	statistics.SizeBytes = c.memory.sizeBytes
	return statistics
}

// AddPush stores pushed edits of a document that has recent readers, so that they need no second transfer.
func (c *Cache) AddPush(key string, page *wire.Page) {
	if d := c.documents[key]; d != nil && c.env.Clock.Now() < d.usedAt+lifetime && !d.mayBeForeign() {
		d.acquire()
		_ = d.storeEdits(page.HistoryId, page.Edits) // A reader fetches what did not fit.
		d.release()
	}
}

// RemoveDocument drops the content of a deleted document.
func (c *Cache) RemoveDocument(key string) {
	if d := c.documents[key]; d != nil {
		for _, ended := range slices.Clone(d.transfers) {
			ended.finish(errMissing)
		}
		d.removeSegments(func(*segment) bool { return true })
	}
}

func (c *Cache) allocateID() uint64 {
	c.lastID++
	return c.lastID
}
