package fabric_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/serving/service"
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

// requireHistoryRefused checks every kind of request that can name historyID.
func (c *cluster) requireHistoryRefused(historyID uint64) {
	for _, request := range []*wire.Request{
		{Operation: &wire.Request_Append{Append: newAppend(1, "a", "refused")}},
		{Operation: &wire.Request_Read{Read: &wire.Read{KnownSeq: 1}}},
		{Operation: &wire.Request_Snapshot{Snapshot: &wire.Snapshot{Seq: 1, Data: []byte("refused")}}},
	} {
		request.HistoryId = historyID
		require.Equal(c.t, wire.ErrorCode_ERROR_CODE_HISTORY_CHANGED, c.submitRequest(7, request).Error.GetCode())
	}
	resumed := &recorder{node: c.getSiteNodes(7)[0]}
	options := service.OpenOptions{DocumentID: documentID, ClientID: "writer", Editor: true, HistoryID: historyID}
	resumed.node.Do(func() { resumed.Session = getFabric(resumed.node).Service().Open(options, resumed) })
	require.Equal(c.t, wire.ErrorCode_ERROR_CODE_HISTORY_CHANGED, c.appendInSession(resumed, newAppend(1, "a", "refused")).Error.GetCode())
	require.True(c.t, c.RunUntil(time.Minute, func() bool { return resumed.failure != nil }))
	require.Equal(c.t, wire.ErrorCode_ERROR_CODE_HISTORY_CHANGED, resumed.failure.Code)
	require.False(c.t, resumed.isOpened)
}

func TestRequestForAnotherHistoryIsRefused(t *testing.T) {
	c := newCluster(t)
	c.requireHistoryRefused(7)
	require.Empty(t, c.listHolders(), "no request has created the document")

	historyID := c.appendEdits(0, 1, "a")[0].HistoryId
	c.moveDocument(5)
	c.requireHistoryRefused(historyID + 1)
	page := c.submitRequest(7, &wire.Request{HistoryId: historyID, Operation: &wire.Request_Read{Read: &wire.Read{}}}).Page
	require.Equal(t, historyID, page.HistoryId)
	require.Equal(t, []string{"a"}, listContents(page))
}

func TestRequiredHistoryReplacesTheHistoryAtTheOpen(t *testing.T) {
	c := newCluster(t)
	historyID := c.appendEdits(0, 1, "a")[0].HistoryId
	writer := &recorder{node: c.getSiteNodes(7)[0]}
	writer.node.Do(func() {
		writer.Session = getFabric(writer.node).Service().Open(service.OpenOptions{DocumentID: documentID, ClientID: "writer", Editor: true}, writer)
		writer.RequireHistory(historyID + 1)
	})
	require.True(t, c.RunUntil(time.Minute, func() bool { return writer.isOpened }))
	require.Equal(t, wire.ErrorCode_ERROR_CODE_HISTORY_CHANGED, c.appendInSession(writer, newAppend(2, "refused")).Error.GetCode())
}

func (c *cluster) reviveDocument(lost []*world.Node) {
	key := location.DocumentKey(documentID)
	c.declareNodesLost(lost)
	c.inspectGroup(location.HomeShardKey(key), true)
	require.Equal(c.t, wire.Condition_CONDITION_REVIVED, c.inspectGroup(key, true).Condition)
}

func TestRevivalEndsLiveSessionsAndFeedsFollowItsLowerSeqs(t *testing.T) {
	c := newCluster(t)
	historyID := c.appendEdits(0, 1, "a")[0].HistoryId
	live := c.openSession(6, service.OpenOptions{})
	c.RunFor(time.Second)
	lost, survivor := c.listHolders()[:2], c.listHolders()[2]
	survivor.Crash()
	c.appendEdits(0, 2, "lost", "lost")
	require.True(t, c.RunUntil(time.Minute, func() bool { return len(live.contents) == 3 }))
	for _, node := range lost {
		node.Crash()
	}
	survivor.Start()
	// This session keeps the gateway's feed, which has seen seq 3, open across the revival.
	waiting := &recorder{node: live.node}
	live.node.Do(func() { getFabric(live.node).Service().Open(service.OpenOptions{DocumentID: documentID}, waiting) })
	c.reviveDocument(lost)

	require.True(t, c.RunUntil(time.Minute, func() bool { return waiting.isOpened }))
	require.Equal(t, wire.ErrorCode_ERROR_CODE_HISTORY_CHANGED, live.failure.GetCode())
	c.requireHistoryRefused(historyID)
	c.appendEdits(7, 2, "b")
	require.True(t, c.RunUntil(time.Minute, func() bool { return len(waiting.contents) == 2 }))
	require.Equal(t, []string{"a", "b"}, waiting.contents)
}

