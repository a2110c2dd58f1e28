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
