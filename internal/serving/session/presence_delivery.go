package session

import (
	"slices"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/serving/broadcast"
)

// presenceSliceBytes are delivered to sessions in one event.
const presenceSliceBytes = 128 << 10

// presenceRecipient is the broadcast.Recipient of a session.
type presenceRecipient session

func (r *presenceRecipient) IsReadyForChanges() bool { return r.listener.IsReadyForPresence() }

func (r *presenceRecipient) ReceiveChanges(changes []*wire.Presence) {
	r.listener.HandlePresence(slices.Clone(changes))
}

func (p *feedPresence) addReader(s *session) {
	if s.phase == phaseOpen && !s.options.IgnoresPresence {
		s.presenceReader = p.log.AddReader(s.options.ClientID, (*presenceRecipient)(s))
	}
}

// startPresence follows the listener's HandleOpened.
func (s *session) startPresence() {
	if p := s.feed.presence; p != nil {
		p.addReader(s)
		p.scheduleFlush()
	}
}

func (s *session) stopPresence() {
	s.SetPresence(nil)
	if p := s.feed.presence; p != nil {
		p.log.RemoveReader(s.presenceReader)
	}
}

// publishChanges delivers differences to the sessions. They all see the same states, because
// a session receives none of its own client ID.
func (p *feedPresence) publishChanges(differences []presenceDifference) (hasChanges bool) {
	changes := selectChanges(differences, nil)
	for _, change := range changes {
		p.log.Apply(broadcast.Change[string, *wire.Presence]{
			Key: change.ClientId, Value: change, Author: change.ClientId, SizeBytes: change.SizeVT(), IsRemoval: change.Removed,
		})
	}
	p.deliverSlice()
	return len(changes) > 0 && p.log.CountReaders() > 0
}

func (p *feedPresence) deliverSlice() {
	if delay, hasMore := p.log.Deliver(p.getTime(), presenceSliceBytes); hasMore {
		if p.deliveryTimer == nil {
			p.deliveryTimer = p.feed.manager.env.Clock.NewTimer(p.postDelivery)
		}
		p.deliveryTimer.RunWithin(max(delay, host.NextTurnDelay))
	}
}

// postDelivery makes the later slices of all crowds yield to edits.
func (p *feedPresence) postDelivery() {
	if p.isDeliveryPosted {
		return
	}
	p.isDeliveryPosted = true
	p.feed.manager.env.Admission.Post(admission.Read, func() {
		if p.isDeliveryPosted = false; p.feed.presence == p {
			p.deliverSlice()
		}
	})
}
