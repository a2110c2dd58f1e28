package fabric_test

import (
	"bytes"
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/operations/backup"
	"github.com/bivane/fabric/internal/operations/backup/archive"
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

// copyThroughBackup backs the document up, and restores it under the prefix "copy/".
func (c *cluster) copyThroughBackup() { c.copyDuringActivity(func() {}) }

// copyDuringActivity is copyThroughBackup with a call of runActivity before each further page of client windows.
func (c *cluster) copyDuringActivity(runActivity func()) {
	t := c.t
	var worldMutex sync.Mutex
	callNode := func(_ context.Context, call *wire.MaintenanceCall) (result *wire.MaintenanceResult, _ error) {
		worldMutex.Lock()
		defer worldMutex.Unlock()
		if windows := call.GetRequest().GetRead().GetBackup(); windows != nil && windows.AfterClientId != nil {
			runActivity()
		}
		node := c.getOperatorNode()
		node.Do(func() {
			getFabric(node).Maintenance().Execute(call, func(actual *wire.MaintenanceResult) { result = actual })
		})
		c.RunUntil(time.Minute, func() bool { return result != nil })
		return result, nil
	}
	var file bytes.Buffer
	commands := &backup.Cluster{Call: callNode, Concurrency: 1}
	partition := backup.Partition{Index: location.HomeShardIndex(location.DocumentKey(documentID)), Count: location.ShardCount}
	require.NoError(t, commands.WriteBackup(t.Context(), archive.NewWriter(&file), partition))
	require.NoError(t, commands.RestoreBackup(t.Context(), &file, backup.RestoreOptions{AddedPrefix: "copy/"}))
	require.Empty(t, commands.ListFailures())
}

func TestRestoredSnapshotStaysOpaque(t *testing.T) {
	c := newSizedCluster(t, 3, 3)
	c.appendEdits(0, 1, "a")
	c.startSnapshots(0, &wire.Snapshot{Seq: 1, Data: []byte("opaque"), IsOpaque: true})()
	c.copyThroughBackup()

	for _, skipsOpaque := range []bool{false, true} {
		read := &wire.Request{Operation: &wire.Request_Read{Read: &wire.Read{SkipOpaque: skipsOpaque}}}
		require.Equal(t, skipsOpaque, c.Submit(c.Nodes()[0], "copy/"+documentID, read).Page.Snapshot == nil)
	}
}

func TestBackupLearnsTheSizeFirstAndLeavesNothingInTheCache(t *testing.T) {
	c := newCluster(t)
	snapshot := makeLargeSnapshot(1, 1)
	c.appendEdits(0, 1, "a")
	c.startSnapshots(0, snapshot)()
	for _, node := range c.getSiteNodes(0) {
		readDocument := func(maxSizeBytes uint64) (response *wire.Response) {
			request := &wire.Request{Operation: &wire.Request_Read{Read: &wire.Read{Backup: &wire.Backup{MaxSizeBytes: maxSizeBytes}}}}
			call := &wire.MaintenanceCall{Key: location.DocumentKey(documentID), Operation: &wire.MaintenanceCall_Request{Request: request}}
			node.Do(func() {
				getFabric(node).Maintenance().Execute(call, func(result *wire.MaintenanceResult) { response = result.Response })
			})
			require.True(t, c.RunUntil(10*time.Second, func() bool { return response != nil }))
			require.Zero(t, getFabric(node).Statistics().Cache.SizeBytes)
			return response
		}
		require.InEpsilon(t, len(snapshot.Data), readDocument(1<<20).Error.GetSizeBytes(), 0.01)
		require.Len(t, readDocument(0).Page.Snapshot.Data, len(snapshot.Data))
		c.RunFor(65 * time.Second)
	}
}
