package fabric_test

import (
	"bytes"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/archive"
	"github.com/bivane/fabric/internal/archive/history"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/node/fabric"
)

func (c *cluster) isArchiveDown() bool {
	return slices.ContainsFunc(c.Nodes(), func(node *world.Node) bool { return getFabric(node).Archive().GetStatistics().IsDown })
}

func TestFallbackPageDoesNotCountAsAStoredObject(t *testing.T) {
	c := newClusterWithArchivedDocument(t)
	c.Objects.Faults.FallbackPage = []byte("<html>Maintenance</html>")
	c.appendEdits(0, 3, "c")
	c.RunFor(time.Minute)
	c.Objects.Faults = world.ObjectFaults{}
	c.RunFor(2 * time.Minute)
	require.Positive(t, c.sumArchiveStatistics(func(statistics archive.Statistics) int { return int(statistics.StoreErrorCount) }))
	c.requireRestored(history.Latest, "A", "b", "c")
}

func TestUploadsResumeInAWriteOnceBucket(t *testing.T) {
	c := newClusterWithArchivedDocument(t)
	for index := range uint64(2) {
		c.Objects.Faults = world.ObjectFaults{Lost: 1}
		c.appendEdits(0, 3+index, "c")
		c.RunFor(time.Minute)
		require.True(t, c.isArchiveDown())
		c.Objects.Faults = world.ObjectFaults{IsLocked: func(string) bool { return true }}
		c.RunFor(time.Minute)
		require.False(t, c.isArchiveDown())
	}
}

func TestUnlistableBucketIsDownAndLogged(t *testing.T) {
	t.Parallel()
	log := &bytes.Buffer{}
	c := startSites(&cluster{t: t, prepareFabric: func(_ *fabric.Fabric, env *host.Environment) {
		env.Logger = slog.New(slog.NewTextHandler(log, nil))
	}}, 2*sitesPerArea, farRTT)
	c.Objects.Faults.HidesKeys = true
	c.archiveConfig = archive.Config{Interval: archiveInterval, HistoryRetention: longRetention, DeletedRetention: longRetention}
	c.restartNodes(c.getSiteNodes(archiverSiteIndexes[0]))
	c.RunFor(time.Minute)
	require.True(t, c.isArchiveDown())
	require.Contains(t, log.String(), "listing omits the object")
	require.LessOrEqual(t, len(c.Objects.ListKeys()), len(c.getSiteNodes(archiverSiteIndexes[0])), "each archiver writes at most one marker")
}

func TestLockedObjectDoesNotStopTheExpiryOfOtherDocuments(t *testing.T) {
	const retention = 2 * time.Minute
	c := newArchivingCluster(t, retention)
	// The first segment that a pass deletes is the locked one.
	var lockedKey string
	c.Objects.Faults.IsLocked = func(key string) bool {
		if lockedKey == "" && strings.HasSuffix(key, ".segment") {
			lockedKey = key
		}
		return key == lockedKey
	}
	for _, id := range []string{"first", "second"} {
		for _, request := range []*wire.Request{
			newAppendRequest(newAppend(1, "a")), newDeleteRequest(),
		} {
			require.Nil(t, c.Submit(c.Nodes()[0], id, request).Error)
			c.RunFor(archiveInterval + time.Second)
		}
	}
	hasSegment := func(id string) bool {
		return slices.ContainsFunc(c.Objects.ListKeys(), func(key string) bool { return strings.Contains(key, "/"+id+"!/") && strings.HasSuffix(key, ".segment") })
	}
	require.True(t, hasSegment("first") && hasSegment("second"))
	c.RunFor(retention + time.Minute)
	require.Contains(t, lockedKey, "/first!/")
	require.False(t, hasSegment("second"))
}

func TestEndOfTheArchiveOfALabelIsCounted(t *testing.T) {
	config := archive.Config{Interval: archiveInterval, HistoryRetention: longRetention, DeletedRetention: longRetention}
	c := newLabelledCluster(t, cluster{labelledSiteIndexes: secondArea, archiveConfig: config})
	archivers := c.getSiteNodes(7)
	for _, stores := range []map[string]host.ObjectStore{{insideLabel: c.NewObjectStore(2)}, nil} {
		c.archiveConfig.ResidencyStores = stores
		c.restartNodes(archivers)
		c.RunFor(time.Minute)
		require.Equal(t, map[string]int{"": len(archiverSiteIndexes) * nodesPerSite, insideLabel: len(stores) * len(archivers)}, getFabric(c.Nodes()[0]).Archive().GetStatistics().ResidencyArchiverCounts)
	}
}
