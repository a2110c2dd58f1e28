package fabric_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/bivane/fabric/internal/document/duty"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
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

// restartLastOwner returns when the owner of the closed document has recovered.
func (c *cluster) restartLastOwner() *world.Node {
	c.RunFor(time.Minute)
	owner := c.findLastOwner()
	owner.Do(func() { owner.Environment().Disk.AfterSync(func() {}) }) // The close itself needs no sync.
	c.RunFor(time.Second)
	owner.Crash()
	owner.Start()
	c.RunFor(5 * time.Second)
	return owner
}

func TestFirstEditAfterARestartSharesTheFirstCommit(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "a")
	c.restartLastOwner()
	c.evictNewReplicas()
	var entryCounts []int
	c.OnSend = func(_, _ *world.Node, frame *wire.Frame) bool {
		for _, message := range frame.Messages {
			if message.Key == location.DocumentKey(documentID) && raftpb.MessageType(message.GetRaft().GetType()) == raftpb.MsgApp {
				entryCounts = append(entryCounts, len(message.GetRaft().Entries))
			}
		}
		return true
	}
	c.appendEdits(0, 2, "b")
	c.RunFor(2 * time.Second)
	require.Equal(t, []int{2, 2}, entryCounts)
	require.Zero(t, c.countLoadedReplicas())
	for _, node := range c.listHolders() {
		state := getFabric(node).Engine().Catalog().FindState(location.DocumentKey(documentID))
		require.False(t, state.HasTail, "node %s", node)
		require.Equal(t, state.Term, state.Record.Epoch, "node %s", node)
	}
	c.requireEdits([]string{"a", "b"})
}

func TestRetryAfterARestartGetsItsOriginalAck(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "a")
	owner := c.restartLastOwner()
	acks := c.appendEdits(0, 1, "a")
	require.GreaterOrEqual(t, len(acks[0].StoredAt), 2)
	require.Zero(t, getFabric(owner).Statistics().Routing.Redirects)
	c.requireEdits([]string{"a"})
}

func TestFirstEditOfALeaderThatNeverCommitsIsAppliedOnce(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "a")
	owner, isCutOff := c.restartLastOwner(), false
	holders := c.listHolders()
	c.OnSend = func(from, to *world.Node, frame *wire.Frame) bool {
		isCutOff = isCutOff || slices.ContainsFunc(frame.Messages, func(message *wire.Message) bool {
			return message.Key == location.DocumentKey(documentID) && len(message.GetRaft().GetEntries()) == 2
		})
		return !isCutOff || from != owner || !slices.Contains(holders, to)
	}
	var response *wire.Response
	owner.Do(func() {
		getFabric(owner).Service().Submit(documentID, newAppendRequest(newAppend(2, "b")), func(answer *wire.Response) { response = answer })
	})
	c.RunFor(10 * time.Second)
	require.True(t, isCutOff)
	require.True(t, response.Error.IsRetryable())
	c.appendEdits(1, 2, "b")
	c.OnSend = nil
	c.RunFor(10 * time.Second)
	c.requireEdits([]string{"a", "b"})
}
