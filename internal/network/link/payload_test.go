package link_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/network/link"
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

func TestPayloadBeyondTheMemoryBudgetIsRefusedWithoutABuffer(t *testing.T) {
	n, a, b := startPair(t)
	b.env.Allocate = func(int, func([]byte)) { t.Error("the receiver has allocated a buffer") }
	b.env.Admission.SetMemory(4<<20, 0)
	var failure *wire.Error
	request := &wire.Request{Operation: &wire.Request_Snapshot{Snapshot: &wire.Snapshot{Data: make([]byte, 6<<20)}}}
	a.runTurn(func() {
		a.getLink(b).GetQueue(admission.Background).Call(wire.NewRequestMessage("1", request), time.Minute, func(reply *wire.Message, _ error) {
			failure = reply.GetResponse().GetError()
		})
	})
	n.waitUntil(time.Minute, func() bool { return failure != nil })
	require.Equal(t, wire.ErrorCode_ERROR_CODE_OVERLOADED, failure.Code)
	require.Equal(t, 4<<20, b.env.Admission.GetFreeBytes(admission.Control))
}

func TestPayloadOfAnEndedCallIsReleasedAtItsReceiver(t *testing.T) {
	n, a, b := startPair(t)
	b.holdsCalls, b.env.Allocate = true, func(int, func([]byte)) {}
	request := &wire.Request{Operation: &wire.Request_Snapshot{Snapshot: &wire.Snapshot{Data: make([]byte, 32<<20)}}}
	var call *link.Call
	a.runTurn(func() {
		call = a.getLink(b).GetQueue(admission.Background).Call(wire.NewRequestMessage("1", request), time.Minute, func(*wire.Message, error) {})
	})
	n.waitUntil(time.Second, func() bool { return b.env.Admission.GetReservedBytes(admission.Background) > 0 })
	a.runTurn(call.Cancel)
	n.runFor(time.Second)
	require.Empty(t, b.messages, "the call has ended before its request was sent")
	require.Zero(t, b.env.Admission.GetReservedBytes(admission.Background))
}
