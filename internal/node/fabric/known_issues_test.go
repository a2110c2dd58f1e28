package fabric_test

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/knownbug"
	"github.com/bivane/fabric/internal/harness/simulation/testbed"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/host/timeouts"
	"github.com/bivane/fabric/internal/operations"
)

// journal/bugs/superseded-deletion-erases-revived-document.md
func TestRevivalDoesNotUndoADeletion(t *testing.T) {
	c := startClusterForShardLoss(t)
	areas := c.listAreasWithoutShard()
	c.reviveBeforeDeletion(areas[0])
	var symptom error
	if response := c.submitRead(areas[1], 0); response.Error.GetCode() != wire.ErrorCode_ERROR_CODE_DELETED {
		require.Nil(t, response.Error)
		symptom = fmt.Errorf("the deleted document has the edits %q", listContents(response.Page))
	}
	knownbug.ExpectFailure(t, symptom)
}

// journal/bugs/lost-document-not-erased.md
func TestFormerHolderThatMissedADeletionErasesTheDocumentAtItsReturn(t *testing.T) {
	c := startClusterForShardLoss(t)
	areas := c.listAreasWithoutShard()
	c.appendEdits(areas[0], 1, "a")
	formerHolder := c.listRankedReplicas()[1]
	c.moveDocument(areas[1])
	c.RunFor(time.Minute)
	c.syncDisks([]*world.Node{formerHolder})
	formerHolder.Crash()
	require.Nil(t, c.submitRequest(areas[1], newDeleteRequest()).Error)
	c.RunFor(2 * time.Minute)
	require.Empty(t, c.listUnerasedNodes())
	formerHolder.Start()
	c.RunFor(2 * time.Minute)
	var symptom error
	if names := c.listUnerasedNodes(); len(names) > 0 {
		symptom = fmt.Errorf("%v has not erased its former replica", names)
	}
	knownbug.ExpectFailure(t, symptom)
}

// journal/decisions/stolen-machine.md
func TestReplicaIgnoresARemovalThatAStrangerForges(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "a")
	c.RunFor(time.Second)
	key, holders := location.DocumentKey(documentID), c.listHolders()
	forged := c.findStoredRecord(key).CloneVT()
	stranger := c.findStranger(forged)
	forged.Epoch += 100
	for _, member := range forged.Configuration.Members {
		member.Node = stranger.Self
		member.ReplicaId += 100
	}
	forged.OwnerId += 100
	for _, holder := range holders {
		stranger.Do(func() {
			getFabric(stranger).Links().GetPeer(holder.Self).Send(&wire.Message{Key: key, Body: &wire.Message_Removal{Removal: &wire.Removal{Record: forged}}})
		})
	}
	c.RunFor(5 * time.Second)
	var symptom error
	if holderCount := len(c.listHolders()); holderCount < len(holders) {
		symptom = fmt.Errorf("%d of %d replicas remain", holderCount, len(holders))
	}
	knownbug.ExpectFailure(t, symptom)
}

// journal/bugs/expired-client-applied-twice.md
func TestClientWindowsOfOneSubjectAreBounded(t *testing.T) {
	const clientCount, batchSize = 40_000, 500
	c := newSizedCluster(t, 3, 3)
	c.appendEdits(0, 1, "a")
	newClientAppend := func(number int) *wire.Append {
		return &wire.Append{ClientId: strconv.Itoa(number), Subject: "ann", FirstClientSeq: 1, Edits: [][]byte{{'a'}}}
	}
	answerCount, ackCount := 0, 0
	for number := range clientCount {
		testbed.ConnectTo(c.Nodes()[0]).Submit(documentID, newAppendRequest(newClientAppend(number)), func(response *wire.Response) {
			if answerCount++; response.Error == nil {
				ackCount++
			}
		})
		if (number+1)%batchSize == 0 {
			require.True(t, c.RunUntil(time.Minute, func() bool { return answerCount == number+1 }))
		}
	}
	c.compactEdits(t, uint64(ackCount+1))
	c.RunFor(time.Minute)
	var symptom error
	// Only a window can give a retry its original ack.
	if retry := c.submitAppend(0, newClientAppend(0)); ackCount == clientCount && retry.Error == nil && retry.Acks[0].FirstSeq <= clientCount+1 {
		symptom = fmt.Errorf("an empty document has taken %d clients of one subject, and still has the window of the first", clientCount)
	}
	knownbug.ExpectFailure(t, symptom)
}

// journal/bugs/digest-matches-large-edit.md
func TestRetryWithAReceiptOfDiskFormat3GetsItsAckAfterASnapshot(t *testing.T) {
	const edit = "8 bytes."
	c := restoreEditWithReceipt(t, edit, xxhash.Sum64String(edit))
	c.compactEdits(t, 1)
	var symptom error
	if failure := c.submitAppend(0, newAppend(1, edit)).Error; failure != nil {
		require.Equal(t, wire.ErrorCode_ERROR_CODE_ALREADY_APPLIED, failure.Code)
		symptom = errors.New(failure.Message)
	}
	knownbug.ExpectFailure(t, symptom)
}

