package session

import (
	"slices"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host/timeouts"
	"github.com/bivane/fabric/internal/network/link"
)

// watchPush follows the sending of push. A large one, and those behind it, can wait for a saturated uplink for any
// time. The link's small messages still pass, so without a notice the recipient would take the document for idle.
func (f *feed) watchPush(recipient *subscriber, push *wire.Message) {
	if recipient.delayTimer.IsPending() || !recipient.peer.HasStreamInTransit(push) {
		return
	}
	seq, next := f.head.Seq, f.newDelivery(&wire.Delivery{})
	recipient.delayTimer = f.manager.env.Clock.AfterFunc(timeouts.RequestDeadline, func() {
		if recipient.peer.HasStreamInTransit(next) {
			f.sendDelay(recipient, seq)
			f.watchPush(recipient, next)
		}
	})
}

func (f *feed) sendDelay(recipient *subscriber, seq uint64) {
	recipient.peer.Send(&wire.Message{Body: &wire.Message_Delivery{Delivery: &wire.Delivery{Tier: f.tier - 1, DelayedKey: f.key, DelayedSeq: seq}}})
}

// handleDelay tells the sessions below that they lack a committed edit. They stay subscribed, and its push follows.
func (m *Manager) handleDelay(from *link.Peer, notice *wire.Delivery) {
	f := m.feeds[feedID{notice.DelayedKey, notice.Tier}]
	if f == nil || f.upstream != from || f.head.GetSeq() >= notice.DelayedSeq {
		return
	}
	for _, recipient := range f.subscribers {
		f.sendDelay(recipient, notice.DelayedSeq)
	}
	failure := wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "seq %d is committed, but a slow link delays its delivery", notice.DelayedSeq)
	for _, affected := range slices.Clone(f.sessions) {
		if affected.phase == phaseOpen && affected.cursor < notice.DelayedSeq {
			affected.handleError(failure)
		}
	}
}
