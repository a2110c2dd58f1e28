package recovery

import (
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
)

const (
	// maxHomeCheckCount bounds the memory of the reads in flight. It gives each home shard a batch of 64 keys.
	maxHomeCheckCount = 64 * location.ShardCount
	// homeCheckSliceSize states take about half a millisecond of one turn to decode.
	homeCheckSliceSize = 256
)

// homeChecks is rule 4 for the replicas whose other voters are equal but not all intact, as after a power failure. They
// arrive in the order of their ring positions, so each home shard gets one batch. They outlast their pass, because an
// unavailable shard must not delay the next one.
type homeChecks struct {
	recovery *Recovery
	queued   []*candidate
	// isAwaited holds the positions of the queued candidates, and of those whose read is in flight.
	isAwaited map[uint64]bool
	readCount int
	timer     *host.Timer
}

func newHomeChecks(r *Recovery) *homeChecks {
	h := &homeChecks{recovery: r}
	h.timer = r.env.Clock.NewTimer(h.startReads)
	return h
}

func (h *homeChecks) addCandidate(equal *candidate) {
	if h.isAwaited == nil {
		h.isAwaited = map[uint64]bool{}
	}
	h.queued, h.isAwaited[equal.Position] = append(h.queued, equal), true
	h.timer.RunWithin(host.NextTurnDelay)
}

func (h *homeChecks) startReads() {
	count := min(len(h.queued), homeCheckSliceSize, maxHomeCheckCount-h.readCount)
	started := h.queued[:count]
	h.queued, h.readCount = h.queued[count:], h.readCount+count
	for _, equal := range started {
		h.readRecord(equal)
	}
	if len(h.queued) > 0 && h.readCount < maxHomeCheckCount {
		h.timer.RunWithin(host.NextTurnDelay)
	}
}

func (h *homeChecks) readRecord(equal *candidate) {
	r := h.recovery
	state := r.engine.Catalog().FindState(equal.key)
	if state == nil || !r.engine.Catalog().IsRecovering(state) {
		h.finishCheck(equal)
		return
	}
	known := location.NewKnownConfiguration(equal.key, state.Record.Configuration)
	r.blockReasons.own.Add(equal.key, blockReason{cause: causeHomeShard})
	r.homeReader.readRecord(known, func(registered *wire.Record, failure *wire.Error) {
		h.finishCheck(equal)
		switch {
		case failure != nil || equal.plan.failFencedExchanges():
			r.retryUnlessSettled(false)
		case location.Supersedes(registered, known) || !r.recoverCandidate(equal):
			r.surveyIfRecovering(equal.key)
		}
	})
}

func (h *homeChecks) finishCheck(equal *candidate) {
	h.readCount--
	delete(h.isAwaited, equal.Position)
	if len(h.queued) > 0 {
		h.timer.RunWithin(host.NextTurnDelay)
	} else if h.readCount == 0 {
		h.queued, h.isAwaited = nil, nil // An empty map would keep its memory.
	}
}