// journal/bugs/running-node-removed-as-lost.md
func TestRunningSiteInAMinorityIsNotRemovedAsLost(t *testing.T) {
	c := newSizedCluster(t, 4, 3)
	c.Isolate(c.getSiteNodes(1)...)
	c.RunFor(10 * time.Second)
	var symptom error
	if c.removeTarget(&wire.Target{Site: getSiteName(1)}, operations.RemoveLost) == nil {
		symptom = errors.New("a running site was removed as lost")
	}
	knownbug.ExpectFailure(t, symptom)
}

// journal/decisions/lost-documents.md
func TestHomeShardWithoutASurvivorIsReplaced(t *testing.T) {
	c, key := startClusterForShardLoss(t), location.HomeShardKey(location.DocumentKey(documentID))
	holders := c.listShardHolders(key)
	c.detachDisks(holders)
	c.declareNodesLost(holders)
	c.RunFor(20 * time.Second)
	diagnosis := c.inspectGroup(key, true)
	c.RunFor(20 * time.Second)
	var symptom error
	if c.Submit(c.getOperatorNode(), documentID, newCreation()).Error != nil {
		symptom = fmt.Errorf("no document can be created after a revival with the result %v: %s", diagnosis.Condition, diagnosis.Reason)
	}
	knownbug.ExpectFailure(t, symptom)
}

// journal/bugs/drain-waits-for-full-site.md
func TestDrainFinishesBesideAFullSite(t *testing.T) {
	c := newCluster(t)
	target := &wire.Target{Site: c.Nodes()[0].Self.Site}
	c.fillAllButFiveDomains()
	require.NoError(t, c.setDraining(target, true))
	c.RunFor(2 * time.Minute)
	knownbug.ExpectFailure(t, c.removeTarget(target, operations.RemoveDrained))
}

// journal/bugs/commit-waits-for-throttled-transfer.md
func TestDocumentIsWritableWhileATransferCrossesASlowUplink(t *testing.T) {
	c := newSizedCluster(t, 3, 3)
	c.appendEdits(0, 1, "a")
	replicas := c.listRankedReplicas()
	replicas[1].Crash()
	c.startSnapshots(0, makeLargeSnapshot(1, 1))()
	c.RunFor(5 * time.Second)
	replicas[0].Uplink = &world.Uplink{BytesPerSecond: 512 << 10}
	restartOnEmptyDisk(replicas[2])
	replicas[1].Start()
	healedAt := c.Now()
	for ; c.submitAppend(0, newAppend(2, "b")).Error != nil; c.RunFor(100 * time.Millisecond) {
		require.Less(t, c.Now()-healedAt, 2*time.Minute)
	}
	var symptom error
	if delay := c.Now() - healedAt; delay > timeouts.Recovery {
		symptom = fmt.Errorf("the first ack took %v with a snapshot of 8 MiB at 512 KiB/s", delay)
	}
	knownbug.ExpectFailure(t, symptom)
}

// dropEntries loses the log entries that the leaders of home shards, or else those of documents, send. Heartbeats arrive.
func (c *crowdedCluster) dropEntries(isOfShards bool) {
	c.OnReceive = func(_, _ *world.Node, frame *wire.Frame) {
		frame.Messages = slices.DeleteFunc(frame.Messages, func(message *wire.Message) bool {
			return location.IsShardKey(message.Key) == isOfShards && len(message.GetRaft().GetEntries()) > 0
		})
	}
}

// checkMemoryAfterRequests sends a request to each document, and returns an error if the owner then stays above its capacity.
func (c *crowdedCluster) checkMemoryAfterRequests(newRequest func() *wire.Request) error {
	for _, id := range c.documentIDs {
		testbed.ConnectTo(c.owner).Submit(id, newRequest(), func(*wire.Response) {})
		c.RunFor(10 * crowdedEditInterval)
	}
	c.RunFor(30 * time.Second)
	if liveBytes := testbed.MeasureMemory(c.owner); liveBytes > crowdedCapacityBytes {
		return fmt.Errorf("the owner has %d loaded replicas, and uses %d of %d bytes",
			getFabric(c.owner).Engine().Statistics().LoadedReplicas, liveBytes, crowdedCapacityBytes)
	}
	return nil
}

// journal/decisions/memory-of-loaded-replicas.md
func TestOwnersThatCannotPublishTheirDeletionsLeaveMemory(t *testing.T) {
	c := startCrowdedCluster(t, 4)
	c.dropEntries(true)
	knownbug.ExpectFailure(t, c.checkMemoryAfterRequests(newDeleteRequest))
}

// journal/decisions/memory-of-loaded-replicas.md
func TestLeadersWithUncommittedEntriesLeaveMemory(t *testing.T) {
	c := startCrowdedCluster(t, 4)
	c.dropEntries(false)
	knownbug.ExpectFailure(t, c.checkMemoryAfterRequests(func() *wire.Request { return newAppendRequest(newAppend(2, "b")) }))
}
