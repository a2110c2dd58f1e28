package session

import (
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/link"
	"github.com/bivane/fabric/internal/serving/service"
)

// A broadcast floods the fan-out tree once: each feed passes it to all its neighbours but the one that sent it. No feed keeps
// or repeats it, so one that crosses a change of the tree is lost, or reaches a feed again, which then drops it. Both limits drop what exceeds them.
var (
	// sessionBroadcastLimit covers what one session sends.
	sessionBroadcastLimit = rateLimit{bytesPerSecond: 256 << 10, burstBytes: service.BroadcastBurstBytes}
	// feedBroadcastLimit covers the copies that one feed sends.
	feedBroadcastLimit = rateLimit{bytesPerSecond: presenceBytesPerSecond, burstBytes: presenceBytesPerSecond}
)

type rateLimit struct{ bytesPerSecond, burstBytes int64 }

// tokenBucket is the state of a rateLimit. Its zero value is full.
type tokenBucket struct{ fullAt time.Duration }

// tryTake admits costBytes unless the bucket is empty, so a cost above the burst passes too, and delays later ones.
func (b *tokenBucket) tryTake(limit rateLimit, now time.Duration, costBytes int) bool {
	getDuration := func(sizeBytes int64) time.Duration {
		return time.Duration(sizeBytes * int64(time.Second) / limit.bytesPerSecond)
	}
	if b.fullAt-now >= getDuration(limit.burstBytes) {
		return false
	}
	b.fullAt = max(b.fullAt, now) + getDuration(int64(costBytes))
	return true
}

type sessionBroadcasts struct {
	budget tokenBucket
	// These are the wire.Broadcast.OriginId and Number of the last one.
	originID, number uint64
	// waiting holds the messages that precede phaseOpen, which cost waitingBytes together.
	waiting      []*wire.Broadcast
	waitingBytes int
}

// Broadcast implements service.Session.
func (s *session) Broadcast(message *wire.Broadcast) {
	if s.broadcasts == nil {
		s.broadcasts = &sessionBroadcasts{originID: s.feed.manager.env.NewID()}
	}
	b, costBytes := s.broadcasts, service.GetBroadcastCost(message)
	if s.phase == phaseClosed || b.waitingBytes >= service.BroadcastBurstBytes ||
		!b.budget.tryTake(sessionBroadcastLimit, s.feed.manager.env.Clock.Now(), costBytes) {
		return
	}
	message.ClientId, message.Subject = s.options.ClientID, s.options.Subject
	b.number++
	message.OriginId, message.Number = b.originID, b.number
	b.waiting, b.waitingBytes = append(b.waiting, message), b.waitingBytes+costBytes
	s.expediteWriterRead()
	s.flushBroadcasts()
}

func (s *session) flushBroadcasts() {
	if b := s.broadcasts; b != nil && s.phase == phaseOpen {
		for _, message := range b.waiting {
			s.feed.floodBroadcast(message, broadcastSource{session: s})
		}
		b.waiting, b.waitingBytes = nil, 0
	}
}

// originRetention exceeds the time for which a link holds a message.
const originRetention = 5 * time.Minute

// feedBroadcasts is the state of a feed that has had a broadcast.
type feedBroadcasts struct {
	budget tokenBucket
	// recent and older have the highest Number of each OriginId. recent replaces older at the first broadcast after rotatesAt.
	recent, older map[uint64]uint64
	rotatesAt     time.Duration
}

// admitOnce refuses a message that has passed before, or that a later one of its session has overtaken.
func (b *feedBroadcasts) admitOnce(message *wire.Broadcast, now time.Duration) bool {
	if now >= b.rotatesAt {
		b.recent, b.older, b.rotatesAt = map[uint64]uint64{}, b.recent, now+originRetention
	}
	if message.Number <= max(b.recent[message.OriginId], b.older[message.OriginId]) {
		return false
	}
	b.recent[message.OriginId] = message.Number
	return true
}

// broadcastSource is a session or a subscriber of a feed. The zero value is its upstream.
type broadcastSource struct {
	session    *session
	subscriber *subscriber
}

// HandleBroadcastRelay takes a broadcast from the feed above or from one below.
func (m *Manager) HandleBroadcastRelay(from *link.Peer, key string, relay *wire.BroadcastRelay) {
	switch target := m.feeds[feedID{key, relay.Tier}]; {
	case target == nil || relay.Broadcast == nil:
	case !relay.Downward:
		if sender := target.findSubscriber(from); sender != nil {
			target.floodBroadcast(relay.Broadcast, broadcastSource{subscriber: sender})
		}
	case target.upstream == from:
		target.floodBroadcast(relay.Broadcast, broadcastSource{})
	}
}

func (f *feed) floodBroadcast(message *wire.Broadcast, source broadcastSource) {
	env := f.manager.env
	costBytes := (presenceOverheadBytes + len(message.Data)) * (len(f.sessions) + len(f.subscribers))
	if f.broadcasts == nil {
		f.broadcasts = &feedBroadcasts{}
	}
	if b, now := f.broadcasts, env.Clock.Now(); !env.ClusterVersion.IsFinalized() || !b.budget.tryTake(feedBroadcastLimit, now, costBytes) || !b.admitOnce(message, now) {
		return
	}
	if source.session != nil {
		env.Admission.ChargeShare(source.session.options.Tenant, service.EstimateDeliveryCost(len(message.Data), len(f.sessions)+len(f.subscribers)))
	}
	if f.upstream != nil && source != (broadcastSource{}) {
		f.relayBroadcast(f.upstream, f.tier+1, message)
	}
	for _, recipient := range f.subscribers {
		if recipient != source.subscriber {
			f.relayBroadcast(recipient.peer, f.tier-1, message)
		}
	}
	for _, recipient := range f.sessions {
		if recipient != source.session && recipient.phase == phaseOpen {
			service.DeliverBroadcast(recipient.listener, message)
		}
	}
}

func (f *feed) relayBroadcast(peer *link.Peer, tier wire.Tier, message *wire.Broadcast) {
	relay := &wire.BroadcastRelay{Tier: tier, Downward: tier < f.tier, Broadcast: message}
	peer.Send(&wire.Message{Key: f.key, Body: &wire.Message_BroadcastRelay{BroadcastRelay: relay}})
}
