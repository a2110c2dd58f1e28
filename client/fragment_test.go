package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client/protocol"
)

func TestFragmentsAreJoinedAroundOtherMessages(t *testing.T) {
	newFragment := func(data []byte, remainingBytes int) *protocol.ServerMessage {
		return &protocol.ServerMessage{Body: &protocol.ServerMessage_Fragment{Fragment: &protocol.Fragment{Data: data, RemainingBytes: uint32(remainingBytes)}}}
	}
	frame := protocol.AppendToFrame(nil, &protocol.ServerMessage{Id: 2, Body: &protocol.ServerMessage_Page{Page: &protocol.Page{Seq: 7, Owner: "paris"}}})
	first, last := newFragment(frame[:5], len(frame)-5), newFragment(frame[5:], 0)
	var buffer fragmentBuffer
	var download transfer
	joinIDs := func(messages ...*protocol.ServerMessage) (ids []uint32) {
		joined, _, err := buffer.joinMessages(messages, &download)
		require.NoError(t, err)
		for _, message := range joined {
			ids = append(ids, message.Id)
		}
		return ids
	}
	require.Equal(t, []uint32{1}, joinIDs(first, &protocol.ServerMessage{Id: 1}))
	require.EqualValues(t, 1, download.activeCount.Load())
	require.Empty(t, joinIDs(newFragment(nil, 0), first), "the first frame is abandoned")
	require.Equal(t, []uint32{2, 3}, joinIDs(last, &protocol.ServerMessage{Id: 3}))
	require.Zero(t, download.activeCount.Load())

	_, _, err := buffer.joinMessages([]*protocol.ServerMessage{newFragment(frame, maxServerFrameBytes)}, &download)
	require.ErrorContains(t, err, "limit")
}
