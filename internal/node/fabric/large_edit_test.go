package fabric_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/serving/service"
)

func TestLargeEditsReachTheReplicasInPacedParts(t *testing.T) {
	c, data := newCluster(t), makeLargeSnapshot(0, 1).Data
	edits := []string{"a", string(data[:service.MaxEditBytes]), "b", string(data[1:][:128<<10+1]), string(data[2:][:128<<10]), string(data[3:][:3<<17])}
	c.appendEdits(0, 1, edits[0])
	holders, viewer := c.listHolders(), c.openSession(0, service.OpenOptions{})
	entryBytes := map[time.Duration]int{}
	c.OnSend = func(_, to *world.Node, frame *wire.Frame) bool {
		for _, message := range frame.Messages {
			if to == holders[1] {
				entryBytes[c.Now().Truncate(time.Millisecond)] += message.GetRaft().SizeVT()
			}
		}
		return true
	}
	holders[0].Do(getFabric(holders[0]).Links().GetPeer(holders[1].Self).PrepareBulk)
	c.RunFor(time.Second)
	startedAt := c.Now()
	c.appendEdits(0, 2, edits[1:]...)
	require.Less(t, c.Now()-startedAt, 100*time.Millisecond, "the parts do not wait for each other's commits")
	for _, sizeBytes := range entryBytes {
		require.Less(t, sizeBytes, 300<<10)
	}

	c.moveDocument(5)
	require.EqualValues(t, 2, c.appendEdits(3, 2, edits[1:]...)[0].FirstSeq)
	require.Equal(t, wire.ErrorCode_ERROR_CODE_CLIENT_SEQ_REUSED, c.submitAppend(3, newAppend(2, edits[3])).Error.GetCode())
	require.True(t, slices.Equal(edits, viewer.contents))
	require.True(t, slices.Equal(edits[:2], c.readEdits(7, 0)))
	for after := 2; after < len(edits); after++ {
		require.True(t, slices.Equal(edits[after:], c.readEdits(after, uint64(after))))
	}
}

func restoreEditWithReceipt(t *testing.T, data string, hash uint64) *cluster {
	c := newCluster(t)
	part := &wire.DocumentPart{
		Clients: []*wire.ClientHistory{{ClientId: "writer", LastClientSeq: 1, Seqs: []uint64{1}, Hashes: []uint64{hash}}},
		Edits:   []*wire.Edit{{Seq: 1, ClientId: "writer", ClientSeq: 1, Data: []byte(data)}},
	}
	require.Nil(t, c.submitRequest(0, &wire.Request{Operation: &wire.Request_Restore{Restore: &wire.Restore{RestoreId: 1, PartCount: 1, Part: part}}}).Error)
	return c
}

func TestRetryMatchesALargeEditThatIsStoredWhole(t *testing.T) {
	data := makeLargeSnapshot(0, 1).Data[:1<<20]
	c := restoreEditWithReceipt(t, string(data), xxhash.Sum64(data))
	require.EqualValues(t, 1, c.appendEdits(0, 1, string(data))[0].FirstSeq)
}

func TestLargeWritesThroughAnotherSiteMakeNoLargeFrame(t *testing.T) {
	c, snapshot := newCluster(t), makeLargeSnapshot(1, 1)
	edit := string(snapshot.Data[1:][:service.MaxEditBytes])
	c.appendEdits(0, 1, "a")
	viewer, fragmentCount := c.openSession(6, service.OpenOptions{}), 0
	c.OnSend = func(from, to *world.Node, frame *wire.Frame) bool {
		require.Less(t, frame.SizeVT(), 1<<20)
		if len(frame.Messages) > 0 && frame.Messages[0].GetPayloadFragment() != nil && to.Self.Site != from.Self.Site {
			fragmentCount++
			return fragmentCount != 5
		}
		return true
	}
	c.appendEdits(farSiteIndex, 2, edit)
	require.True(t, c.RunUntil(time.Second, func() bool { return slices.Equal([]string{"a", edit}, viewer.contents) }))
	c.startSnapshots(farSiteIndex, snapshot)()
	c.checkSnapshotAndEdits(snapshot, edit)
}

// journal/bugs/incomplete-payload-keeps-memory.md
func TestIncompletePayloadOfARestartedNodeIsReleased(t *testing.T) {
	for _, isRestarted := range []bool{true, false} {
		t.Run(fmt.Sprint("restarted=", isRestarted), func(t *testing.T) {
			c, snapshot := newCluster(t), makeLargeSnapshot(1, 1)
			c.appendEdits(0, 1, "a")
			budget := c.listRankedReplicas()[0].Environment().Admission
			isReserved := func() bool { return budget.GetReservedBytes(admission.Background) >= len(snapshot.Data) }
			c.startSnapshots(farSiteIndex, snapshot)
			require.True(t, c.RunUntil(time.Minute, isReserved))
			for _, node := range c.getSiteNodes(farSiteIndex) {
				node.Crash()
				if isRestarted {
					node.Start()
				}
			}
			c.RunFor(10 * time.Second)
			require.False(t, isReserved())
		})
	}
}
