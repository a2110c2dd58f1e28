package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/format/yjs/yjstest"
	"github.com/bivane/fabric/internal/host/admission"
)

func TestStateVectorOfAnUnansweredOpenCountsTowardTheMemoryBudget(t *testing.T) {
	const clientCount, minEntryBytes = 10_000, 16
	f, loop := startGatedGateway(t)
	f.storeYjsEdits(yjstest.EncodeInsertion(1, 0, "a"), yjstest.EncodeInsertion(1, 1, "b"))
	vector := yjs.StateVector{}
	for client := range uint64(clientCount) {
		vector[client+1] = 1
	}
	release, reader := f.holdMerges(), f.dialSocket()
	reader.sendMessages(`id: 1 open {document_id: "notes" client_id: "reader" after: 1 ` + formatStateVector(vector) + `}`)
	readUntil(reader, (*protocol.ServerMessage).GetOpened)
	isReserved := func() bool { return loop.GetReservedBytes(admission.Read) > clientCount*minEntryBytes }
	require.Eventually(t, isReserved, testTimeout, time.Millisecond)
	release()
	readUntil(reader, (*protocol.ServerMessage).GetPage)
	require.Eventually(t, func() bool { return !isReserved() }, testTimeout, time.Millisecond)
}
