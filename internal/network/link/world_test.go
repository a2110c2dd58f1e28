package link_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/link"
)

// The first nearNodeCount nodes of a linkWorld are nearRTT apart, and each other pair farRTT.
const (
	nearNodeCount = 4
	nearRTT       = 8 * time.Millisecond
	farRTT        = 165 * time.Millisecond
)

// linkWorld runs links alone in the simulator, which charges CPU time and has uplinks.
type linkWorld struct {
	*world.World
	t        *testing.T
	nodes    []*linkNode
	extraRTT time.Duration
	// maxJitter is the most that each frame adds to the RTT at random.
	maxJitter time.Duration
}

// linkNode answers each call after messageCost of CPU time.
type linkNode struct {
	*world.Node
	links       *link.Manager
	env         *host.Environment
	messageCost time.Duration
	keys        []string
}

func newLinkWorld(t *testing.T) *linkWorld { return newSeededLinkWorld(t, 1) }

func newSeededLinkWorld(t *testing.T, seed uint64) *linkWorld {
	return newConfiguredLinkWorld(t, world.Config{Seed: seed})
}

func newConfiguredLinkWorld(t *testing.T, config world.Config) *linkWorld {
	w := &linkWorld{t: t}
	config.Jitter, config.RTT = 0.05, func(from, to *world.Node) time.Duration {
		extraRTT := w.extraRTT
		if w.maxJitter > 0 {
			extraRTT += time.Duration(w.Random.Int64N(int64(w.maxJitter)))
		}
		if max(from.Index, to.Index) < nearNodeCount {
			return nearRTT + extraRTT
		}
		return farRTT + extraRTT
	}
	w.World = world.New(config)
	t.Cleanup(w.Close)
	for index := range 2 * nearNodeCount {
		node, name := &linkNode{}, fmt.Sprint("node", index)
		node.Node = w.AddNode(&wire.Node{Name: name, Site: name, FailureDomain: name}, func(env *host.Environment) world.Program {
			node.env, node.links = env, link.NewManager(env, node)
			return node
		})
		w.nodes = append(w.nodes, node)
	}
	for _, from := range w.nodes {
		for _, to := range w.nodes {
			from.Do(from.getPeer(to).Watch)
		}
	}
	w.RunFor(5 * time.Second)
	return w
}

func (n *linkNode) getPeer(other *linkNode) *link.Peer { return n.links.GetPeer(other.Self) }

func (n *linkNode) Connections() host.ConnectionHandler { return n.links }

func (n *linkNode) Flush() {
	n.links.DeliverLocal()
	n.env.Disk.Flush()
	n.links.Flush()
}

func (n *linkNode) HandleMessage(from *link.Peer, message *wire.Message) {
	n.ChargeCPU(n.messageCost)
	n.keys = append(n.keys, message.Key)
	from.Reply(message, wire.NewOutcome(nil))
}

func (*linkNode) HandleReset(*link.Peer)                      {}
func (*linkNode) HandleRestart(*link.Peer)                    {}
func (*linkNode) HandleHealthChange(*link.Peer)               {}
func (*linkNode) FillPiggyback(*link.Peer) *wire.Piggyback    { return nil }
func (*linkNode) HandlePiggyback(*link.Peer, *wire.Piggyback) {}
func (*linkNode) HandleRTT(*link.Peer, time.Duration)         {}

// startCalls makes a small call in each interval, and collects the latencies of those that succeed.
func (w *linkWorld) startCalls(from, to *linkNode, interval time.Duration) *[]time.Duration {
	latencies := new([]time.Duration)
	var startCall func()
	startCall = func() {
		startedAt := w.Now()
		from.getPeer(to).Call(newMessage("key", ""), time.Minute, func(_ *wire.Message, err error) {
			if err == nil {
				*latencies = append(*latencies, w.Now()-startedAt)
			}
		})
		from.env.Clock.AfterFunc(interval, startCall)
	}
	from.Do(startCall)
	return latencies
}

func (w *linkWorld) requireNoSuspicion() {
	w.t.Helper()
	for _, node := range w.nodes {
		require.Zero(w.t, node.links.Statistics().SuspicionCount, node.Self.Name)
	}
}
