package session

import (
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
)

// localPages passes pages between the tiers of one node without a message or a lookup. They wait for
// the end of the turn, so that the acks of their edits go first.
type localPages struct {
	queue []localPage
	timer *host.Timer
}

type localPage struct {
	recipient *feed
	page      *wire.Page
}

func (l *localPages) addPage(recipient *feed, page *wire.Page) {
	l.queue = append(l.queue, localPage{recipient, page})
	l.timer.RunWithin(0)
}

func (l *localPages) publishPages() {
	// A site's feed adds to the queue.
	for index := 0; index < len(l.queue); index++ {
		l.queue[index].recipient.publishPage(l.queue[index].page)
	}
	clear(l.queue)
	l.queue = l.queue[:0]
}

// findLocalFeed returns this node's feed of the tier below, if that is attached to f and waits for no
// answer that a page could overtake.
func (f *feed) findLocalFeed() *feed {
	self := f.manager.links.Self()
	if f.below == nil || f.below.upstream != self {
		f.below = f.manager.feeds[feedID{f.key, f.tier - 1}]
	}
	if f.below == nil || f.below.upstream != self || f.below.readCount > 0 {
		return nil
	}
	return f.below
}

func (f *feed) sendPage(page *wire.Page) {
	var message *wire.Message
	for _, recipient := range f.subscribers {
		if recipient.peer.IsSelf() {
			if below := f.findLocalFeed(); below != nil {
				f.manager.localPages.addPage(below, page)
				continue
			}
		}
		if message == nil {
			message = f.newDelivery(&wire.Delivery{Page: page})
		}
		recipient.peer.Send(message)
		f.watchPush(recipient, message)
	}
}
