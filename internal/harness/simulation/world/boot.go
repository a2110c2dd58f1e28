package world

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/host"
)

const maxEventsPerTurn = 64

// boot is one process of a node: its event loop and its host.Network.
type boot struct {
	node        *Node
	environment *host.Environment
	program     Program
	startedAt   time.Duration
	isPaused    bool

	inbox []func()
	// Wake events cannot be cancelled, so only the one at wakeAt runs a turn.
	wakeAt          time.Duration
	isWakeScheduled bool
	wakeCallback    func()

	endpoints        map[host.ConnectionID]*endpoint
	lastConnectionID host.ConnectionID
}

// isAlive is false once the process is killed. The rest of a turn in progress then has no effect.
func (b *boot) isAlive() bool { return b.node.boot == b }

func (b *boot) scheduleRestart() {
	b.node.world.AfterFunc(0, func() {
		if b.isAlive() {
			b.node.Crash()
			b.node.Start()
		}
	})
}

// postAction queues action for the next turn.
func (b *boot) postAction(action func()) {
	w := b.node.world
	b.inbox = append(b.inbox, action)
	if len(b.inbox) == 1 {
		b.scheduleTurn(w.now + w.DrawDuration(0, w.config.MaxTurnDelay))
	}
}

func (b *boot) scheduleTurn(at time.Duration) {
	w := b.node.world
	at = max(at, w.now)
	if !b.isWakeScheduled || at < b.wakeAt {
		b.wakeAt, b.isWakeScheduled = at, true
		w.events.pushEvent(at, b.wakeCallback)
	}
}

func (b *boot) handleWake() {
	if !b.isWakeScheduled || b.wakeAt != b.node.world.now {
		return
	}
	b.isWakeScheduled = false
	if b.isAlive() && !b.isPaused {
		b.runTurn()
	}
}

// restartOnDamage runs action, and replaces the boot if a host.DamageError interrupts it.
func (b *boot) restartOnDamage(action func()) {
	w := b.node.world
	if wasInTurn := w.isInTurn; host.CatchDamage(action) != nil {
		w.isInTurn = wasInTurn
		if b.isAlive() {
			b.node.Crash()
			b.node.Start()
		}
	}
}

func (b *boot) runTurn() { b.restartOnDamage(b.runEvents) }

func (b *boot) runEvents() {
	w, clock := b.node.world, b.environment.Clock
	w.isInTurn = true
	clock.SetNow(w.now - b.startedAt)
	eventCount := min(len(b.inbox), maxEventsPerTurn)
	for index := 0; index < eventCount && b.isAlive(); index++ {
		b.inbox[index]()
	}
	b.inbox = slices.Delete(b.inbox, 0, eventCount)
	hasEvents := b.isAlive() && b.environment.Admission.RunTurn(b.program.Flush)
	w.isInTurn = false
	if hasEvents || len(b.inbox) > 0 {
		b.scheduleTurn(w.now)
	} else if deadline, found := clock.NextDeadline(); found {
		b.scheduleTurn(b.startedAt + deadline)
	}
}
