package replication

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/bivane/fabric/internal/consensus/catalog"
	"github.com/bivane/fabric/internal/format/wire"
)

// newEvictedFixture returns a follower of replica 2 that was evicted before the sync of its first edit.
func newEvictedFixture(t *testing.T) fixture {
	f := newFixture(t)
	f.closeIdle()
	f.engine.SetEvictionCount(1)
	f.receiveMessage(raftpb.MsgApp, &wire.RaftMessage{
		From: 2, Term: 2, LogTerm: 1, Index: 1, Commit: 2, Entries: []*wire.Entry{{Term: 2, Index: 2}, {Term: 2, Index: 3, Data: []byte("edit")}},
	})
	require.Empty(t, f.endTurn())
	require.Nil(t, f.engine.Find(f.key))
	require.EqualValues(t, 3, f.syncDisk()[0].Index)
	return f
}

func TestClosedFollowerAcknowledgesTheFirstEditOfAResumedTermAfterItsSync(t *testing.T) {
	f := newEvictedFixture(t)
	f.receiveCloseNotice(2)
	edit := &wire.RaftMessage{From: 2, Term: 2, LogTerm: 2, Index: 3, Commit: 3, Entries: []*wire.Entry{{Term: 2, Index: 4, Data: []byte("edit")}}}
	f.receiveMessage(raftpb.MsgApp, edit)
	require.Nil(t, f.engine.Find(f.key))
	require.Empty(t, f.endTurn())
	require.EqualValues(t, 4, f.syncDisk()[0].Index)
	state := f.engine.catalog.FindState(f.key)
	f.engine.tails.forgetTail(state)
	require.Len(t, f.engine.Load(f.key).log.Unapplied(), 1, "the store has the tail")
}

func TestEvictedFollowerAppliesItsTailAtTheCloseNotice(t *testing.T) {
	f := newEvictedFixture(t)
	f.receiveCloseNotice(2)
	state := f.engine.catalog.FindState(f.key)
	require.False(t, state.HasTail)
	require.EqualValues(t, 3, state.CheckpointIndex)
	require.EqualValues(t, 2, state.Record.OwnerId)
	require.Zero(t, f.engine.tails.sizeBytes)
}

func TestFollowerOfASecondEditStaysLoaded(t *testing.T) {
	f := newEvictedFixture(t)
	f.receiveMessage(raftpb.MsgApp, &wire.RaftMessage{
		From: 2, Term: 2, LogTerm: 2, Index: 3, Commit: 2, Entries: []*wire.Entry{{Term: 2, Index: 4, Data: []byte("edit")}},
	})
	require.EqualValues(t, 4, f.syncDisk()[0].Index)
	require.Len(t, f.engine.Find(f.key).log.Unapplied(), 2)
}

// newClosedVoterFixture returns a closed follower that has granted its last owner, replica 2, the vote in term 3.
func newClosedVoterFixture(t *testing.T) fixture {
	f := newEvictedFixture(t)
	f.receiveCloseNotice(2)
	f.receiveMessage(raftpb.MsgVote, &wire.RaftMessage{From: 2, Term: 3, LogTerm: 2, Index: 3})
	require.Nil(t, f.engine.Find(f.key))
	require.Empty(t, f.endTurn())
	vote := f.syncDisk()[0]
	require.EqualValues(t, raftpb.MsgVoteResp, vote.Type)
	require.Equal(t, []any{false, uint64(3), uint64(3)}, []any{vote.Reject, vote.Term, vote.AppliedIndex})
	return f
}

func TestClosedVoterVotesOnceInATerm(t *testing.T) {
	f := newClosedVoterFixture(t)
	stored := catalog.Open(f.engine.env, f.engine.links).FindState(f.key)
	require.Equal(t, []uint64{3, 2}, []uint64{stored.Term, stored.Vote})
	f.receiveMessage(raftpb.MsgVote, &wire.RaftMessage{From: 3, Term: 3, LogTerm: 2, Index: 3})
	require.True(t, f.syncDisk()[0].Reject)
}

