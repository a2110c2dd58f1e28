package fabric_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/serving/service"
)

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
