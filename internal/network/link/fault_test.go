package link_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
)

func (n *network) drawExtraDelays(*endpoint, *wire.Frame) []time.Duration {
	switch delay := time.Duration(n.random.Int64N(int64(10 * rtt))); n.random.IntN(30) {
	case 0:
		return nil
	case 1:
		return []time.Duration{0, delay}
	case 2:
		return []time.Duration{delay}
	default:
		return []time.Duration{0}
	}
}

// FuzzFaults checks under random faults that each call completes once and with its own reply, that
// both ends learn of each lost message, and that the link converges afterwards.
func FuzzFaults(f *testing.F) {
	// The first seeds restart a node with an empty disk, and the others with its own.
	const emptyDiskSeedCount = 300
	for seed := range uint64(2 * emptyDiskSeedCount) {
		f.Add(seed)
	}
	largeText := strings.Repeat(".", 200_000)
	f.Fuzz(func(t *testing.T, seed uint64) {
		n := newNetwork(t, seed)
		n.getExtraDelays = n.drawExtraDelays
		nodes := []*process{n.startNode("a"), n.startNode("b")}
		watcherIndex := n.random.IntN(2)
		nodes[watcherIndex].runTurn(nodes[watcherIndex].getLink(nodes[1-watcherIndex]).Watch)
		n.onRestart = func(next *process) {
			index := int(next.env.Self.Name[0] - 'a')
			nodes[index] = next
			if index == watcherIndex {
				next.runTurn(next.getLink(nodes[1-index]).Watch)
			}
		}
		var checks []func()
		for step := range 1 + n.random.IntN(60) {
			index, key := n.random.IntN(2), fmt.Sprint(step)
			from, to := nodes[index], nodes[1-index]
			switch action := n.random.IntN(24); {
			case action < 2:
				[]func(){from.crash, from.cutPower}[action]()
				if seed < emptyDiskSeedCount {
					n.onRestart(n.startNode(from.env.Self.Name))
				} else {
					n.onRestart(from.startCopyAt(from.env.Self.Address))
				}
			case action == 2:
				from.pauseFor(time.Duration(n.random.IntN(4000)) * time.Millisecond)
			case action == 3:
				n.blocked[[2]string{from.env.Self.Name, to.env.Self.Name}] = true
			case action < 8:
				clear(n.blocked)
			case action < 15:
				checks = append(checks, startCheckedCall(t, from, to, key))
			case action < 17:
				checks = append(checks, sendCheckedMessage(t, from, to, newMessage(key, largeText)))
			default:
				checks = append(checks, sendCheckedMessage(t, from, to, newMessage(key, "")))
			}
			n.runFor(time.Millisecond << n.random.IntN(12))
		}
		clear(n.blocked)
		n.getExtraDelays = deliverOnce
		n.runFor(30 * time.Second)
		for _, check := range checks {
			check()
		}
		for index, node := range nodes {
			require.NoError(t, node.runCall(nodes[1-index]))
			require.Equal(t, nodes[1-index].env.BootID, node.getLink(nodes[1-index]).BootID())
		}
	})
}

func startCheckedCall(t *testing.T, from, to *process, text string) (check func()) {
	result := from.startCall(to, text)
	return func() {
		require.True(t, result.completionCount == 1 || from.isDead && result.completionCount == 0)
		if result.reply != nil {
			require.Equal(t, text, result.reply.GetOutcome().Refusal)
		}
	}
}

func sendCheckedMessage(t *testing.T, from, to *process, message *wire.Message) (check func()) {
	sentAt := from.network.clock.Now()
	from.runTurn(func() { from.getLink(to).Send(message) })
	return func() {
		isDelivered := slices.ContainsFunc(to.messages, func(other *wire.Message) bool { return other.Key == message.Key })
		if !isDelivered && !from.isDead && !to.isDead {
			require.GreaterOrEqual(t, min(from.lastResetAt, to.lastResetAt), sentAt, "no reset for lost message %s", message.Key)
		}
	}
}
