package fabric_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

func TestMalformedMaintenanceCallsAreRefused(t *testing.T) {
	newInspection := func(key string, record *wire.Record) *wire.MaintenanceCall {
		return &wire.MaintenanceCall{Key: key, Operation: &wire.MaintenanceCall_Inspection{Inspection: &wire.Inspection{Record: record}}}
	}
	newRestore := func(key string) *wire.MaintenanceCall {
		request := &wire.Request{Operation: &wire.Request_Restore{Restore: &wire.Restore{PartCount: 1}}}
		return &wire.MaintenanceCall{Key: key, Operation: &wire.MaintenanceCall_Request{Request: request}}
	}
	c, key := newCluster(t), location.DocumentKey(documentID)
	node := c.Nodes()[0]
	for _, call := range []*wire.MaintenanceCall{
		newInspection(key, location.NewRecord(1, []*wire.Member{{}})),
		newInspection(key, &wire.Record{}),
		newInspection("s1024", nil),
		newRestore(""),
		newRestore("d"),
		newRestore(documentID),
		{Key: key},
	} {
		var result *wire.MaintenanceResult
		node.Do(func() {
			getFabric(node).Maintenance().Execute(call, func(actual *wire.MaintenanceResult) { result = actual })
		})
		require.True(t, c.RunUntil(time.Minute, func() bool { return result != nil }))
		require.Equal(t, wire.ErrorCode_ERROR_CODE_INVALID_REQUEST, result.Response.GetError().GetCode(), "call %v", call)
	}
}

func TestDocumentThatARestoreCreatesServesNoClientBeforeItsFirstPart(t *testing.T) {
	c := newCluster(t)
	part := &wire.DocumentPart{Edits: []*wire.Edit{{Seq: 1, ClientId: "other", ClientSeq: 1, Data: []byte("a")}}}
	restorePart := func(partIndex uint32) *wire.Error {
		restore := &wire.Restore{RestoreId: 1, PartIndex: partIndex, PartCount: 1, Part: part}
		return c.submitRequest(0, &wire.Request{Operation: &wire.Request_Restore{Restore: restore}}).Error
	}
	// A refused part leaves what an interruption after the creation does.
	require.Equal(t, wire.ErrorCode_ERROR_CODE_INVALID_REQUEST, restorePart(1).GetCode())
	require.Contains(t, c.submitRead(4, 0).Error.GetMessage(), "being restored")
	c.moveDocument(4)
	require.Contains(t, c.submitAppend(4, newAppend(1, "b")).Error.GetMessage(), "being restored")

	require.Nil(t, restorePart(0))
	c.appendEdits(4, 1, "b")
	require.Equal(t, []string{"a", "b"}, c.readEdits(0, 0))
}