func (c *cluster) createEmptyDocument() (historyID uint64) {
	c.t.Helper()
	require.Nil(c.t, c.submitRequest(0, &wire.Request{Operation: &wire.Request_Create{Create: &wire.Create{}}}).Error)
	return c.submitRead(0, 0).Page.HistoryId
}

func TestRestoreIntoAnEmptyDocumentEndsItsHistory(t *testing.T) {
	for name, part := range map[string]*wire.DocumentPart{
		"snapshot": {Snapshot: &wire.Snapshot{Seq: 1, Data: []byte("a")}},
		"edit":     newRestoreRequest(1, "a").GetRestore().Part,
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			historyID := c.createEmptyDocument()
			viewers := []*recorder{c.openSession(0, service.OpenOptions{}), c.openSession(6, service.OpenOptions{})}
			c.RunFor(time.Second)
			request := newRestoreRequest(1, "")
			request.GetRestore().Part = part
			require.Nil(t, c.submitRequest(2, request).Error)
			c.RunFor(2 * time.Second)
			for _, viewer := range viewers {
				require.Equal(t, wire.ErrorCode_ERROR_CODE_HISTORY_CHANGED, viewer.failure.GetCode())
				require.Empty(t, viewer.contents)
			}

			pending := &wire.Request{HistoryId: historyID, Operation: &wire.Request_Append{Append: newAppend(1, "pending")}}
			require.Equal(t, wire.ErrorCode_ERROR_CODE_HISTORY_CHANGED, c.submitRequest(6, pending).Error.GetCode())
			restoredID := c.submitRead(6, 0).Page.HistoryId
			require.Nil(t, c.submitRequest(2, request).Error)
			c.moveDocument(4)
			c.listHolders()[0].Crash()
			page := c.submitRead(1, 0).Page
			require.EqualValues(t, 1, page.Seq)
			require.Equal(t, restoredID, page.HistoryId, "only the first run of the restore starts a history")
		})
	}
}

func TestRefusedRestoreKeepsTheHistoryOfAnEmptyDocument(t *testing.T) {
	c := newCluster(t)
	historyID := c.createEmptyDocument()
	request := newRestoreRequest(1, "a")
	request.GetRestore().Part.Edits[0].Seq = 2
	require.Equal(t, wire.ErrorCode_ERROR_CODE_INVALID_REQUEST, c.submitRequest(0, request).Error.GetCode())
	require.Equal(t, historyID, c.appendEdits(0, 1, "b")[0].HistoryId)
}

func TestEitherARestoreOrAConcurrentFirstEditFillsAnEmptyDocument(t *testing.T) {
	for delay := -2 * nearRTT; delay <= 4*nearRTT; delay += nearRTT / 2 {
		t.Run(delay.String(), func(t *testing.T) {
			c := newCluster(t)
			historyID := c.createEmptyDocument()
			c.RunFor(2 * time.Second)
			edit := &wire.Request{HistoryId: historyID, Operation: &wire.Request_Append{Append: newAppend(1, "edit")}}
			requests, node := []*wire.Request{newRestoreRequest(1, "restored"), edit}, c.getSiteNodes(0)[0]
			if delay < 0 {
				requests[0], requests[1] = requests[1], requests[0]
			}
			var accepted []*wire.Request
			for _, request := range requests {
				node.Do(func() {
					getFabric(node).Service().Submit(documentID, request, func(response *wire.Response) {
						if response.Error == nil {
							accepted = append(accepted, request)
						}
					})
				})
				c.RunFor(delay.Abs())
			}
			c.RunFor(10 * time.Second)
			require.Len(t, accepted, 1)
			page := c.submitRead(3, 0).Page
			require.Equal(t, accepted[0] == edit, page.HistoryId == historyID)
			require.Equal(t, accepted[0] == edit, listContents(page)[0] == "edit")
		})
	}
}

