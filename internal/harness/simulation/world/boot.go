package world

import (
	"time"

	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/node/eventloop"
)

// boot is one process of a node, and its host.Network.
type boot struct {
	node        *Node
	environment *host.Environment
	program     Program
	startedAt   time.Duration
	isPaused    bool
	processor   processor
	loop        eventLoop

	endpoints        map[host.ConnectionID]*endpoint
	lastConnectionID host.ConnectionID
	watchdog         *eventloop.Watchdog
}

func newBoot(node *Node, clock *host.Clock) *boot {
	b := &boot{node: node, startedAt: node.world.now, endpoints: map[host.ConnectionID]*endpoint{}}
	b.processor = processor{boot: b, runCallback: b.processor.runSteps}
	b.loop = eventLoop{Clock: clock, boot: b, goroutine: Goroutine{processor: &b.processor}}
	b.loop.wakeCallback, b.loop.continueCallback = b.loop.handleWake, b.loop.continueTurn
	b.loop.probe = eventloop.NewInputProbe(func(onExpiry func()) *probeAlarm {
		return &probeAlarm{Goroutine{processor: &b.processor}, onExpiry}
	})
	return b
}

// isAlive is false once the process is killed. The rest of a turn in progress then has no effect.
func (b *boot) isAlive() bool { return b.node.boot == b }

func (b *boot) getUptime() time.Duration { return b.node.world.now - b.startedAt }

func (b *boot) restartProcess() {
	if b.isAlive() {
		b.node.Crash()
		b.node.Start()
	}
}

// restartOnDamage runs action, and replaces the boot if a host.DamageError interrupts it.
func (b *boot) restartOnDamage(action func()) {
	if host.CatchDamage(action) != nil {
		b.restartProcess()
	}
}

// postAction queues action for the event loop.
func (b *boot) postAction(action func()) {
	b.environment.Admission.Post(admission.Control, func() {
		if b.isAlive() {
			action()
		}
	})
}
