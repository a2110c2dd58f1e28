package replication

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/bivane/fabric/internal/format/wire"
)

// The members that a deposed leader knows of may all be gone, so only the candidate can tell it.
func TestLeaderGrantsOnlyAPreVoteThatProvesALaterLeader(t *testing.T) {
	for logTermOffset, expectedCount := range []int{0, 1} {
		f := newOwnerFixture(t)
		logTerm := f.Term() + uint64(logTermOffset)
		f.receiveMessage(raftpb.MsgPreVote, &wire.RaftMessage{From: 3, Term: logTerm + 1, LogTerm: logTerm, Index: f.log.Last().Index})
		grantCount := 0
		for _, sent := range f.syncDisk() {
			if raftpb.MessageType(sent.Type) == raftpb.MsgPreVoteResp && !sent.Reject {
				grantCount++
			}
		}
		require.Equal(t, expectedCount, grantCount)
	}
}

func TestStateTransferKeepsTheVoteOfItsTerm(t *testing.T) {
	f := newFixture(t)
	f.receiveMessage(raftpb.MsgVote, &wire.RaftMessage{From: 2, Term: 3, LogTerm: 1, Index: 1})
	f.syncDisk()
	require.NoError(t, f.engine.NewImport(f.key).Install(f.endpoints.findByID(2).peer, &wire.TransferHeader{
		Record: f.Record(), SenderId: 2, ReplicaId: f.ID(), Term: 3, AppliedTerm: 3, AppliedIndex: 9, TruncatedTerm: 3, TruncatedIndex: 9,
	}))
	installed := f.engine.catalog.FindState(f.key)
	require.Equal(t, uint64(9), installed.Commit)
	require.Equal(t, uint64(2), installed.Vote)
}
