package fabric_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

func newRestoreRequest(restoreID uint64, edit string) *wire.Request {
	part := &wire.DocumentPart{Edits: []*wire.Edit{{Seq: 1, ClientId: "writer", ClientSeq: 1, Data: []byte(edit)}}}
	return &wire.Request{Operation: &wire.Request_Restore{Restore: &wire.Restore{RestoreId: restoreID, PartCount: 1, Part: part}}}
}

func newDeleteRequest() *wire.Request {
	return &wire.Request{Operation: &wire.Request_Delete{Delete: &wire.Delete{}}}
}

func (c *cluster) locateRecord(siteIndex int) *wire.Record {
	c.t.Helper()
	response := c.submitRequest(siteIndex, wire.NewLocateRequest())
	require.Nil(c.t, response.Error)
	return response.Location.Record
}

// crashAllHolders creates the document in the first area, where it leaves forwarding pointers and
// cached routes, moves it to the second, and crashes its nodes there. Its home shard keeps a quorum.
func (c *cluster) crashAllHolders() (holders []*world.Node, record *wire.Record) {
	c.appendEdits(0, 1, "a", "b")
	c.moveDocument(4)
	c.RunFor(2 * time.Second)
	for siteIndex := range 2 * sitesPerArea {
		record = c.locateRecord(siteIndex)
	}
	holders = c.listHolders()
	for _, node := range holders {
		node.Crash()
	}
	return holders, record
}

func TestLostDocumentIsRestoredUnderItsID(t *testing.T) {
	c := newCluster(t)
	holders, lost := c.crashAllHolders()
	c.declareNodesLost(holders[:2])
	failure := c.submitRequest(0, newRestoreRequest(1, "a")).Error
	require.True(t, failure.IsRetryable() && !failure.IsDocumentLost, "one voter may still return: %v", failure)
	require.Contains(t, failure.Message, holders[2].Self.Name)

	c.declareNodesLost(holders[2:])
	require.True(t, c.submitRead(1, 0).Error.GetIsDocumentLost())
	require.True(t, c.submitAppend(1, newAppend(1, "a")).Error.GetIsDocumentLost(), "an append must not create it again")
	require.Nil(t, c.submitRequest(0, newRestoreRequest(1, "a")).Error)

	require.Greater(t, c.appendEdits(1, 2, "c")[0].Epoch, lost.Epoch)
	for siteIndex := range sitesPerArea {
		require.Equal(t, []string{"a", "c"}, c.readEdits(siteIndex, 0))
	}
	restored := c.locateRecord(3).Configuration
	require.EqualValues(t, 1, restored.Generation)
	require.NotEqual(t, location.GetHistoryID(lost.Configuration), location.GetHistoryID(restored))
}

func TestRestoredDocumentMovesToNodesWithPointersOfTheLostGeneration(t *testing.T) {
	c := newCluster(t)
	holders, _ := c.crashAllHolders()
	c.declareNodesLost(holders)
	require.Nil(t, c.submitRequest(0, newRestoreRequest(1, "a")).Error)
	for _, siteIndex := range []int{4, 3, 1} {
		response := c.submitRequest(3, &wire.Request{Operation: &wire.Request_Move{Move: &wire.Move{Site: getSiteName(siteIndex)}}})
		require.Nil(t, response.Error)
	}
	require.Equal(t, []string{"a"}, c.readEdits(2, 0))
}

func TestLostDocumentIsDeleted(t *testing.T) {
	c := newCluster(t)
	holders, _ := c.crashAllHolders()
	require.True(t, c.submitRequest(0, newDeleteRequest()).Error.IsRetryable(), "the voters may still return")
	c.declareNodesLost(holders)
	require.Nil(t, c.submitRequest(0, newDeleteRequest()).Error)
	for siteIndex := range sitesPerArea {
		require.Equal(t, wire.ErrorCode_ERROR_CODE_DELETED, c.submitRead(siteIndex, 0).Error.GetCode())
	}
	require.Equal(t, wire.ErrorCode_ERROR_CODE_DELETED, c.submitRequest(1, newRestoreRequest(1, "a")).Error.GetCode())
}

func TestOneOfConcurrentRestoresOfLostDocumentWins(t *testing.T) {
	c := newCluster(t)
	holders, _ := c.crashAllHolders()
	c.declareNodesLost(holders)
	var accepted []string
	for siteIndex := range sitesPerArea {
		node, content := c.getSiteNodes(siteIndex)[0], getSiteName(siteIndex)
		node.Do(func() {
			getFabric(node).Service().Submit(documentID, newRestoreRequest(uint64(siteIndex), content), func(response *wire.Response) {
				if response.Error == nil {
					accepted = append(accepted, content)
				}
			})
		})
	}
	c.RunFor(30 * time.Second)
	require.Len(t, accepted, 1)
	require.Equal(t, accepted, c.readEdits(2, 0))
	require.Len(t, c.listHolders(), 3)
	for _, node := range c.Nodes()[:sitesPerArea*nodesPerSite] {
		require.Empty(t, getFabric(node).Engine().Catalog().ListDormant(1))
	}
}

func TestRestoreNamesTheEmptiedNodesThatAreNotRemoved(t *testing.T) {
	c := newCluster(t)
	holders, _ := c.crashAllHolders()
	for _, node := range holders {
		node.Disk.Wipe()
		node.Start()
	}
	c.RunFor(10 * time.Second)
	require.Regexp(t, holders[0].Self.Name+".*remove all of them", c.submitRequest(0, newRestoreRequest(1, "a")).Error.GetMessage())
}

func TestOldDisksWithReplicasOfTheLostGenerationAreSuperseded(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "a", "b")
	c.RunFor(time.Second)
	formerHolders := c.listHolders()
	var images []world.Image
	for _, node := range formerHolders {
		images = append(images, node.Disk.CopyImage())
	}
	holders, _ := c.crashAllHolders()
	c.declareNodesLost(holders)
	require.Nil(t, c.submitRequest(5, newRestoreRequest(1, "restored")).Error)
	for index, node := range formerHolders {
		node.Disk.RollBack(images[index])
		node.Start()
	}
	require.Equal(t, []string{"restored"}, c.readEdits(0, 0))
	c.RunFor(10 * time.Second)
	for _, node := range formerHolders {
		require.NotContains(t, listNames(c.listHolders()), node.Self.Name)
	}
}
