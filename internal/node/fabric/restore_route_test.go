package fabric_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host/admission"
)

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
