package fabric_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/document/duty"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/node/fabric"
)

func (c *cluster) evictNewReplicas() {
	for _, node := range c.Nodes() {
		getFabric(node).Engine().SetEvictionCount(1)
	}
}

func (c *cluster) countLoadedReplicas() (count int) {
	for _, node := range c.listHolders() {
		if getFabric(node).Engine().Find(location.DocumentKey(documentID)) != nil {
			count++
		}
	}
	return count
}

func TestNodeWithManyLoadedReplicasClosesADocumentAfterOneEditButKeepsItAfterTwo(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "a")
	c.RunFor(time.Minute)
	c.evictNewReplicas()
	c.appendEdits(0, 2, "b")
	c.RunFor(2 * time.Second)
	require.Zero(t, c.countLoadedReplicas())
	for _, node := range c.listHolders() {
		require.False(t, getFabric(node).Engine().Catalog().HasTail(location.DocumentKey(documentID)), "node %s", node)
	}
	c.appendEdits(0, 3, "c")
	c.appendEdits(0, 4, "d")
	c.RunFor(10 * time.Second)
	require.Equal(t, 3, c.countLoadedReplicas())
	c.requireEdits([]string{"a", "b", "c", "d"})
}

func TestEvictedFollowersKeepTheEditOfACrashedOwner(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "a")
	c.RunFor(time.Minute)
	c.evictNewReplicas()
	c.appendEdits(0, 2, "b")
	require.Equal(t, 1, c.countLoadedReplicas())
	c.findLastOwner().Crash()
	c.appendEdits(1, 3, "c")
	require.Len(t, c.submitRead(1, 0).Page.Edits, 3)
}

func TestDocumentWhoseDutyNeedsAnOwnerDoesNotCloseEarly(t *testing.T) {
	t.Parallel()
	log := &dutyLog{policy: duty.Policy{Interval: time.Hour}}
	c := startSites(&cluster{t: t, prepareFabric: func(started *fabric.Fabric, env *host.Environment) {
		started.Duties().SetWorker(wire.Duty_DUTY_FEED, recordingWorker{log, env})
		started.Engine().SetEvictionCount(1)
	}}, 2*sitesPerArea, farRTT)
	c.appendEdits(0, 1, "a")
	c.RunFor(2 * time.Second)
	require.True(t, getFabric(c.findLastOwner()).Engine().Find(location.DocumentKey(documentID)).IsOwner())
	require.Empty(t, log.seqs)
}
