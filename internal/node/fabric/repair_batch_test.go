package fabric_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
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
	require.Less(t, messageCount, 35*batchedDocumentCount)

	for _, node := range c.getSiteNodes(0) {
		node.Start()
	}
	c.RunFor(25 * time.Second)
	reserveCount = 0
	c.RunFor(20 * time.Second)
	require.Equal(t, batchedDocumentCount, countDocumentReplicas(c.getSiteNodes(0)...))
	require.Equal(t, 3*batchedDocumentCount, countDocumentReplicas(c.Nodes()...))
	require.Less(t, reserveCount, batchedDocumentCount/10)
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
	entry := c.getSiteNodes(1)[0]
	for index := 0; index < batchedDocumentCount; index += 20 {
		response := c.Submit(entry, fmt.Sprint(index), newAppendRequest(newAppend(2, "b")))
		require.Nil(t, response.Error)
		require.EqualValues(t, 2, response.Acks[0].FirstSeq)
	}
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
