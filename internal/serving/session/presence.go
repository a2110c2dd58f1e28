package session

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/link"
	"github.com/bivane/fabric/internal/serving/broadcast"
	"github.com/bivane/fabric/internal/serving/service"
)

// Presence floods the fan-out tree: each feed tells each neighbour what it has from all the others.
// The state of an edge lives as long as its subscription, so nothing is refreshed periodically.
const (
	// A feed flushes a change at once, and then merges changes for at least minPresenceInterval, and
	// for as long as the flush takes at presenceBytesPerSecond. So a crowd lowers its own update rate.
	minPresenceInterval    = 20 * time.Millisecond
	presenceBytesPerSecond = 32 << 20
	// A flush passes at most maxFlushedChanges to all neighbouring feeds together, or minFlushedChanges to each.
	maxFlushedChanges, minFlushedChanges = 1024, 64
	// minLocalInterval applies to a flush that reaches no other node and at most one session, such as a Yjs room.
	minLocalInterval = 2 * time.Millisecond
	// presenceGracePeriod is how long states from a former upstream stay visible, so that cursors do not
	// flicker in a move or failover. It covers 10 of the longest RTTs: a site that sends no edits needs
	// the handover, a forwarded read, a dial and a subscribing read to reach the new owner.
	presenceGracePeriod = 3500 * time.Millisecond
)

// presenceEdge is a feed's end of its exchange with one neighbour: a session, a subscriber or the upstream.
type presenceEdge struct {
	// sentVersion is 0 while the neighbour needs the complete state.
	sentVersion, receivedVersion uint64
	// skippedVersion is the last update that could not be applied. An older complete state does not replace it.
	skippedVersion uint64
	// isUpdateDue forces an update without changes, whose versions reveal whether both ends agree.
	isUpdateDue, requestsState bool
	isUpstream                 bool
	// isStateEmpty is set if the neighbour's complete state has had nothing to send. Later differences then equal it.
	isStateEmpty bool
	// refusedClientIDs holds the refusals that the next update passes down.
	refusedClientIDs []string
}

// feedPresence is the presence of one feed.
type feedPresence struct {
	feed        *feed
	table       presenceTable
	upstream    presenceEdge
	nextFlushAt time.Duration
	flushTimer  *host.Timer
	// These are nil until their first use.
	expiryTimer, deliveryTimer *host.Timer
	// log has the flushed states for the sessions. It is nil except in a gateway feed.
	log *broadcast.Log[string, *wire.Presence]
	// isDeliveryPosted is set from deliveryTimer until its event.
	isDeliveryPosted bool
}

func (f *feed) getPresence() *feedPresence {
	if f.presence == nil {
		p := &feedPresence{feed: f}
		p.upstream.isUpstream = true
		p.flushTimer = f.manager.env.Clock.NewTimer(p.flushChanges)
		if f.tier == wire.Tier_TIER_GATEWAY {
			p.log = &broadcast.Log[string, *wire.Presence]{}
		}
		f.presence = p
		for _, opened := range f.sessions {
			p.addReader(opened)
		}
	}
	return f.presence
}

func (f *feed) stopPresence() {
	if f.presence != nil {
		f.presence.flushTimer.Stop()
		f.presence.expiryTimer.Stop()
		f.presence.deliveryTimer.Stop()
		f.presence = nil
	}
}

// verifyPresence follows each subscribing read, because the neighbour may have started afresh.
func (f *feed) verifyPresence(edge *presenceEdge) {
	if f.presence != nil {
		edge.isUpdateDue = true
		f.presence.scheduleFlush()
	}
}

func (f *feed) verifyUpstreamPresence() {
	if f.presence != nil {
		f.verifyPresence(&f.presence.upstream)
	}
}

func (f *feed) removePresence(edge *presenceEdge) {
	if f.presence != nil {
		f.presence.table.setExpiry(edge, f.presence.getTime())
		f.presence.removeExpired()
	}
}

func (f *feed) resetUpstreamPresence() {
	if p := f.presence; p != nil {
		p.upstream = presenceEdge{requestsState: true, isUpstream: true}
		p.table.setExpiry(&p.upstream, p.getTime()+presenceGracePeriod)
		p.removeExpired()
	}
}

func (p *feedPresence) getTime() time.Duration { return p.feed.manager.env.Clock.Now() }

func (p *feedPresence) removeExpired() {
	if next := p.table.removeExpired(p.getTime()); next != 0 {
		if p.expiryTimer == nil {
			p.expiryTimer = p.feed.manager.env.Clock.NewTimer(p.removeExpired)
		}
		p.expiryTimer.RunWithin(next - p.getTime())
	}
	p.scheduleFlush()
}

func (p *feedPresence) scheduleFlush() { p.flushTimer.RunWithin(max(0, p.nextFlushAt-p.getTime())) }

