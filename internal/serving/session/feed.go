package session

import (
	"slices"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/link"
)

type feedID struct {
	key  string
	tier wire.Tier
}

// feed is one vertex of a document's fan-out tree. It exists while it has a subscriber or a session.
type feed struct {
	feedID
	manager *Manager
	// subscribers are the feeds of the tier below. A gateway feed has sessions instead.
	subscribers []*subscriber
	sessions    []*session
	editors     editorSet
	// seqBeforeEditors is the seq of an owner feed's first read since it last had no editor, or nil before that read.
	seqBeforeEditors *uint64
	// collectionTimer is pending while the people in editors are out of date.
	collectionTimer *host.Timer
	// below caches the result of findLocalFeed.
	below *feed
	// replica is set on an owner feed, which needs no attachment.
	replica *replication.Replica
	attachment
	// head holds the highest seq and the newest epoch and owner seen. It is nil before the first.
	head *wire.Page
	// presence is nil until the feed sees any.
	presence *feedPresence
	// broadcasts is nil until the first one.
	broadcasts *feedBroadcasts
	// batcher is nil unless the feed has many sessions and a recent page.
	batcher *deliveryBatcher
	// inlineHead backs head, which every edit reads.
	inlineHead wire.Page
}

type subscriber struct {
	peer     *link.Peer
	version  uint64
	editors  editorSet
	presence presenceEdge
	// delayTimer is pending after a push that may wait for a slow link.
	delayTimer *host.Timer
}

func (m *Manager) getFeed(id feedID) *feed {
	found := m.feeds[id]
	if found == nil {
		found = &feed{feedID: id, manager: m}
		m.feeds[id] = found
	}
	return found
}

func (f *feed) isClosed() bool { return f.manager.feeds[f.feedID] != f }

func (f *feed) findSubscriber(peer *link.Peer) *subscriber {
	for _, candidate := range f.subscribers {
		if candidate.peer == peer {
			return candidate
		}
	}
	return nil
}

// addSubscriber registers peer, and wraps the reply to its read so that the response says whether
// the registration still holds.
func (f *feed) addSubscriber(peer *link.Peer, interest *wire.Interest, reply func(*wire.Response)) func(*wire.Response) {
	added := f.findSubscriber(peer)
	if added == nil {
		added = &subscriber{peer: peer}
		f.subscribers = append(f.subscribers, added)
		f.manager.linkCounts.Add(peer, 1)
	}
	f.updateSubscriber(added, interest)
	return func(response *wire.Response) {
		response.Subscribed = f.findSubscriber(peer) == added
		if response.Subscribed && response.Error != nil && f.upstream == nil {
			response.Subscribed = false
			f.releaseSubscriber(added, nil)
		}
		reply(response)
		if response.Subscribed {
			f.verifyPresence(&added.presence)
		}
	}
}

func (f *feed) updateSubscriber(changed *subscriber, interest *wire.Interest) bool {
	if interest.Version <= changed.version {
		return false
	}
	changed.version = interest.Version
	if editors := getEditors(interest); !editors.equals(changed.editors) {
		changed.editors = editors
		f.collectEditors()
	}
	return true
}

// HandleInterest updates or ends the subscription of a feed below.
func (m *Manager) HandleInterest(from *link.Peer, key string, interest *wire.Interest) {
	target := m.feeds[feedID{key, interest.Tier}]
	if target == nil {
		return
	}
	switch changed := target.findSubscriber(from); {
	case changed == nil || !target.updateSubscriber(changed, interest):
	case interest.Closed:
		target.releaseSubscriber(changed, nil)
	default:
		target.reportInterest()
	}
}

// releaseSubscriber ends a subscription and says so, because a newer feed at the same node may count on it.
// cause, which may be nil, is for that feed's sessions.
func (f *feed) releaseSubscriber(released *subscriber, cause *wire.Error) {
	released.peer.Send(f.newDelivery(&wire.Delivery{ReleasedVersion: released.version, Error: cause}))
	released.delayTimer.Stop()
	f.subscribers = slices.DeleteFunc(f.subscribers, func(other *subscriber) bool { return other == released })
	f.collectEditors()
	f.manager.linkCounts.Add(released.peer, -1)
	f.removePresence(&released.presence)
	f.reportInterest()
}

