package catalog

import (
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/host/timeouts"
)

const (
	// sweepSliceSize replicas take about half a millisecond of one turn.
	sweepSliceSize = 64
	sweepPause     = 500 * time.Microsecond
	// passDelayPerReplica is about 20 times the CPU time of reading one replica's metadata.
	passDelayPerReplica = 100 * time.Microsecond
	// scanDelayPerReplica is the same for a replica that a Selection skips.
	scanDelayPerReplica = 4 * time.Microsecond
	// bootDelayPerReplica exceeds the CPU time of recovering and reopening one replica. maxBootDelay is P5's limit for that.
	bootDelayPerReplica = 400 * time.Microsecond
	maxBootDelay        = timeouts.Recovery
)

// SweepHandler is the work of a Sweep.
type SweepHandler interface {
	StartPass()
	// VisitReplica calls done when its work on the replica has ended. state may be stale, and may change later.
	VisitReplica(key string, state *wire.ReplicaState, done func())
	EndPass()
}

// Sweep visits the active replicas in passes, in the order of their ring positions, without loading them and with bounded concurrency.
// Background duties are derived from replica metadata in this way, so they survive restarts.
type Sweep struct {
	catalog     *Catalog
	handler     SweepHandler
	concurrency int
	// borrowed is nil unless BorrowStates has been called.
	borrowed *stateBlock

	startTimer, stepTimer *host.Timer
	// source is nil between passes. status is what it has last returned.
	source          KeySource
	status          SourceStatus
	activeCount     int
	isRepeatDue     bool
	earliestStartAt time.Duration
}

// NewSweep returns an idle sweep that has about concurrency unfinished visits at most.
func (c *Catalog) NewSweep(concurrency int, handler SweepHandler) *Sweep {
	sweep := &Sweep{catalog: c, handler: handler, concurrency: concurrency}
	sweep.startTimer = c.env.Clock.NewTimer(sweep.startPass)
	sweep.stepTimer = c.env.Clock.NewTimer(sweep.visitSlice)
	return sweep
}

// Select lets the pass skip each replica that is outside selection when the pass reaches it. The handler calls it in StartPass.
func (s *Sweep) Select(selection Selection) {
	s.source = &selectionSource{Selection: selection, catalog: s.catalog}
}

// BorrowStates makes the sweep decode closed replicas into one reused state, which saves most of its garbage. The handler
// then neither changes a state nor keeps any part of it but its nodes.
func (s *Sweep) BorrowStates() { s.borrowed = &stateBlock{} }

// findState is Catalog.FindState for a visit.
func (s *Sweep) findState(key string) *wire.ReplicaState {
	c := s.catalog
	if s.borrowed == nil {
		return c.FindState(key)
	}
	found := c.entries.findEntry(key)
	if found == nil {
		return nil
	}
	if found.state != nil {
		return found.state
	}
	s.borrowed.resetForReuse()
	state := c.nodes.decodeInto(s.borrowed, c.getCompactState(found))
	c.applyMark(found, state)
	return state
}

// SetSource is Select for a pass whose keys and order are those of source.
func (s *Sweep) SetSource(source KeySource) { s.source = source }

// Resume continues a pass whose source has returned SourceWaiting.
func (s *Sweep) Resume() {
	if s.status == SourceWaiting {
		s.status = SourceReady
		s.activeCount++
		s.endVisit()
	}
}

// RequestPass starts a pass within delay, or when the running pass has ended if that is later.
func (s *Sweep) RequestPass(delay time.Duration) { s.startTimer.RunWithin(delay) }

// DelayNextPass keeps repeated passes to a small share of the CPU, however many replicas are stored.
func (s *Sweep) DelayNextPass() {
	s.earliestStartAt = s.catalog.env.Clock.Now() + time.Duration(s.catalog.counts.Active)*passDelayPerReplica
}

// DelayNextSelection is DelayNextPass after a pass whose Selection has had only idleCount visits without work.
func (s *Sweep) DelayNextSelection(idleCount int) {
	s.earliestStartAt = s.catalog.env.Clock.Now() + time.Duration(s.catalog.counts.Active)*scanDelayPerReplica + time.Duration(idleCount)*passDelayPerReplica
}

// DelayFirstPass leaves the start of a boot to the recovery and to the requests that wait for it.
func (s *Sweep) DelayFirstPass() {
	s.earliestStartAt = s.catalog.env.Clock.Now() + min(time.Duration(s.catalog.counts.Active)*bootDelayPerReplica, maxBootDelay)
}

// RequestUrgentPass is RequestPass that cancels DelayNextPass and DelayFirstPass.
func (s *Sweep) RequestUrgentPass(delay time.Duration) {
	s.earliestStartAt = 0
	s.RequestPass(delay)
}

func (s *Sweep) startPass() {
	if delay := s.earliestStartAt - s.catalog.env.Clock.Now(); delay > 0 {
		s.RequestPass(delay)
		return
	}
	s.isRepeatDue = s.source != nil
	if s.isRepeatDue {
		return
	}
	s.status = SourceReady
	s.Select(Selection{IncludesKey: func(string) bool { return true }})
	s.handler.StartPass()
	s.visitSlice()
}

func (s *Sweep) visitSlice() {
	if s.status == SourceEnded {
		s.source = nil
		s.handler.EndPass()
		if s.isRepeatDue {
			s.RequestPass(0)
		}
		return
	}
	var keys []string
	keys, s.status = s.source.TakeKeys(sweepSliceSize)
	s.activeCount++
	for _, key := range keys {
		if state := s.findState(key); state != nil {
			s.activeCount++
			s.handler.VisitReplica(key, state, s.endVisit)
		}
	}
	if s.endVisit(); s.activeCount == 0 && s.status != SourceWaiting {
		// No visit has left work behind, so the scheduler has seen the slice's whole cost, and it needs no pacing.
		s.stepTimer.Stop()
		s.catalog.env.Admission.Post(admission.Repair, s.visitSlice)
	}
}

func (s *Sweep) endVisit() {
	s.activeCount--
	if s.status == SourceEnded && s.activeCount == 0 || s.status == SourceReady && s.activeCount < s.concurrency {
		s.stepTimer.RunWithin(s.getPause())
	}
}

// getPause lets a pass wait as long as requests do. A recovery does not, because a replica that a request
// reaches first recovers alone, at a higher cost.
func (s *Sweep) getPause() time.Duration {
	controller := s.catalog.env.Admission
	pause := controller.GetInterval(admission.Repair, sweepPause)
	if s.catalog.counts.Recovering > 0 {
		return pause
	}
	return max(pause, min(controller.GetDelay(admission.Read), admission.MaxDelay))
}
