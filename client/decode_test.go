package client

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	"github.com/bivane/fabric/client/protocol"
)

func FuzzDecodeFrame(f *testing.F) {
	var frame []byte
	for _, text := range []string{
		`id: 300 page {seq: 9 epoch: 2 owner: "paris" edits {seq: 9 client_id: "a" client_seq: 4 data: "x" subject: "s"} history_id: 7}`,
		`id: 1 page {edits {client_id: "a"} edits {client_id: "a" data: "y"} edits {} edits {client_id: "b"}}`,
		`id: 2 response {route {} page {seq: 2 snapshot {seq: 1} edits {seq: 2 data: "z"}}}`, `id: 3 response {created: true}`,
		`id: 1 page {snapshot {seq: 1 data: "s"} edits {seq: 2}}`, `page {}`, `pong {nonce: 1}`, ``,
	} {
		var message protocol.ServerMessage
		require.NoError(f, prototext.Unmarshal([]byte(text), &message))
		frame = protocol.AppendToFrame(frame, &message)
	}
	f.Add(frame)
	for index := range frame {
		changed := bytes.Clone(frame)
		changed[index] ^= 0x40
		f.Add(changed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		input := bytes.Clone(data)
		messages, err := decodeFrame(nil, input)
		clear(input)
		var expected protocol.ServerFrame
		require.Equal(t, expected.UnmarshalVT(data), err)
		require.True(t, err != nil || proto.Equal(&protocol.ServerFrame{Messages: expected.Messages}, &protocol.ServerFrame{Messages: messages}))
	})
}
