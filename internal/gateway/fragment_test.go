package gateway_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/version"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/gateway"
	"github.com/bivane/fabric/internal/gateway/capacity/capacitytest"
	"github.com/bivane/fabric/internal/serving/service"
)

// joinFragments reads the fragments that follow frame, and returns their message, or nil if the node has abandoned it.
func joinFragments(s *testSocket, frame []byte) *protocol.ServerMessage {
	for {
		fragment := readUntil(s, (*protocol.ServerMessage).GetFragment)
		if len(fragment.Data) == 0 {
			return nil
		}
		if frame = append(frame, fragment.Data...); fragment.RemainingBytes == 0 {
			var decoded protocol.ServerFrame
			require.NoError(s.t, decoded.UnmarshalVT(frame))
			require.Len(s.t, decoded.Messages, 1)
			return decoded.Messages[0]
		}
	}
}

func formatFragmentedOpen(id int) string {
	return fmt.Sprintf(`id: %d open {document_id: "notes" client_id: "viewer%[1]d" accepts_fragments: true}`, id)
}

// storeLargeSnapshot returns the data of the document's new snapshot.
func (f *fixture) storeLargeSnapshot(sizeBytes int) []byte {
	data := make([]byte, sizeBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	writer, err := client.New(client.Config{URLs: []string{f.URL}})
	require.NoError(f.t, err)
	defer writer.Close()
	s := f.dialSocket()
	s.sendMessages(openEditor, formatAppend(1, 1))
	require.Nil(f.t, s.readResult().Error)
	require.NoError(f.t, writer.WriteSnapshot(f.t.Context(), "notes", 1, data))
	return data
}

func TestFragmentsOfASnapshotThatIsReadInRanges(t *testing.T) {
	loop, clusterVersion := capacitytest.NewLoop(), &version.Gate{}
	clusterVersion.Finalize()
	f := startGateway(t, gateway.Config{Gate: loop.Gate, ClusterVersion: clusterVersion})
	data := f.storeLargeSnapshot(24<<20 + 1)
	loop.SetMemory(128<<20, 0)
	var isReplaced atomic.Bool
	f.service.SetInterceptor(func(_ string, request *wire.Request, _ func() *wire.Response, done func(*wire.Response)) {
		if offset := int(request.GetReadRange().Offset); isReplaced.Load() {
			done(wire.NewFailure(wire.ErrorCode_ERROR_CODE_EXPECTED_SEQ_MISMATCH, "the snapshot has been replaced"))
		} else {
			done(&wire.Response{RangeData: data[offset:min(offset+service.RangeBytes, len(data))]})
		}
	})
	s := f.dialSocket()
	s.sendMessages(formatFragmentedOpen(1))
	require.True(t, bytes.Equal(data, joinFragments(s, nil).GetPage().Snapshot.Data))

	s.sendMessages(formatFragmentedOpen(2))
	frame := readUntil(s, (*protocol.ServerMessage).GetFragment).Data
	isReplaced.Store(true)
	require.Nil(t, joinFragments(s, frame))
	require.True(t, readUntil(s, (*protocol.ServerMessage).GetClosed).Retryable)
}

func TestClosedSessionEndsItsFragmentsAndTheNextPageFollows(t *testing.T) {
	f := startGateway(t, gateway.Config{})
	data, s := f.storeLargeSnapshot(24<<20), f.dialSocket()
	s.sendMessages(formatFragmentedOpen(2))
	frame := readUntil(s, (*protocol.ServerMessage).GetFragment).Data
	s.sendMessages(`id: 2 close {}`, formatFragmentedOpen(3), formatFragmentedOpen(4))
	require.Nil(t, joinFragments(s, frame))
	var ids []uint32
	for range 2 {
		message := joinFragments(s, nil)
		require.True(t, bytes.Equal(data, message.GetPage().Snapshot.Data))
		ids = append(ids, message.Id)
	}
	require.ElementsMatch(t, []uint32{3, 4}, ids)
}
