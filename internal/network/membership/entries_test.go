package membership_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/overlay/overlaytest"
)

func mergeEntry(node *overlaytest.Node, key string, version uint64, value string) {
	node.Do(func() {
		node.Membership.MergeEntries(&wire.ClusterEntry{Key: key, Version: version, Value: []byte(value)})
	})
}

func hasValue(key, expected string) func(*overlaytest.Node) bool {
	return func(node *overlaytest.Node) bool { return string(node.Membership.GetEntry(key).GetValue()) == expected }
}

func TestHigherVersionAndThenValueWinsOnEveryNode(t *testing.T) {
	cluster := createCluster(t, 12)
	first, second, observer := cluster.Sites[0][0], cluster.Sites[7][1], cluster.Sites[3][0]
	var observed []string
	observer.Membership.Subscribe("test/a", func(entry *wire.ClusterEntry) { observed = append(observed, string(entry.Value)) })
	partition := cluster.Isolate(second.Node)
	mergeEntry(first, "test/a", 1, "z")
	mergeEntry(second, "test/a", 2, "y")
	mergeEntry(first, "test/b", 1, "z")
	mergeEntry(second, "test/b", 1, "y")
	cluster.RunFor(time.Minute)
	partition.Heal()
	require.NoError(t, cluster.WaitUntil(5*time.Second, checkEachNode(cluster.ListLiveNodes(), hasValue("test/a", "y"))))
	require.NoError(t, cluster.WaitUntil(5*time.Second, checkEachNode(cluster.ListLiveNodes(), hasValue("test/b", "z"))))
	cluster.RunFor(time.Second)
	require.Equal(t, []string{"z", "y"}, observed)

	cluster.Isolate(observer.Node)
	observer.CutPower()
	observer.Start()
	require.Len(t, observer.Membership.ListEntries("test/"), 2)
	require.True(t, hasValue("test/a", "y")(observer))
}

func TestLazyEntriesReachEveryNodeAndPrecedeARemoval(t *testing.T) {
	cluster := createCluster(t, 12)
	first, lost := cluster.Sites[0][0], cluster.Sites[5][0]
	lost.Crash()
	hasKey := func(key string) func(*overlaytest.Node) bool {
		return func(node *overlaytest.Node) bool { return node.Links.LazyState().GetEntry(key) != nil }
	}
	first.Do(func() { first.Links.LazyState().MergeEntries(&wire.ClusterEntry{Key: "a"}) })
	require.NoError(t, cluster.WaitUntil(time.Minute, checkEachNode(cluster.ListLiveNodes(), hasKey("a"))))

	first.Do(func() {
		first.Links.LazyState().MergeEntries(&wire.ClusterEntry{Key: "b"})
		first.Membership.DeclareLost(lost.Self.Site, lost.Self.Name, nil)
	})
	for range 1000 {
		cluster.RunFor(time.Millisecond)
		for _, node := range cluster.ListLiveNodes() {
			require.True(t, !node.Membership.IsLost(lost.Self) || hasKey("b")(node))
		}
	}
	require.NoError(t, checkEachNode(cluster.ListLiveNodes(), hasKey("b"))())
}

func TestEmptyDiskGetsTheLazyEntriesSoonAfterItsStart(t *testing.T) {
	cluster := createCluster(t, 12)
	for _, node := range cluster.ListLiveNodes() {
		node.Do(func() { node.Links.LazyState().MergeEntries(&wire.ClusterEntry{Key: "a"}) })
	}
	for _, nodes := range cluster.Sites[:12] {
		wipeNodes(nodes[1])
		require.True(t, cluster.RunUntil(5*time.Second, func() bool { return nodes[1].Links.LazyState().GetEntry("a") != nil }))
	}
}