// HandlePresenceUpdate takes an update from the feed above or from one below.
func (m *Manager) HandlePresenceUpdate(from *link.Peer, key string, update *wire.PresenceUpdate) {
	id := feedID{key, update.Tier}
	switch target := m.feeds[id]; {
	case target == nil && update.Downward:
		(&feed{feedID: id, manager: m}).sendInterest(from, true)
	case target == nil:
	case !update.Downward:
		if sender := target.findSubscriber(from); sender != nil {
			target.getPresence().applyUpdate(&sender.presence, update, 0)
		}
	case target.upstream == from:
		presence := target.getPresence()
		presence.applyUpdate(&presence.upstream, update, presenceGracePeriod)
	case target.readCount > 0:
		// The update has overtaken the answer that makes from the upstream.
		target.getPresence().upstream.requestsState = true
	default:
		target.sendInterest(from, true)
	}
}

// applyUpdate applies update from edge. What a complete state omits expires after gracePeriod.
func (p *feedPresence) applyUpdate(edge *presenceEdge, update *wire.PresenceUpdate, gracePeriod time.Duration) {
	p.scheduleFlush()
	if update.RequestsState {
		edge.sentVersion, edge.isUpdateDue, edge.isStateEmpty = 0, true, false
	}
	for _, clientID := range update.RefusedClientIds {
		p.refuseState(clientID)
	}
	switch {
	case update.Version <= edge.receivedVersion:
		return
	case update.BaseVersion == 0:
		p.table.setExpiry(edge, p.getTime()+gracePeriod)
		edge.requestsState = update.Version < edge.skippedVersion
		defer p.removeExpired()
	case update.BaseVersion != edge.receivedVersion:
		edge.requestsState, edge.isUpdateDue = true, true
		edge.skippedVersion = max(edge.skippedVersion, update.Version)
		return
	}
	edge.receivedVersion = update.Version
	for _, change := range update.Changes {
		if !p.table.applyChange(edge, change) {
			edge.addRefusal(change.ClientId)
		}
	}
}

func (e *presenceEdge) addRefusal(clientID string) {
	e.refusedClientIDs, e.isUpdateDue = append(e.refusedClientIDs, clientID), true
}

// refuseState removes the states of clientID that have come from below, and tells their sources.
func (p *feedPresence) refuseState(clientID string) {
	for _, entry := range p.table.entries.Get(clientID) {
		if entry.source.isUpstream {
			continue
		}
		p.table.applyChange(entry.source, &wire.Presence{ClientId: clientID, Removed: true})
		if index := slices.IndexFunc(p.feed.sessions, func(s *session) bool { return &s.presence == entry.source }); index >= 0 {
			service.ReportPresenceRefusal(p.feed.sessions[index].listener, errPresenceFull)
		} else {
			entry.source.addRefusal(clientID)
		}
	}
}

// presenceFlush is one round of updates to a feed's neighbours.
type presenceFlush struct {
	feed *feed
	// all is computed when a neighbour first needs it.
	differences, all []presenceDifference
	sentBytes        int
	hasRemote        bool
}

func (p *feedPresence) flushChanges() {
	f := p.feed
	round := presenceFlush{feed: f, differences: p.table.takeDifferences(max(minFlushedChanges, maxFlushedChanges/(1+len(f.subscribers))))}
	if f.upstream != nil {
		round.sendUpdate(f.upstream, &p.upstream, f.tier+1)
	}
	for _, recipient := range f.subscribers {
		round.sendUpdate(recipient.peer, &recipient.presence, f.tier-1)
	}
	hasChanges := round.sentBytes > 0
	if f.tier == wire.Tier_TIER_GATEWAY {
		hasChanges = p.publishChanges(round.differences) || hasChanges
	}
	interval := minLocalInterval
	if round.hasRemote || p.log != nil && p.log.CountReaders() > 1 {
		interval = minPresenceInterval
	}
	if hasChanges {
		p.nextFlushAt = p.getTime() + max(interval, time.Duration(round.sentBytes)*time.Second/presenceBytesPerSecond)
	}
	if p.table.hasDifferences() {
		p.nextFlushAt = max(p.nextFlushAt, p.getTime()+host.NextTurnDelay)
		p.scheduleFlush()
	}
}

func (r *presenceFlush) selectChanges(edge *presenceEdge) []*wire.Presence {
	differences := r.differences
	if edge.sentVersion == 0 && !edge.isStateEmpty {
		if r.all == nil {
			r.all = r.feed.presence.table.listAll()
		}
		differences = r.all
	}
	changes := selectChanges(differences, edge)
	for _, change := range changes {
		r.sentBytes += getPresenceBytes(change)
	}
	return changes
}

func (r *presenceFlush) sendUpdate(peer *link.Peer, edge *presenceEdge, tier wire.Tier) {
	changes := r.selectChanges(edge)
	if len(changes) == 0 && !edge.isUpdateDue {
		edge.isStateEmpty = edge.sentVersion == 0
		return
	}
	manager := r.feed.manager
	manager.presenceVersion++
	r.hasRemote = r.hasRemote || !peer.IsSelf()
	peer.Send(&wire.Message{Key: r.feed.key, Body: &wire.Message_PresenceUpdate{PresenceUpdate: &wire.PresenceUpdate{
		Tier: tier, Downward: tier < r.feed.tier, Version: manager.presenceVersion, BaseVersion: edge.sentVersion,
		Changes: changes, RequestsState: edge.requestsState, RefusedClientIds: edge.refusedClientIDs,
	}}})
	edge.sentVersion = manager.presenceVersion
	edge.isUpdateDue = false
	edge.requestsState = false
	edge.refusedClientIDs = nil
}
