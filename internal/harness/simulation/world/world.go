// Package world runs the state machines of many nodes, one at a time, on simulated time, processors,
// connections and disks. One seed gives exactly one run. It knows nothing of the programs it runs.
package world

import (
	"io"
	"math/rand/v2"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
)

// Config describes a world. Zero values are the defaults.
type Config struct {
	Seed uint64
	// RTT returns the round-trip time between two nodes. The default is 10 ms between sites and
	// 0.1 ms within one. It is called for each frame, so its result may change.
	RTT func(from, to *Node) time.Duration
	// Jitter delays each frame by up to this fraction more. A connection stays in order.
	Jitter float64
	// BytesPerSecond limits each direction of each connection. 0 is unlimited.
	BytesPerSecond int
	// SyncDuration is the time that a sync takes. The default is 0.5 ms.
	SyncDuration time.Duration
	// MaxTurnDelay delays each turn by a random time up to this, so that events share turns.
	MaxTurnDelay time.Duration
	// Log receives the nodes' logs, with simulated times. Nil discards them.
	Log io.Writer
}

// World is a set of nodes, the network between them, and a queue of events.
type World struct {
	// Random is the seeded source of every choice in the world.
	Random *rand.Rand
	// MessageFaults may be changed at any time.
	MessageFaults MessageFaults
	// Objects is the object store that any node may use.
	Objects *ObjectStore
	// PacketLoss is the fraction of the frames between sites that TCP must send again. It may be changed at any time.
	PacketLoss float64
	// OnSend sees each frame as it is sent, and drops it by returning false. It runs within the
	// sender's turn, before the sender's disk is flushed, and may inject any fault.
	OnSend func(from, to *Node, frame *wire.Frame) bool
	// OnReceive sees each frame before its receiver does, and may inject any fault.
	OnReceive func(from, to *Node, frame *wire.Frame)
	// OnDuplicate sees each message that MessageFaults duplicates.
	OnDuplicate func(*wire.Message)
	// IsUnusedAddressSilent makes a dial to an address without a node time out. Otherwise it is refused.
	IsUnusedAddressSilent bool

	config     Config
	now        time.Duration
	events     eventQueue
	nodes      []*Node
	byAddress  map[string]*Node
	backends   map[string][]*Node // by the address of their load balancer
	partitions []*Partition
	// runningLoop is the loop whose code is running, or nil.
	runningLoop *eventLoop
	coroutines  coroutinePool
	fingerprint uint64
}

// New returns a world without nodes, at time 0.
func New(config Config) *World {
	if config.RTT == nil {
		config.RTT = getDefaultRTT
	}
	if config.SyncDuration == 0 {
		config.SyncDuration = 500 * time.Microsecond
	}
	w := &World{Random: rand.New(rand.NewPCG(config.Seed, 1)), config: config, byAddress: map[string]*Node{}, backends: map[string][]*Node{}}
	w.Objects = w.NewObjectStore(config.Seed)
	return w
}

func getDefaultRTT(from, to *Node) time.Duration {
	if from.Self.Site == to.Self.Site {
		return 100 * time.Microsecond
	}
	return 10 * time.Millisecond
}

// Now returns the time since the world was created.
func (w *World) Now() time.Duration { return w.now }

// Nodes returns every node, in the order in which they were added.
func (w *World) Nodes() []*Node { return w.nodes }

// FindNode returns the node at address, or nil.
func (w *World) FindNode(address string) *Node { return w.byAddress[address] }

// Fingerprint returns a hash of the time and bytes of every frame so far.
func (w *World) Fingerprint() uint64 { return w.fingerprint }

// AfterFunc runs callback after delay, outside any node's turn.
func (w *World) AfterFunc(delay time.Duration, callback func()) {
	w.events.pushEvent(w.now+max(delay, 0), callback)
}

// RunFor runs the events of the next duration.
func (w *World) RunFor(duration time.Duration) {
	w.RunUntil(duration, func() bool { return false })
}

// RunUntil runs events until condition holds, and returns false if timeout passes first. It
// evaluates condition after every event, so poll an expensive one between calls of RunFor instead.
func (w *World) RunUntil(timeout time.Duration, condition func() bool) bool {
	deadline := w.now + timeout
	for !condition() {
		next, found := w.events.popDue(deadline)
		if !found {
			w.now = deadline
			return false
		}
		w.now = next.time
		next.callback()
	}
	return true
}

// DrawDuration returns a uniformly random duration in [minimum, maximum].
func (w *World) DrawDuration(minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(w.Random.Int64N(int64(maximum-minimum)+1))
}

// DrawBool returns true with the given probability.
func (w *World) DrawBool(probability float64) bool {
	return probability > 0 && w.Random.Float64() < probability
}
