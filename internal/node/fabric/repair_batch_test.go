package fabric_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/host/timeouts"
)

const batchedDocumentCount = 400

// startBeforeClosedRepair returns a cluster that has lost site 0, which owned every document, and has repaired only its home shards.
func startBeforeClosedRepair(t *testing.T) *cluster {
	c := newSizedCluster(t, 4, 3)
	c.storeClosedDocuments(batchedDocumentCount)
	for _, node := range c.getSiteNodes(0) {
		node.Crash()
	}
	c.RunFor(timeouts.ClosedRepair - 5*time.Second)
	return c
}

// watchDocumentMessages visits the messages of documents, and the reservations of batches.
func (c *cluster) watchDocumentMessages(visit func(from *world.Node, message *wire.Message)) {
	c.OnSend = func(from, _ *world.Node, frame *wire.Frame) bool {
		for _, message := range frame.Messages {
			if message.Key != "" && !location.IsShardKey(message.Key) || message.GetReserve().GetBatchSize() > 0 {
				visit(from, message)
			}
		}
		return true
	}
}

func (c *cluster) isRepairedWithoutFirstSite() bool {
	return countDocumentReplicas(c.Nodes()[nodesPerSite:]...) == 3*batchedDocumentCount
}

func TestClosedDocumentsAreRepairedAndReturnInBatches(t *testing.T) {
	c := startBeforeClosedRepair(t)
	var messageCount, reserveCount int
	c.watchDocumentMessages(func(_ *world.Node, message *wire.Message) {
		messageCount++
		if message.GetReserve() != nil {
			reserveCount++
		}
	})
	c.RunFor(15 * time.Second)
	require.True(t, c.isRepairedWithoutFirstSite())
	require.Less(t, reserveCount, batchedDocumentCount/10)
	require.Less(t, messageCount, batchedDocumentCount/10, "only a loaded document has messages of its own")

	for _, node := range c.getSiteNodes(0) {
		node.Start()
	}
	c.RunFor(25 * time.Second)
	messageCount, reserveCount = 0, 0
	c.RunFor(20 * time.Second)
	require.Equal(t, batchedDocumentCount, countDocumentReplicas(c.getSiteNodes(0)...))
	require.Equal(t, 3*batchedDocumentCount, countDocumentReplicas(c.Nodes()...))
	require.Less(t, reserveCount, batchedDocumentCount/10)
	require.Less(t, messageCount, batchedDocumentCount/10)
	c.requireSecondEdits(c.getSiteNodes(0)[0], 20)
}

// requireSecondEdits appends to one in interval of the stored documents, each of which must have kept its first edit.
func (c *cluster) requireSecondEdits(entry *world.Node, interval int) {
	for index := 0; index < batchedDocumentCount; index += interval {
		response := c.Submit(entry, fmt.Sprint(index), newAppendRequest(newAppend(2, "b")))
		require.Nil(c.t, response.Error)
		require.EqualValues(c.t, 2, response.Acks[0].FirstSeq)
	}
}

func TestDocumentThatFailsAnyStepOfItsBatchIsRepairedAlone(t *testing.T) {
	c := startBeforeClosedRepair(t)
	isLost, raftCount := map[wire.ClosedStepKind]bool{}, 0
	c.watchDocumentMessages(func(_ *world.Node, message *wire.Message) {
		if message.GetRaft() != nil {
			raftCount++
		}
	})
	c.OnReceive = func(_, _ *world.Node, frame *wire.Frame) {
		for _, message := range frame.Messages {
			if step := message.GetClosedStep(); len(step.GetItems()) > 0 {
				// The receiver has no replica with the empty key.
				step.Items[c.Random.IntN(len(step.Items))], isLost[step.Kind] = &wire.ClosedItem{}, true
			}
		}
	}
	c.RunFor(20 * time.Second)
	require.Len(t, isLost, 5)
	require.Positive(t, raftCount, "the documents that have left their batches are loaded")
	require.True(t, c.isRepairedWithoutFirstSite())
	c.requireSecondEdits(c.getSiteNodes(1)[0], 1)
}

func TestMemberRefusesAnotherFingerprintAndAnotherCandidate(t *testing.T) {
	c := startBeforeClosedRepair(t)
	// Each batch has one item changed in each of its first two steps.
	changedKinds, appendedKeys := map[string]wire.ClosedStepKind{}, map[string]bool{}
	c.OnReceive = func(_, _ *world.Node, frame *wire.Frame) {
		for _, message := range frame.Messages {
			switch step := message.GetClosedStep(); step.GetKind() {
			case wire.ClosedStepKind_CLOSED_STEP_KIND_CLAIM:
				step.Items[0].FingerprintHash++
				changedKinds[fmt.Sprint(step.Items[0].Key, " in ", step.BatchId)] = step.Kind
			case wire.ClosedStepKind_CLOSED_STEP_KIND_VOTE:
				step.Items[len(step.Items)-1].CandidateId++
				changedKinds[fmt.Sprint(step.Items[len(step.Items)-1].Key, " in ", step.BatchId)] = step.Kind
			case wire.ClosedStepKind_CLOSED_STEP_KIND_APPEND:
				for _, item := range step.Items {
					appendedKeys[fmt.Sprint(item.Key, " in ", step.BatchId)] = true
				}
			}
		}
	}
	c.RunFor(15 * time.Second)
	require.True(t, c.isRepairedWithoutFirstSite())
	require.Greater(t, len(appendedKeys), batchedDocumentCount/2)
	require.Len(t, slices.Compact(slices.Sorted(maps.Values(changedKinds))), 2)
	for key, kind := range changedKinds {
		require.False(t, appendedKeys[key], "%s has passed %s", key, kind)
	}
}

