package fabric_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

// journal/bugs/refused-patch-creates-labelled-document.md
func TestReadCreatesNoLabelledDocumentBeforeTheFinalization(t *testing.T) {
	c := newLabelledCluster(t, cluster{labelledSiteIndexes: secondArea, startsUnfinalized: true})
	// One node of the site routes the document, and the other does not.
	for _, node := range c.getSiteNodes(4) {
		request := &wire.Request{Residency: insideResidency, Operation: &wire.Request_Read{Read: &wire.Read{Create: true}}}
		require.Equal(t, wire.ErrorCode_ERROR_CODE_UPGRADE_PENDING, c.Submit(node, documentID, request).Error.GetCode())
	}
	require.Empty(t, c.listHolders())
}

// journal/bugs/label-check-omits-inactive-replicas.md
func TestNodeDiscardsARetainedCopyWhoseLabelItHasLost(t *testing.T) {
	c := newLabelledCluster(t, cluster{labelledSiteIndexes: secondArea})
	c.createResident()
	c.RunFor(time.Second)
	former := c.listHolders()[1]
	site := c.getSiteNodes(c.GetSiteIndex(former))
	for _, node := range site {
		node.Crash()
	}
	c.RunFor(3 * time.Minute)
	hasCopy := func() (isFound bool) {
		getFabric(former).Engine().ScanCopies("", func(string, *wire.RetainedCopy) bool {
			isFound = true
			return false
		})
		return isFound
	}
	former.Start()
	require.True(t, c.RunUntil(time.Minute, hasCopy))
	c.RunFor(time.Second)
	c.relabelNodes([]*world.Node{former})
	require.Empty(t, getFabric(former).Engine().Catalog().GetMissingLabel())
	require.True(t, hasCopy())
	c.RunFor(time.Minute)
	require.False(t, hasCopy())
}