func (f *feed) releaseAll(cause *wire.Error) {
	for len(f.subscribers) > 0 {
		f.releaseSubscriber(f.subscribers[len(f.subscribers)-1], cause)
	}
}

// reportInterest passes a change of subscribers or sessions up, and closes a feed that has none.
func (f *feed) reportInterest() {
	if len(f.subscribers) == 0 && len(f.sessions) == 0 {
		delete(f.manager.feeds, f.feedID)
		f.retryTimer.Stop()
		f.stopPresence()
		f.setUpstream(nil)
		if f.replica != nil {
			f.replica.Unpin()
		}
	}
	if f.replica != nil && f.replica.IsOwner() {
		f.manager.handler.HandleEditorChange(f.replica)
	}
	if f.upstream != nil && !f.editors.equals(f.reportedEditors) {
		f.sendInterest(f.upstream, false)
	}
}

func (f *feed) newDelivery(delivery *wire.Delivery) *wire.Message {
	delivery.Tier = f.tier - 1
	return &wire.Message{Key: f.key, Body: &wire.Message_Delivery{Delivery: delivery}}
}

// HandleDelivery passes a push from the feed above down the tree.
func (m *Manager) HandleDelivery(from *link.Peer, key string, delivery *wire.Delivery) {
	if delivery.DelayedKey != "" {
		m.handleDelay(from, delivery)
		return
	}
	id := feedID{key, delivery.Tier}
	target := m.feeds[id]
	if delivery.ReleasedVersion != 0 {
		if target != nil {
			target.handleRelease(from, delivery.ReleasedVersion, delivery.Error)
		}
		return
	}
	if target == nil {
		target = &feed{feedID: id, manager: m}
	}
	if target.upstream != from && target.readCount == 0 {
		target.sendInterest(from, true)
	}
	if !from.IsSelf() {
		m.cache.AddPush(key, delivery.Page)
	}
	target.publishPage(delivery.Page)
}

// publishPage sends page down the tree if it holds a later history, seq or epoch than the feed has seen.
func (f *feed) publishPage(page *wire.Page) {
	switch previousSeq := f.head.GetSeq(); {
	case f.isOfAnotherGroup(page):
		f.upstreamVersion = location.Version{Generation: page.Generation, Epoch: page.Epoch}
		f.startHistory(page)
	case page.Generation < f.head.GetGeneration():
	case f.head != nil && page.Generation > f.head.Generation:
		f.startHistory(page)
	case f.advanceHead(page):
		f.sendPage(page)
		f.deliverPage(page, previousSeq)
	}
}

// isOfAnotherGroup reports whether page is from a group, or a fork of the feed's group, that a revived home shard has
// registered in place of the feed's, without a higher generation. A page without an epoch has no generation.
func (f *feed) isOfAnotherGroup(page *wire.Page) bool {
	head := f.head
	if head == nil || page.Epoch == 0 || page.HistoryId == head.HistoryId || page.Generation > head.Generation {
		return false
	}
	isSuperseded := page.Generation < head.Generation && location.HaveSameGroup(page.HistoryId, page.Generation, head.HistoryId, head.Generation)
	return !isSuperseded && f.manager.handler.HasRevivedHomeShard(f.key)
}

func (f *feed) advanceHead(page *wire.Page) bool {
	if f.head == nil {
		f.inlineHead = wire.Page{HistoryId: page.HistoryId, Generation: page.Generation}
		f.head = &f.inlineHead
	}
	hasAdvanced := page.Seq > f.head.Seq || page.Epoch > f.head.Epoch
	f.head.Seq = max(f.head.Seq, page.Seq)
	f.head.Flags |= page.Flags
	if page.Epoch > f.head.Epoch {
		f.head.Epoch, f.head.Owner = page.Epoch, page.Owner
	}
	return hasAdvanced
}