// journal/bugs/restore-verifies-other-content.md
func TestPartIsRepeatedOnlyForAnotherRun(t *testing.T) {
	c := newCluster(t)
	isRepeated := func(runID uint64) bool {
		request := newRestoreRequest(1, "a")
		request.GetRestore().RunId = runID
		response := c.submitRequest(6, request)
		require.Nil(t, response.Error)
		return response.IsPartRepeated
	}
	requireRepetitions := func() {
		t.Helper()
		require.Equal(t, []bool{false, false, true, true, true}, []bool{isRepeated(7), isRepeated(7), isRepeated(8), isRepeated(8), isRepeated(0)})
	}
	requireRepetitions()
	c.appendEdits(0, 2, "b")
	c.moveDocument(2)
	requireRepetitions()
	c.listHolders()[0].Crash()
	requireRepetitions()
}

func newLargeRestoreCall(entrySite string) *wire.MaintenanceCall {
	request := newRestoreRequest(1, strings.Repeat("x", 1<<20))
	return &wire.MaintenanceCall{Key: location.DocumentKey(documentID), EntrySite: entrySite, Operation: &wire.MaintenanceCall_Request{Request: request}}
}

func TestLargePartDoesNotReturnToTheOwnerWhoseMemoryItHolds(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(7, 1, "a")
	owner := c.FindNode(location.Owner(c.locateRecord(7)).Address)
	var result *wire.MaintenanceResult
	owner.Do(func() {
		// The call's reservation leaves its class no room for a second copy.
		controller := owner.Environment().Admission
		controller.SetMemory(1<<30, 0)
		controller.Reserve(admission.Background, controller.GetFreeBytes(admission.Background)-512<<10)
		getFabric(owner).Maintenance().Execute(newLargeRestoreCall(getSiteName(0)), func(actual *wire.MaintenanceResult) { result = actual })
	})
	require.True(t, c.RunUntil(time.Minute, func() bool { return result != nil }))
	require.Contains(t, result.Response.Error.GetMessage(), "other content")
}

func TestDocumentWithALargePartIsRestoredAtItsEntrySite(t *testing.T) {
	c := newCluster(t)
	require.Nil(t, c.executeCall(newLargeRestoreCall(getSiteName(1))).Response.Error)
	require.Equal(t, getSiteName(1), c.submitRead(5, 0).Page.Owner)
}

// journal/bugs/restore-fails-at-stopped-site.md
func TestDocumentIsRestoredElsewhereIfItsEntrySiteHasStopped(t *testing.T) {
	for _, sizeBytes := range []int{1, 1 << 20} {
		for _, outageDuration := range []time.Duration{0, 10 * time.Second} {
			t.Run(fmt.Sprint(sizeBytes, outageDuration), func(t *testing.T) { checkRestoreAtStoppedSite(t, sizeBytes, outageDuration) })
		}
	}
}

func checkRestoreAtStoppedSite(t *testing.T, sizeBytes int, outageDuration time.Duration) {
	c := newCluster(t)
	for _, node := range c.getSiteNodes(1) {
		node.Crash()
	}
	c.RunFor(outageDuration)
	call := newLargeRestoreCall(getSiteName(1))
	call.Operation = &wire.MaintenanceCall_Request{Request: newRestoreRequest(1, strings.Repeat("x", sizeBytes))}
	// The command repeats a call for 15 s.
	deadline := c.Now() + 15*time.Second
	failure := c.executeCall(call).Response.Error
	for failure.IsRetryable() && c.Now() < deadline {
		c.RunFor(250 * time.Millisecond)
		failure = c.executeCall(call).Response.Error
	}
	require.Nil(t, failure)
	require.EqualValues(t, 1, c.submitRead(5, 0).Page.Seq)
}
