package session

import (
	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/link"
)

// SubscribeSite registers a site's feed with the owner, and returns the reply function for its read.
func (m *Manager) SubscribeSite(
	replica *replication.Replica, site *link.Peer, interest *wire.Interest, reply func(*wire.Response),
) func(*wire.Response) {
	ownerFeed := m.getFeed(feedID{replica.Key(), wire.Tier_TIER_OWNER})
	if ownerFeed.replica == nil {
		ownerFeed.replica = replica
		replica.Pin()
	}
	reply = ownerFeed.addSubscriber(site, interest, reply)
	ownerFeed.reportInterest()
	return reply
}

// Publish pushes edits that this node has committed as the owner of key.
func (m *Manager) Publish(key string, page *wire.Page) {
	if ownerFeed := m.feeds[feedID{key, wire.Tier_TIER_OWNER}]; ownerFeed != nil {
		ownerFeed.publishPage(page)
	}
}

// ReleaseSites makes the sites that subscribe to key here look for its owner again.
func (m *Manager) ReleaseSites(key string) {
	if ownerFeed := m.feeds[feedID{key, wire.Tier_TIER_OWNER}]; ownerFeed != nil {
		ownerFeed.releaseAll(nil)
	}
}

// VisitEditors reports the connected editors of an owned document, for each subscribing node.
func (m *Manager) VisitEditors(key string, visit func(entry *link.Peer, editors *wire.Interest)) {
	if ownerFeed := m.feeds[feedID{key, wire.Tier_TIER_OWNER}]; ownerFeed != nil {
		for _, site := range ownerFeed.subscribers {
			if site.editors.sessionCount > 0 {
				visit(site.peer, site.editors.newInterest())
			}
		}
	}
}

// ReportEditorAbsence wraps the reply to a read at the owner, so that it sets wire.Page.HasNoEditor or SeqBeforeEditors.
func (m *Manager) ReportEditorAbsence(key string, reply func(*wire.Response)) func(*wire.Response) {
	return func(response *wire.Response) {
		ownerFeed, page := m.feeds[feedID{key, wire.Tier_TIER_OWNER}], response.Page
		hasEditor := ownerFeed != nil && ownerFeed.editors.sessionCount > 0
		// The editor that creates a document opens it before it has Yjs content.
		if hasEditor && page != nil && ownerFeed.seqBeforeEditors == nil {
			ownerFeed.seqBeforeEditors = new(page.Seq)
		}
		if wire.HasYjsContent(page.GetFlags()) {
			if page.HasNoEditor = !hasEditor; hasEditor {
				page.SeqBeforeEditors = *getLowerSeq(ownerFeed.seqBeforeEditors, ownerFeed.editors.seqBeforeEditors)
			}
		}
		reply(response)
	}
}
