package fabric_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/knownbug"
	"github.com/bivane/fabric/internal/operations"
)

// journal/bugs/status-omits-half-restored-documents.md
func TestStatusShowsAHalfRestoredDocument(t *testing.T) {
	c := newCluster(t)
	part := &wire.DocumentPart{Edits: []*wire.Edit{{Seq: 1, ClientId: "writer", ClientSeq: 1, Data: []byte("a")}}}
	restore := &wire.Restore{RestoreId: 1, PartCount: 2, Part: part}
	require.Nil(t, c.submitRequest(0, &wire.Request{Operation: &wire.Request_Restore{Restore: restore}}).Error)
	c.RunFor(time.Minute)
	require.Contains(t, c.submitRead(0, 0).Error.GetMessage(), "being restored")
	var symptom error
	if status := c.collectStatus(); status.UnavailableSplits == 0 && len(status.Problems) == 0 {
		symptom = errors.New("status has no unavailable split and no problem")
	}
	knownbug.ExpectFailure(t, symptom)
}

// journal/bugs/drain-waits-for-full-site.md
func TestDrainEndsOrStatusExplainsItWhileAnotherSiteIsFull(t *testing.T) {
	c := newCluster(t)
	target, domainsWithSpace := &wire.Target{Site: c.Nodes()[0].Self.Site}, map[string]bool{}
	for _, node := range c.Nodes() {
		if len(domainsWithSpace) < 5 {
			domainsWithSpace[node.Self.FailureDomain] = true
		}
		node.Do(func() { getFabric(node).SetDiskLow(!domainsWithSpace[node.Self.FailureDomain]) })
	}
	c.RunFor(5 * time.Second)
	earlierProblems := c.collectStatus().Problems
	require.NoError(t, c.setDraining(target, true))
	c.RunFor(2 * time.Minute)
	symptom := c.removeTarget(target, operations.RemoveDrained)
	if symptom != nil && len(c.collectStatus().Problems) > len(earlierProblems) {
		symptom = nil
	}
	knownbug.ExpectFailure(t, symptom)
}
