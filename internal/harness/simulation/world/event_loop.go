package world

import (
	"time"

	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/node/eventloop"
)

// eventLoop calls the production scheduler, admission.Controller.RunTurn, and is its admission.Clock.
//
// If CPU time is not free, a turn runs in a coroutine, which is suspended after each event for the time
// that the event has cost. The rest of the world continues meanwhile, so frames queue up, timers become
// late, and a fault can hit the middle of a turn.
type eventLoop struct {
	*host.Clock
	boot      *boot
	goroutine Goroutine
	probe     *eventloop.InputProbe
	isHung    bool
	// hasTurn is set from the wake-up until the end of the turn.
	hasTurn bool
	// coroutine runs the turn, if that can be suspended.
	coroutine *coroutine
	// unpaidCost is the CPU time that the turn has used since it was last suspended.
	unpaidCost time.Duration

	// Wake events cannot be cancelled, so only the one at wakeAt starts a turn.
	wakeAt                         time.Duration
	isWakeScheduled                bool
	wakeCallback, continueCallback func()
}

// probeAlarm is the eventloop.Alarm of the input probe, which always expires at once.
type probeAlarm struct {
	Goroutine
	onExpiry func()
}

func (a *probeAlarm) Reset(time.Duration) { a.Run(0, a.onExpiry) }

// wake is admission.Config.Wake.
func (l *eventLoop) wake() {
	w := l.boot.node.world
	if p := &l.boot.processor; p.isInAction && l.boot.node.cpuSlowdown > 0 {
		l.startTurn()
		p.runNext(&l.goroutine)
		return
	}
	l.scheduleTurn(w.now + w.DrawDuration(0, w.config.MaxTurnDelay))
}

func (l *eventLoop) scheduleTurn(at time.Duration) {
	w := l.boot.node.world
	at = max(at, w.now)
	if !l.isWakeScheduled || at < l.wakeAt {
		l.wakeAt, l.isWakeScheduled = at, true
		w.events.pushEvent(at, l.wakeCallback)
	}
}

func (l *eventLoop) handleWake() {
	if l.isWakeScheduled && l.wakeAt == l.boot.node.world.now {
		l.isWakeScheduled = false
		l.startTurn()
	}
}

func (l *eventLoop) startTurn() {
	if !l.hasTurn && !l.isHung && !l.boot.isPaused {
		l.hasTurn = true
		l.goroutine.Run(0, l.continueCallback)
	}
}

// continueTurn runs the turn until it ends or has to pay for its CPU time.
func (l *eventLoop) continueTurn() {
	node := l.boot.node
	w := node.world
	w.runningLoop = l
	if l.coroutine == nil && node.cpuSlowdown > 0 {
		l.coroutine = w.coroutines.startCoroutine(l.runTurn)
	}
	if l.coroutine == nil {
		l.runTurn()
	} else if hasEnded := l.coroutine.resume(); hasEnded {
		l.coroutine = nil
	}
	w.runningLoop = nil
}

func (l *eventLoop) runTurn() {
	b := l.boot
	var inputDelay time.Duration
	if l.coroutine != nil {
		inputDelay = l.probe.MeasureDelay(b.getUptime())
		b.environment.Admission.SetInputDelay(inputDelay)
		defer b.environment.Admission.SetInputDelay(0)
	}
	b.restartOnDamage(func() {
		hasEvents := b.environment.Admission.RunTurn(l.endTurn)
		if l.coroutine != nil {
			b.getWatchdog().HandleTurn(hasEvents, inputDelay)
		}
		if hasEvents {
			l.scheduleTurn(0)
		} else if deadline, found := l.NextDeadline(); found {
			l.scheduleTurn(b.startedAt + deadline)
		}
	})
	l.hasTurn = false
}

func (l *eventLoop) endTurn() {
	if l.payCost(); l.boot.isAlive() {
		l.boot.program.Flush()
	}
	l.payCost()
}

// SetNow implements admission.Clock. The scheduler calls it before and after each event, without its mutex.
func (l *eventLoop) SetNow(time.Duration) {
	l.payCost()
	l.Clock.SetNow(l.boot.getUptime())
}

// RunTimers implements admission.Clock.
func (l *eventLoop) RunTimers() {
	if l.boot.isAlive() {
		l.Clock.RunTimers()
	}
}

// addCost ignores a call from outside the turn, such as a test's read of the store.
func (l *eventLoop) addCost(cost time.Duration) {
	if l.coroutine != nil && l.boot.node.world.runningLoop == l {
		l.unpaidCost += cost
	}
}

func (l *eventLoop) payCost() {
	if l.unpaidCost > 0 && l.coroutine != nil && l.boot.isAlive() {
		l.goroutine.Run(eventCost+l.unpaidCost, l.continueCallback)
		l.unpaidCost = 0
		l.coroutine.suspend()
	}
}

// IsInTurn reports whether the caller runs on the node's event loop.
func (n *Node) IsInTurn() bool { return n.IsRunning() && n.world.runningLoop == &n.boot.loop }

// ChargeCPU adds cost to the event that the node's loop is running.
func (n *Node) ChargeCPU(cost time.Duration) {
	if n.IsRunning() {
		n.boot.loop.addCost(cost)
	}
}

// KeepBusy gives the running boot endless work, so that each event waits for about delay. With 0 it does nothing.
func (n *Node) KeepBusy(delay time.Duration) {
	var runEvent func()
	runEvent = func() {
		n.ChargeCPU(time.Millisecond)
		n.boot.postAction(runEvent)
	}
	for range delay / time.Millisecond {
		n.SetCPUSlowdown(1)
		n.boot.postAction(runEvent)
	}
}

// SetLoopHung stops or continues the event loop of the running node. Its other goroutines keep running.
func (n *Node) SetLoopHung(isHung bool) {
	if n.IsRunning() {
		n.boot.loop.isHung = isHung
		n.boot.loop.scheduleTurn(0)
	}
}

// IsLoopHung reports whether SetLoopHung has stopped the node's event loop.
func (n *Node) IsLoopHung() bool { return n.IsRunning() && n.boot.loop.isHung }
