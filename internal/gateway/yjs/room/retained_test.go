package room_test

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway"
	"github.com/bivane/fabric/internal/gateway/capacity/capacitytest"
	"github.com/bivane/fabric/internal/gateway/yjs/room"
	"github.com/bivane/fabric/internal/harness/knownbug"
	"github.com/bivane/fabric/internal/host/admission"
)

var shortRetryLimits = room.Limits{RetryTimeout: time.Second}

// retainChange sends a change that follows offlineEdit, and returns when its retries have ended.
func (f *fixture) retainChange(change []byte) {
	f.sendAndLeave(yjs.StateVector{1: 4}, change)
	f.waitForRelease()
}

func TestStopSavesARetainedChange(t *testing.T) {
	directory := &spillDirectory{path: t.TempDir()}
	f := startFixture(t, gateway.Config{YjsLimits: shortRetryLimits, CreateSpillFile: directory.createFile})
	f.postEdits(storedEdit)
	f.retainChange(laterChanges["replacement"])
	saved := f.stopGateway()
	require.Len(t, saved, 1)
	f = f.startGateway(gateway.Config{YjsLimits: shortRetryLimits})
	f.GetYjsHandler().ResumeUpdates(f.saveRecords(saved), func() {}, func() {})
	f.appendWithoutGateway(offlineEdit)
	f.waitForSeq(3)
	f.requireStored(storedEdit, offlineEdit, laterChanges["replacement"])
	require.Empty(t, f.stopGateway())
}

func TestSavedChangeWaitsForItsDependencyAfterTheReplayUntilItExpires(t *testing.T) {
	f := startFixture(t, gateway.Config{YjsLimits: room.Limits{RetryTimeout: settleDelay}})
	f.postEdits(storedEdit)
	createRecord := func(age time.Duration, change []byte) room.Record {
		return &room.UnstoredUpdates{DocumentID: documentID, ClosedAt: time.Now().Add(-age), Claimed: yjs.StateVector{1: 4}, Held: [][]byte{change}}
	}
	h := f.GetYjsHandler()
	h.ResumeUpdates(f.saveRecords([]room.Record{
		createRecord(25*time.Hour, keystrokeEdit), createRecord(23*time.Hour, laterChanges["replacement"]),
	}), func() {}, func() {})
	f.waitUntil("a record expires", func() bool { return len(h.ListUnstoredUpdates(t.Context())) < 2 })
	require.Len(t, h.ListUnstoredUpdates(t.Context()), 1)
	f.appendWithoutGateway(offlineEdit)
	f.waitForSeq(3)
	f.requireStored(storedEdit, offlineEdit, laterChanges["replacement"])
}

func TestRetainedChangeOfADeletedDocumentIsErased(t *testing.T) {
	directory := &spillDirectory{path: t.TempDir()}
	f := startFixture(t, gateway.Config{YjsLimits: shortRetryLimits, CreateSpillFile: directory.createFile})
	f.postEdits(storedEdit)
	f.retainChange(keystrokeEdit)
	paths, err := filepath.Glob(filepath.Join(directory.path, "*"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	readContent := func() string {
		content, err := os.ReadFile(paths[0])
		require.NoError(t, err)
		return string(content)
	}
	require.Contains(t, readContent(), "keystroke")
	f.sendRequest(http.MethodDelete, "/v1/docs/notes", nil, http.StatusNoContent)
	f.waitUntil("the file is closed", func() bool { return directory.openCount.Load() == 0 })
	require.NotContains(t, readContent(), "keystroke")
	require.Empty(t, f.stopGateway())
}

func TestRetainedChangesWithoutDiskSpaceTakeABoundedShareOfMemory(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	f.postEdits(storedEdit)
	f = f.startSmallGateway(shortRetryLimits)
	text := strings.Repeat("x", savedUpdateBytes)
	f.retainChange(encodeInsertion(2, 0, text))
	f.retainChange(encodeInsertion(3, 0, text))
	f.appendWithoutGateway(offlineEdit)
	f.waitForSeq(3)
	f.waitForRelease()
	require.Empty(t, f.stopGateway())
	var stored yjs.Document
	stored.Apply(yjs.ParseValidUpdate(f.mergeStored()))
	require.Contains(t, stored.StateVector(), uint64(3))
	var symptom error
	if stored.StateVector()[2] == 0 {
		symptom = errors.New("the older change was evicted")
	}
	knownbug.ExpectFailure(t, symptom)
}

func TestSavedChangeIsReplayedIntoADocumentThatBarelyFits(t *testing.T) {
	for name, sizeBytes := range map[string]int{"without headroom": smallBudgetBytes / 8, "beyond the budget": smallBudgetBytes / 2} {
		t.Run(name, func(t *testing.T) {
			f, loop := startFixture(t, gateway.Config{}), capacitytest.NewLoop()
			f.postEdits(storedEdit, encodeInsertion(2, 0, strings.Repeat("x", sizeBytes)))
			loop.SetMemory(smallBudgetBytes, 0)
			defer loop.SetMemory(1<<30, 0)
			loop.Reserve(admission.Read, smallBudgetBytes/2)
			f = f.startGateway(gateway.Config{Service: singleBatchService{f.service}, Gate: loop.Gate, YjsLimits: shortRetryLimits})
			saved := &room.UnstoredUpdates{DocumentID: documentID, Claimed: yjs.StateVector{1: 3}, Held: [][]byte{offlineEdit}}
			f.GetYjsHandler().ResumeUpdates(f.saveRecords([]room.Record{saved}), func() {}, func() {})
			f.waitForSeq(3)
		})
	}
}

func TestChangeOfADocumentThatExceedsTheWholeBudgetIsStoredAfterAStartWithMoreMemory(t *testing.T) {
	const editCount = 16
	f, loop := startFixture(t, gateway.Config{}), capacitytest.NewLoop()
	f.postEdits(storedEdit)
	for index := range editCount {
		f.postEdits(encodeInsertion(2+index, 0, strings.Repeat("x", smallBudgetBytes)))
	}
	loop.SetMemory(smallBudgetBytes, 0)
	loop.Reserve(admission.Read, smallBudgetBytes/2)
	small := f.startGateway(gateway.Config{Gate: loop.Gate, YjsLimits: shortRetryLimits})
	small.sendAndLeave(yjs.StateVector{1: 3}, offlineEdit)
	f.waitUntil("the retries have ended", func() bool { return small.GetYjsHandler().CountWriters() == 0 })
	saved := small.stopGateway()
	require.Len(t, saved, 1)
	f.GetYjsHandler().ResumeUpdates(f.saveRecords(saved), func() {}, func() {})
	f.waitForSeq(editCount + 2)
}
