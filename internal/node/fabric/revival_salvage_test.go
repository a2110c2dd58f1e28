package fabric_test

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/operations/backup"
	"github.com/bivane/fabric/internal/operations/backup/archive"
)

// newCommandTarget returns the cluster as a command sees it. One call runs at a time.
func (c *cluster) newCommandTarget() *backup.Cluster {
	var mutex sync.Mutex // A backup lists several home shards at once.
	return &backup.Cluster{Concurrency: 1, Call: func(_ context.Context, call *wire.MaintenanceCall) (*wire.MaintenanceResult, error) {
		mutex.Lock()
		defer mutex.Unlock()
		return c.executeCall(call.CloneVT()).CloneVT(), nil
	}}
}

// salvageDocument does what `bivane salvage FILE --discard` does, and returns the file.
func (c *cluster) salvageDocument() (file []byte, histories []*backup.Salvaged) {
	target, output := c.newCommandTarget(), &bytes.Buffer{}
	histories, err := target.ListUnregistered(c.t.Context(), nil)
	require.NoError(c.t, err)
	require.NotEmpty(c.t, histories, "no replica is set aside")
	require.NoError(c.t, target.WriteSalvage(c.t.Context(), archive.NewWriter(output), histories))
	for _, history := range histories {
		require.NotEqual(c.t, backup.OutcomeFailed, history.Outcome, target.ListFailures())
		if history.Outcome != backup.OutcomeSkipped {
			require.NoError(c.t, target.DiscardUnregistered(c.t.Context(), history))
		}
	}
	return output.Bytes(), histories
}

// salvageEdits salvages and discards the latest history that is set aside, and returns its edits.
func (c *cluster) salvageEdits() (edits []string) {
	file, _ := c.salvageDocument()
	_, err := archive.Scan(bytes.NewReader(file), func(document *archive.Document) error {
		for _, part := range document.Parts {
			edits = append(edits, listContents(&wire.Page{Edits: disk.Decode[wire.DocumentPart](part).Edits})...)
		}
		return nil
	})
	require.NoError(c.t, err)
	return edits
}

// salvageAndRestore is the operator's way to make a document serve again whose void disks have returned to a free ID.
func (c *cluster) salvageAndRestore() {
	file, _ := c.salvageDocument()
	target := c.newCommandTarget()
	require.NoError(c.t, target.RestoreBackup(c.t.Context(), bytes.NewReader(file), backup.RestoreOptions{}))
	require.Empty(c.t, target.ListFailures())
	c.RunFor(time.Minute)
}

func TestSalvageKeepsSnapshotsLargeEditsAndClientWindows(t *testing.T) {
	c := startClusterForShardLoss(t)
	siteIndex, snapshot, large := c.listAreasWithoutShard()[0], strings.Repeat("s", 700<<10), strings.Repeat("l", 300<<10)
	c.reviveShardWithout(func() []*world.Node {
		c.appendEdits(siteIndex, 1, "a", "b")
		request := &wire.Request{Operation: &wire.Request_Snapshot{Snapshot: &wire.Snapshot{Seq: 2, Data: []byte(snapshot)}}}
		require.Nil(t, c.submitRequest(siteIndex, request).Error)
		for index, edit := range []string{"c", large, "d"} {
			c.appendEdits(siteIndex, uint64(index)+3, edit)
		}
		return c.listHolders()
	}).mountDisks(3)
	c.salvageAndRestore()

	require.Empty(t, listNames(c.listUnregisteredHolders()))
	require.True(t, snapshot == string(c.submitRead(siteIndex, 0).Page.Snapshot.Data))
	var edits []string
	for len(edits) < 3 {
		edits = append(edits, c.readEdits(siteIndex, uint64(2+len(edits)))...)
	}
	require.True(t, slices.Equal([]string{"c", large, "d"}, edits))
	require.EqualValues(t, 2, c.appendEdits(siteIndex, 2, "b")[0].FirstSeq, "a retry gets its original ack")
}

func TestSalvageKeepsTheResidency(t *testing.T) {
	c := startClusterForShardLoss(t)
	siteIndex := c.listAreasWithoutShard()[0]
	labelled := slices.Concat(c.getSiteNodes(siteIndex), c.getSiteNodes(siteIndex+1), c.getSiteNodes(siteIndex+2))
	c.relabelNodes(labelled, insideLabel)
	c.reviveShardWithout(func() []*world.Node {
		require.Nil(t, c.submitWithResidency(siteIndex, insideResidency, newAppend(1, residentText)))
		return c.listHolders()
	}).mountDisks(3)
	c.salvageAndRestore()
	require.Equal(t, insideLabel, c.locateRecord(siteIndex).Configuration.Residency)
	require.Equal(t, []string{residentText}, c.readEdits(siteIndex, 0))
	c.requireResident(3)
}

func TestSalvageReadsTheMostRecentLogToItsEnd(t *testing.T) {
	c := startClusterForShardLoss(t)
	siteIndex, rollBack := c.listAreasWithoutShard()[0], c.prepareShardRollback()
	c.appendEdits(siteIndex, 1, "a")
	c.RunFor(time.Second)
	holders := c.listRankedReplicas()
	holders[2].Crash()
	c.appendEdits(siteIndex, 2, "b")
	// The owner's disk never returns, and the follower has not heard that "b" has committed.
	mountFollowerDisks := c.detachDisks(holders[1:])
	c.detachDisks(holders[:1])
	rollBack()
	c.restartAllNodes()
	c.reviveHomeShard()
	require.Empty(t, c.getListingGap())
	mountFollowerDisks()
	require.Len(t, c.listUnregisteredHolders(), 2)
	require.Equal(t, []string{documentID}, findNodeStatus(c.collectStatus(), holders[1].Self.Name).UnregisteredDocuments)
	require.Equal(t, []string{"a", "b"}, c.salvageEdits())
}

func TestSalvageKeepsParkedYjsUpdates(t *testing.T) {
	c := startClusterForShardLoss(t)
	// Client 1 inserts "a" into the text "t" at clock 0, and "c" at clock 5.
	first, parked := []byte{1, 1, 1, 0, 4, 1, 1, 't', 1, 'a', 0}, []byte{1, 1, 1, 5, 0x84, 1, 4, 1, 'c', 0}
	c.reviveShardWithout(func() []*world.Node {
		siteIndex := c.listAreasWithoutShard()[0]
		require.Nil(t, c.submitAppend(siteIndex, &wire.Append{ClientId: "a", FirstClientSeq: 1, Flags: wire.FlagYjs, Edits: [][]byte{first}}).Error)
		request := &wire.Append{ClientId: "b", FirstClientSeq: 1, Flags: wire.FlagYjs, Edits: [][]byte{parked}, Parking: &wire.Parking{}}
		require.True(t, c.submitAppend(siteIndex, request).IsParked)
		return c.listHolders()
	}).restoreDocument()
	request := &wire.Request{Operation: &wire.Request_Read{Read: &wire.Read{Backup: &wire.Backup{}}}}
	response := c.executeCall(&wire.MaintenanceCall{Key: location.DocumentKey(documentID), Operation: &wire.MaintenanceCall_Request{Request: request}}).Response
	require.Equal(t, []string{string(first)}, listContents(response.Page))
	require.EqualValues(t, wire.FlagYjs, response.Page.Flags)
	require.Len(t, response.ParkedUpdates, 1)
}