func TestNodeWithoutAReplicaCannotLeadABatch(t *testing.T) {
	c := startBeforeClosedRepair(t)
	key := location.DocumentKey("0")
	hasReplica := func(node *world.Node) bool { return getFabric(node).Engine().Catalog().HasState(key) }
	survivors := c.Nodes()[nodesPerSite:]
	member := survivors[slices.IndexFunc(survivors, hasReplica)]
	outsider := survivors[slices.IndexFunc(survivors, func(node *world.Node) bool { return !hasReplica(node) })]
	item := &wire.ClosedItem{Key: key}
	member.Do(func() {
		replica := getFabric(member).Engine().ClaimClosed(key)
		item.FingerprintHash = replica.GetFingerprintHash()
		replica.Release()
	})
	var result *wire.ClosedStepResult
	outsider.Do(func() {
		step := &wire.ClosedStep{BatchId: 1, Kind: wire.ClosedStepKind_CLOSED_STEP_KIND_CLAIM, Items: []*wire.ClosedItem{item}}
		getFabric(outsider).Links().GetPeer(member.Self).Call(&wire.Message{Body: &wire.Message_ClosedStep{ClosedStep: step}}, time.Second,
			func(reply *wire.Message, _ error) { result = reply.GetClosedStepResult() })
	})
	c.RunFor(time.Second)
	require.Equal(t, []bool{false}, result.GetIsAccepted())
}

// submitToDocuments starts a request for one in interval of the stored documents.
func (c *cluster) submitToDocuments(interval int, newRequest func() *wire.Request) {
	entry := c.getSiteNodes(1)[0]
	entry.Do(func() {
		for index := 0; index < batchedDocumentCount; index += interval {
			getFabric(entry).Service().Submit(fmt.Sprint(index), newRequest(), func(response *wire.Response) { require.Nil(c.t, response.Error) })
		}
	})
}

func TestEditedDocumentIsRepairedAheadOfTheOthers(t *testing.T) {
	t.Parallel()
	for name, queueRepairs := range map[string]func(c *cluster){
		"that a sweep has found": func(c *cluster) {
			hasStarted := false
			c.watchDocumentMessages(func(*world.Node, *wire.Message) { hasStarted = true })
			require.True(c.t, c.RunUntil(time.Minute, func() bool { return hasStarted }))
		},
		"that have been read": func(c *cluster) {
			c.submitToDocuments(1, func() *wire.Request { return &wire.Request{Operation: &wire.Request_Read{Read: &wire.Read{}}} })
			c.RunFor(200 * time.Millisecond)
		},
	} {
		t.Run(name, func(t *testing.T) {
			const editedCount = 4
			c := startBeforeClosedRepair(t)
			survivors := c.Nodes()[nodesPerSite:]
			for _, node := range survivors {
				// This gives repairs their slowest pace, and delays no request.
				node.Do(func() { node.Environment().Admission.SetClientDelay(admission.Repair, admission.MaxDelay) })
			}
			queueRepairs(c)
			c.submitToDocuments(batchedDocumentCount/editedCount, func() *wire.Request { return newAppendRequest(newAppend(2, "b")) })
			require.True(t, c.RunUntil(time.Minute, func() bool {
				replicaCount := 0
				for index := 0; index < batchedDocumentCount; index += batchedDocumentCount / editedCount {
					for _, node := range survivors {
						if getFabric(node).Engine().Catalog().HasState(location.DocumentKey(fmt.Sprint(index))) {
							replicaCount++
						}
					}
				}
				return replicaCount == 3*editedCount
			}))
			require.Less(t, countDocumentReplicas(survivors...)-2*batchedDocumentCount, batchedDocumentCount*3/4)
		})
	}
}

func TestEditsDuringABatchAreKeptAndLeaveTheBackground(t *testing.T) {
	c := startBeforeClosedRepair(t)
	isReserved, backgroundCount := false, 0
	c.watchDocumentMessages(func(_ *world.Node, message *wire.Message) {
		isReserved = isReserved || message.GetReserve() != nil
		isCommand := func(entry *wire.Entry) bool { return !entry.IsConfiguration && len(entry.Data) > 0 }
		if raft := message.GetRaft(); raft.GetIsBackground() && slices.ContainsFunc(raft.Entries, isCommand) {
			backgroundCount++
		}
	})
	require.True(t, c.RunUntil(time.Minute, func() bool { return isReserved }))
	c.requireSecondEdits(c.getSiteNodes(1)[0], 20)
	c.RunFor(10 * time.Second)
	require.True(t, c.isRepairedWithoutFirstSite())
	require.Zero(t, backgroundCount)
}

func TestBatchThatExceedsTheSpareDiskSpaceIsReservedOneByOne(t *testing.T) {
	c := startBeforeClosedRepair(t)
	var singleCount int
	c.watchDocumentMessages(func(_ *world.Node, message *wire.Message) {
		if message.Key != "" && message.GetReserve() != nil {
			singleCount++
		}
	})
	// Each measurement has space for a few documents, and for no batch.
	for range 600 {
		for _, node := range c.Nodes()[nodesPerSite:] {
			node.Do(func() { getFabric(node).SetSpareDiskBytes(16 << 10) })
		}
		c.RunFor(20 * time.Millisecond)
	}
	require.Greater(t, singleCount, batchedDocumentCount/2)
	require.Greater(t, countDocumentReplicas(c.Nodes()[nodesPerSite:]...), 2*batchedDocumentCount)
}
