package placement_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/node/fabric"
	"github.com/bivane/fabric/internal/placement"
)

// setMoveDelay sets the delay by which the node of site paces its moves. It delays no request.
func (c *cluster) setMoveDelay(site int, delay time.Duration) {
	c.runAt(site, func(*fabric.Fabric) { c.Nodes()[site].Environment().Admission.SetClientDelay(admission.Move, delay) })
}

func TestStartedMovesDoNotWaitForAllAdmittedOnes(t *testing.T) {
	c := startCluster(t, placement.Config{})
	ids := c.createDocuments(300)
	c.setMoveDelay(west, 10*time.Millisecond)
	c.openDocuments(east, ids)
	c.RunFor(10 * time.Second)
	require.Greater(t, c.moveCounts[east], 60, "the source starts 10 moves a second")
}

func TestEditedDocumentReturnsBeforeTheIdleOnes(t *testing.T) {
	const documentCount = 800
	c := startCluster(t, placement.Config{})
	c.allowsErrors = true
	for site := west + 1; site < west+4; site++ {
		c.extraRTTs[[2]int{west, site}] = 15 * time.Millisecond
	}
	c.RunFor(time.Minute)
	ids := c.createDocuments(documentCount)
	editor := c.openSession(west, true)
	c.Nodes()[west].Crash()
	var idleEditors []*client
	c.Nodes()[west+1].Do(func() {
		for _, id := range ids {
			idleEditors = append(idleEditors, c.newClient(id, id))
			idleEditors[len(idleEditors)-1].connectAt(west+1, true)
		}
	})
	editor.connectAt(west+1, true)
	editor.typeFor(3 * time.Second)
	require.NotEqual(t, west, c.owner)

	c.Nodes()[west].Start()
	c.RunFor(3 * time.Second)
	c.setMoveDelay(west, 5*time.Millisecond)
	c.moveCounts[west] = 0
	for _, idle := range idleEditors {
		idle.closeSession()
		idle.connectAt(west, true)
	}
	c.RunFor(5 * time.Second)
	editor.closeSession()
	editor.connectAt(west, true)
	editor.typeFor(12 * time.Second)
	require.Equal(t, getSiteName(west), location.Owner(c.locateDocument().Record).Site)
	require.Less(t, c.moveCounts[west], documentCount/2)

	c.setMoveDelay(west, 0)
	c.RunFor(30 * time.Second)
	require.Equal(t, documentCount+1, c.moveCounts[west])
}
