package replication

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/bivane/fabric/internal/consensus/raft"
	"github.com/bivane/fabric/internal/format/wire"
)

func TestCallbackOfACommandFollowsTheWholeCommitAndMayStartAStep(t *testing.T) {
	f := newOwnerFixture(t)
	f.Propose([]byte("first"))
	lastIndex := f.Propose([]byte("second"))
	f.syncDisk()
	f.host.onApplied = func() {
		require.Equal(t, lastIndex, f.log.Applied().Index)
		f.ProposeConfiguration(func(*wire.Configuration) {}, nil)
		f.HandOver(2)
	}
	f.receiveAcknowledgement(2, lastIndex)
	require.Equal(t, lastIndex+1, f.log.Last().Index)
	require.False(t, f.IsLeader())
}

// retryReadOnRedirect starts a read whose failure looks for an owner at once.
func (f fixture) retryReadOnRedirect() {
	f.ReplyWhenConfirmed(func(*wire.Response) { f.AwaitOwner(func() {}) }, nil)
	f.endTurn()
}

func TestRequestOfADeposedOwnerChecksTheNewLeaderWithoutACampaign(t *testing.T) {
	f := newOwnerFixture(t)
	f.retryReadOnRedirect()
	f.receiveMessage(raftpb.MsgHeartbeat, &wire.RaftMessage{From: 3, Term: f.Term() + 1})
	require.Equal(t, electionActive, f.election.phase)
	require.Equal(t, raft.RoleFollower, f.core.Role())
	require.EqualValues(t, 3, f.core.LeaderID())
}

func TestReplicaDoesNotCampaignWhileItIsUnloaded(t *testing.T) {
	f := newOwnerFixture(t)
	term := f.Term()
	f.retryReadOnRedirect()
	f.unloadFromMemory()
	require.Equal(t, electionActive, f.election.phase)
	require.Equal(t, term, f.Term())
	require.Empty(t, f.endTurn())
}

// The sync of the replica's own vote outlasts its idle timeout, and an append loads the group again.
func TestOwnResponseDoesNotStepAnUnloadedReplica(t *testing.T) {
	unloaded := newOwnerFixture(t)
	unloaded.election.campaignWithoutPreVote()
	unloaded.endTurn()
	unloaded.closeIdle()

	f := fixture{unloaded.engine.Load(unloaded.key), unloaded.host}
	last, term := f.log.Last(), f.Term()+1
	f.receiveMessage(raftpb.MsgApp, &wire.RaftMessage{
		From: 2, Term: term, LogTerm: last.Term, Index: last.Index, Commit: last.Index + 1,
		Entries: []*wire.Entry{{Term: term, Index: last.Index + 1}},
	})
	sent := f.syncDisk()
	require.Len(t, sent, 1)
	require.EqualValues(t, raftpb.MsgAppResp, sent[0].Type)
	require.Equal(t, last.Index+1, sent[0].Index)
}
