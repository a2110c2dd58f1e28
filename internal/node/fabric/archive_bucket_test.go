package fabric_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/archive/history"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

func newClusterWithArchivedDocument(t *testing.T) *cluster {
	c := newArchivingCluster(t, longRetention)
	c.appendEdits(0, 1, "a", "b")
	c.writeSnapshot(1, "A")
	c.RunFor(time.Minute)
	return c
}

func (c *cluster) requireRestorable(store *world.ObjectStore, expected ...string) {
	c.t.Helper()
	require.Empty(c.t, c.restoreArchive(store, history.Latest, "restored-"))
	page := c.Submit(c.Nodes()[0], "restored-"+documentID, &wire.Request{Operation: &wire.Request_Read{Read: &wire.Read{}}}).Page
	require.Equal(c.t, expected, listContents(page))
}

func TestNewBucketGetsEveryDocumentOnceAllArchiversHaveIt(t *testing.T) {
	c := newClusterWithArchivedDocument(t)
	former := c.Objects
	c.Objects = c.NewObjectStore(2)
	c.restartNodes(c.getSiteNodes(archiverSiteIndexes[0]))
	c.RunFor(time.Minute)
	// A bucket that only some archivers have would split the archive.
	c.appendEdits(0, 3, "c")
	c.RunFor(2 * time.Minute)
	require.Empty(t, c.Objects.ListKeys())
	require.Len(t, listDocumentKeys(former), 3)
	changed := getFabric(c.getSiteNodes(archiverSiteIndexes[0])[0])
	require.Equal(t, 1, changed.Archive().GetStatistics().WrongBucketCount)

	c.restartNodes(c.getSiteNodes(archiverSiteIndexes[1]))
	c.RunFor(time.Minute)
	c.requireClosedForGood()
	require.Zero(t, changed.Archive().GetStatistics().WrongBucketCount)
	c.requireRestorable(c.Objects, "A", "b", "c")
}

func TestEmptiedBucketIsRefilled(t *testing.T) {
	c := newClusterWithArchivedDocument(t)
	require.NoError(t, c.Objects.DeleteObjects(c.Objects.ListKeys()))
	c.RunFor(2 * time.Minute)
	c.requireRestorable(c.Objects, "A", "b")
}

func TestCopiedBucketIsNotRefilled(t *testing.T) {
	c := newClusterWithArchivedDocument(t)
	keys := c.Objects.ListKeys()
	objects, err := c.Objects.GetObjects(keys)
	require.NoError(t, err)
	c.Objects = c.NewObjectStore(2)
	for index, key := range keys {
		require.NoError(t, c.Objects.PutObject(key, objects[index]))
	}
	for _, siteIndex := range archiverSiteIndexes {
		c.restartNodes(c.getSiteNodes(siteIndex))
	}
	c.RunFor(2 * time.Minute)
	require.Equal(t, keys, c.Objects.ListKeys())
	require.Equal(t, []string{"a"}, c.readAtSeq(1))
}

func TestRepairOfAClosedDocumentUploadsNothing(t *testing.T) {
	c := newArchivingCluster(t, longRetention)
	c.appendEdits(0, 1, "a")
	c.RunFor(time.Minute)
	keys, owner := listDocumentKeys(c.Objects), c.findLastOwner()
	owner.Crash()
	c.RunFor(5 * time.Minute)
	require.NotEqual(t, owner, c.findLastOwner())
	require.Equal(t, keys, listDocumentKeys(c.Objects))
}
