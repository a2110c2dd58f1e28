package link_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
)

func TestLateFragmentsOfAnEarlierConnectionDoNotEnterAnotherRequest(t *testing.T) {
	n, a, b := startPair(t)
	b.holdsCalls, b.env.Allocate = true, func(int, func([]byte)) {}
	makeData := func(key string) []byte { return bytes.Repeat([]byte(key), 1<<20) }
	sendSnapshot := func(key string) {
		request := &wire.Request{Operation: &wire.Request_Snapshot{Snapshot: &wire.Snapshot{Data: makeData(key)}}}
		a.runTurn(func() {
			a.getLink(b).Call(wire.NewRequestMessage(key, request), time.Minute, func(*wire.Message, error) {})
		})
	}
	// The first fragment of each request arrives at once. The rest of the first one precedes that of the second.
	var senders []*endpoint
	n.getExtraDelays = func(from *endpoint, frame *wire.Frame) []time.Duration {
		if slices.Contains(senders, from) {
			return []time.Duration{200 * time.Millisecond}
		}
		if slices.ContainsFunc(frame.Messages, func(message *wire.Message) bool { return message.GetPayloadFragment() != nil }) {
			senders = append(senders, from)
		}
		return deliverOnce(from, frame)
	}
	sendSnapshot("1")
	n.waitUntil(time.Second, func() bool { return len(senders) == 1 })
	n.runFor(rtt)
	a.runTurn(senders[0].reportClose)
	sendSnapshot("2")
	n.runFor(time.Second)
	require.Len(t, senders, 2)
	for _, message := range b.messages {
		require.True(t, bytes.Equal(makeData(message.Key), message.GetRequest().GetPayload()), "request %s has other data", message.Key)
	}
	require.Len(t, b.messages, 2)
}
