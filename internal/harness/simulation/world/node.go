package world

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/bivane/fabric/internal/format/version"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/storage/memory"
)

var calendarStart = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// Program is the state machine of one boot of a node.
type Program interface {
	Connections() host.ConnectionHandler
	// Flush ends a turn. It calls Environment.Disk.Flush if the program uses the disk.
	Flush()
}

// Node is a machine with a disk, on which a program runs.
type Node struct {
	Self *wire.Node
	// Index is the node's index in World.Nodes.
	Index int
	Disk  *Disk
	// SentBytes counts the encoded frames of all boots.
	SentBytes int
	// OverflowCount counts the connections that failed with ErrOverflow.
	OverflowCount int
	// CPUTime is the time for which all boots have used the processor, and LoopCPUTime their event loops' part of it.
	CPUTime, LoopCPUTime time.Duration
	// Uplink limits what the node sends to other sites. Nil is unlimited.
	Uplink *Uplink
	// Downlink limits what the node receives from other sites. Nil is unlimited.
	Downlink *Downlink
	// Labels and MaxClusterVersion are those of the host.Environment of the next boots.
	Labels            []string
	MaxClusterVersion version.Cluster
	// Certificate is that of the next boots.
	Certificate host.Certificate

	world        *World
	newProgram   func(*host.Environment) Program
	boot         *boot // nil while the node is stopped
	isPoweredOff bool
	clockOffset  time.Duration
	cpuSlowdown  float64
}

// AddNode adds a node and starts it. Each start calls newProgram. An empty self.Address is set to
// self.Name.
func (w *World) AddNode(self *wire.Node, newProgram func(*host.Environment) Program, labels ...string) *Node {
	if self.Address == "" {
		self.Address = self.Name
	}
	node := w.addStoppedNode(self, newProgram)
	node.Labels = labels
	node.Start()
	return node
}

func (w *World) addStoppedNode(self *wire.Node, newProgram func(*host.Environment) Program) *Node {
	node := &Node{Self: self, Index: len(w.nodes), world: w, newProgram: newProgram}
	node.Disk = &Disk{node: node, store: memory.New(nil)}
	w.nodes = append(w.nodes, node)
	w.byAddress[self.Address] = node
	return node
}

// String returns the node's name, and its address if that differs.
func (n *Node) String() string {
	if n.Self.Address == n.Self.Name {
		return n.Self.Name
	}
	return n.Self.Name + "@" + n.Self.Address
}

// IsRunning reports whether the node has a process, paused or not.
func (n *Node) IsRunning() bool { return n.boot != nil }

// IsPaused reports whether the node's process is paused.
func (n *Node) IsPaused() bool { return n.boot != nil && n.boot.isPaused }

// Program returns the program of the running node.
func (n *Node) Program() Program { return n.boot.program }

// Environment returns the environment of the running node.
func (n *Node) Environment() *host.Environment { return n.boot.environment }

// Start starts a new boot, unless the node is running.
func (n *Node) Start() {
	if n.IsRunning() {
		return
	}
	w := n.world
	clock := host.NewClock(calendarStart.Add(w.now + n.clockOffset))
	b := newBoot(n, clock)
	b.environment = &host.Environment{
		Self:      n.Self,
		Labels:    n.Labels,
		BootID:    w.Random.Uint64() | 1,
		Clock:     clock,
		Admission: admission.New(admission.Config{Clock: &b.loop, Now: b.getUptime, Wake: b.loop.wake}),
		Random:    rand.New(rand.NewPCG(w.Random.Uint64(), w.Random.Uint64())),
		Network:   b,
		Disk:      host.NewDisk(meteredStore{n.Disk.openStore(b), &b.loop}, clock),
		Logger:    w.newLogger(n),
		Signer:    Signer{Self: n.Self, Certificate: n.Certificate},
		Allocate: func(capacityBytes int, done func([]byte)) {
			clock.AfterFunc(time.Millisecond, func() { done(make([]byte, 0, capacityBytes)) })
		},
		RunBlocking: func(work, done func()) {
			// The work outlives a crash of its boot, as a request that has been sent does.
			w.AfterFunc(w.Objects.drawDelay(), func() {
				work()
				b.postAction(done)
			})
		},
		Restart:           func() { w.AfterFunc(0, b.restartProcess) },
		MaxClusterVersion: n.MaxClusterVersion,
	}
	n.boot, n.isPoweredOff = b, false
	b.restartOnDamage(func() {
		b.program = n.newProgram(b.environment)
		b.loop.scheduleTurn(w.now)
	})
}

// Do runs action in a turn of the node: before it returns, or as soon as possible if a turn is in
// progress, the node is paused or its CPU time is not free. A stopped node ignores it.
func (n *Node) Do(action func()) {
	b := n.boot
	if b == nil {
		return
	}
	b.postAction(action)
	n.RunEvents()
}

// RunEvents starts a turn for the events that were posted to the node's admission.Controller, as soon as Do would.
func (n *Node) RunEvents() {
	if n.IsRunning() && n.world.runningLoop == nil {
		n.boot.loop.startTurn()
	}
}

// Crash kills the process. Peers see its connections close and their dials refused. The disk keeps
// a random prefix of the unsynced commits.
func (n *Node) Crash() {
	b := n.boot
	if b == nil {
		return
	}
	n.Disk.closeStore(n.world.Random.IntN(n.Disk.store.CountUnsyncedCommits() + 1))
	b.closeConnections()
	n.boot = nil
}

// CutPower stops the machine. Peers hear nothing until it starts, and every unsynced write is lost.
func (n *Node) CutPower() {
	n.Disk.closeStore(0)
	n.boot, n.isPoweredOff = nil, true
}

// Pause freezes the process. Its events queue up, and its clock continues.
func (n *Node) Pause() {
	if n.IsRunning() {
		n.boot.isPaused = true
	}
}

// Resume ends a pause.
func (n *Node) Resume() {
	if n.IsPaused() {
		n.boot.isPaused = false
		n.boot.loop.scheduleTurn(n.world.now)
		n.boot.processor.resume()
	}
}

// ResumeWithStoppedClock ends a pause of pauseDuration that the node's clocks have not counted, as in a suspended machine.
func (n *Node) ResumeWithStoppedClock(pauseDuration time.Duration) {
	n.boot.startedAt += pauseDuration
	n.Resume()
}

// SetClockOffset makes the node's calendar time wrong by offset.
func (n *Node) SetClockOffset(offset time.Duration) {
	n.clockOffset = offset
	b := n.boot
	n.Do(func() { b.environment.Clock.SetWallTime(calendarStart.Add(n.world.now + offset)) })
}

func (w *World) newLogger(node *Node) *slog.Logger {
	if w.config.Log == nil {
		return slog.New(slog.DiscardHandler)
	}
	replaceTime := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			attribute.Value = slog.DurationValue(w.now)
		}
		return attribute
	}
	options := &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: replaceTime}
	return slog.New(slog.NewTextHandler(w.config.Log, options)).With("node", node.Self.Name)
}
