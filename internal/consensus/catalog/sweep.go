package catalog

import (
	"time"

	"github.com/bivane/fabric/internal/format/disk"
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

// Sweep visits the active replicas in passes, without loading them and with bounded concurrency.
// Background duties are derived from replica metadata in this way, so they survive restarts.
type Sweep struct {
	catalog     *Catalog
	handler     SweepHandler
	concurrency int

	startTimer, stepTimer *host.Timer
	// selectedKeys holds the rest of a pass over a Selection. It is nil in a pass that scans the store from nextKey.
	selectedKeys         []string
	nextKey              string
	activeCount          int
	isRunning, isScanned bool
	isRepeatDue          bool
	earliestStartAt      time.Duration
}

// NewSweep returns an idle sweep that has about concurrency unfinished visits at most.
func (c *Catalog) NewSweep(concurrency int, handler SweepHandler) *Sweep {
	sweep := &Sweep{catalog: c, handler: handler, concurrency: concurrency}
	sweep.startTimer = c.env.Clock.NewTimer(sweep.startPass)
	sweep.stepTimer = c.env.Clock.NewTimer(sweep.visitSlice)
	return sweep
}

// Select lets the pass skip the replicas outside selection, as the catalog is now. The handler calls it in StartPass. The pass
// still visits all replicas if selection has many of them.
func (s *Sweep) Select(selection Selection) { s.selectedKeys = s.catalog.selectKeys(selection) }

// RequestPass starts a pass within delay, or when the running pass has ended if that is later.
func (s *Sweep) RequestPass(delay time.Duration) { s.startTimer.RunWithin(delay) }

// DelayNextPass keeps repeated passes to a small share of the CPU, however many replicas are stored.
func (s *Sweep) DelayNextPass() {
	s.earliestStartAt = s.catalog.env.Clock.Now() + time.Duration(s.catalog.counts.Active)*passDelayPerReplica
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
	s.isRepeatDue = s.isRunning
	if s.isRunning {
		return
	}
	s.isRunning, s.isScanned, s.nextKey, s.selectedKeys = true, false, "", nil
	s.handler.StartPass()
	s.visitSlice()
}

func (s *Sweep) visitSlice() {
	if s.isScanned {
		s.isRunning = false
		s.handler.EndPass()
		if s.isRepeatDue {
			s.RequestPass(0)
		}
		return
	}
	keys, states := s.readSlice()
	s.activeCount += len(keys) + 1
	for index, key := range keys {
		s.handler.VisitReplica(key, states[index], s.endVisit)
	}
	if s.endVisit(); s.activeCount == 0 {
		// No visit has left work behind, so the scheduler has seen the slice's whole cost, and it needs no pacing.
		s.stepTimer.Stop()
		s.catalog.env.Admission.Post(admission.Repair, s.visitSlice)
	}
}

// readSlice returns the next replicas of the pass.
func (s *Sweep) readSlice() (keys []string, states []*wire.ReplicaState) {
	if s.selectedKeys != nil {
		count := min(len(s.selectedKeys), sweepSliceSize)
		for _, key := range s.selectedKeys[:count] {
			if state := s.catalog.FindState(key); state != nil {
				keys, states = append(keys, key), append(states, state)
			}
		}
		s.selectedKeys = s.selectedKeys[count:]
		s.isScanned = len(s.selectedKeys) == 0
		return keys, states
	}
	s.catalog.scanTable(Active, s.nextKey, func(key string, value []byte) bool {
		keys, states = append(keys, key), append(states, s.resolveState(key, value))
		s.nextKey = key + "\x00"
		return len(keys) < sweepSliceSize
	})
	s.isScanned = len(keys) < sweepSliceSize
	return keys, states
}

// resolveState decodes value only if the metadata of key is not in memory.
func (s *Sweep) resolveState(key string, value []byte) *wire.ReplicaState {
	state := s.catalog.findInMemory(key)
	if state == nil {
		if state = disk.Decode[wire.ReplicaState](value); s.catalog.IsRecovering(state) {
			s.catalog.cacheState(key, state)
		}
	}
	return state
}

func (s *Sweep) endVisit() {
	s.activeCount--
	if s.activeCount == 0 || !s.isScanned && s.activeCount < s.concurrency {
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
