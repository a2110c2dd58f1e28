package fabric_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/operations"
)

// journal/bugs/drain-ignores-spool.md
func TestRemovalWaitsForTheUploadOfTheSpool(t *testing.T) {
	c := newSlowlyArchivingCluster(t)
	beforeMs := c.deleteInOutage()
	holder := c.listSpoolHolders()[1]
	target := &wire.Target{Site: holder.Self.Site, Node: holder.Self.Name}
	require.NoError(t, c.setDraining(target, true))
	c.RunFor(time.Minute)
	require.Zero(t, findNodeStatus(c.collectStatus(), holder.Self.Name).Replicas)
	require.ErrorContains(t, c.removeTarget(target, operations.RemoveDrained), "changes of deleted documents")

	c.Objects.Faults.Lost = 0
	c.RunFor(30 * time.Second)
	require.NoError(t, c.removeTarget(target, operations.RemoveDrained))
	c.requireRestored(beforeMs, "a", "b")
}

// journal/bugs/drain-ignores-spool.md
func TestStartFindsTheMissingLabelOfASpooledObject(t *testing.T) {
	c := newLabelledCluster(t, cluster{labelledSiteIndexes: secondArea, archiveConfig: newArchiveConfig(longRetention)})
	inside := c.NewObjectStore(2)
	c.archiveConfig.ResidencyStores = map[string]host.ObjectStore{insideLabel: inside}
	c.restartNodes(c.getSiteNodes(7))
	c.RunFor(10 * time.Second)
	inside.Faults.Lost = 1
	c.createResident()
	c.RunFor(time.Minute)
	require.Nil(t, c.submitRequest(0, newDeleteRequest()).Error)
	c.RunFor(10 * time.Second)
	require.Empty(t, c.listHolders())
	holder := c.listSpoolHolders()[0]
	require.Empty(t, getFabric(holder).FindMissingLabel())
	c.relabelNodes([]*world.Node{holder})
	require.Equal(t, insideLabel, getFabric(holder).FindMissingLabel())
}