func TestClosedVoterTakesTheFirstEditOfTheTermWithoutALoad(t *testing.T) {
	f := newClosedVoterFixture(t)
	entries := []*wire.Entry{{Term: 3, Index: 4}, {Term: 3, Index: 5, Data: []byte("edit")}}
	f.receiveMessage(raftpb.MsgApp, &wire.RaftMessage{From: 2, Term: 3, LogTerm: 2, Index: 3, Commit: 3, Entries: entries})
	require.Nil(t, f.engine.Find(f.key))
	require.Empty(t, f.endTurn())
	require.EqualValues(t, 5, f.syncDisk()[0].Index)
	stored := catalog.Open(f.engine.env, f.engine.links).FindState(f.key)
	require.Len(t, newTailCache(f.engine.env).takeEntries(stored), 2, "a restart finds the tail")

	// The log no longer ends at the checkpoint.
	f.receiveMessage(raftpb.MsgVote, &wire.RaftMessage{From: 2, Term: 4, LogTerm: 2, Index: 3})
	require.True(t, f.syncDisk()[0].Reject)
}

func TestClosedVoterThatTheEmptyEntryLoadsIsEvictedAfterTheFirstEdit(t *testing.T) {
	f := newClosedVoterFixture(t)
	f.receiveMessage(raftpb.MsgApp, &wire.RaftMessage{From: 2, Term: 3, LogTerm: 2, Index: 3, Commit: 3, Entries: []*wire.Entry{{Term: 3, Index: 4}}})
	f.syncDisk()
	require.NotNil(t, f.engine.Find(f.key))
	f.receiveMessage(raftpb.MsgApp, &wire.RaftMessage{
		From: 2, Term: 3, LogTerm: 3, Index: 4, Commit: 4, Entries: []*wire.Entry{{Term: 3, Index: 5, Data: []byte("edit")}},
	})
	f.syncDisk()
	require.Nil(t, f.engine.Find(f.key))
}

func TestClosedVoterReportsItsFirstEditAfterThePurgeOfItsTail(t *testing.T) {
	f := newClosedVoterFixture(t)
	getLastIndex := func() uint64 {
		last, _ := f.engine.InspectLog(f.key, f.engine.catalog.FindState(f.key))
		return last.Index
	}
	// A restart between the vote and the edit also leaves the empty tail to be read from the store.
	f.engine.tails = newTailCache(f.engine.env)
	require.EqualValues(t, 3, getLastIndex())
	entries := []*wire.Entry{{Term: 3, Index: 4}, {Term: 3, Index: 5, Data: []byte("edit")}}
	f.receiveMessage(raftpb.MsgApp, &wire.RaftMessage{From: 2, Term: 3, LogTerm: 2, Index: 3, Commit: 3, Entries: entries})
	require.EqualValues(t, 5, f.syncDisk()[0].Index)
	f.engine.tails.addedAt -= tailCacheLifetime
	f.engine.tails.purgeIfUnused()
	require.EqualValues(t, 5, getLastIndex(), "a survey must get the acknowledged entries (I8)")
}

func TestLateAppendDoesNotShortenTheTailOfAClosedVoter(t *testing.T) {
	f := newClosedVoterFixture(t)
	entries := []*wire.Entry{{Term: 3, Index: 4}, {Term: 3, Index: 5, Data: []byte("first")}, {Term: 3, Index: 6, Data: []byte("second")}}
	for _, entryCount := range []int{3, 2} {
		f.receiveMessage(raftpb.MsgApp, &wire.RaftMessage{From: 2, Term: 3, LogTerm: 2, Index: 3, Commit: 3, Entries: entries[:entryCount]})
		require.EqualValues(t, 3+entryCount, f.syncDisk()[0].Index)
	}
	require.Len(t, f.engine.Load(f.key).log.Unapplied(), 3)
}
