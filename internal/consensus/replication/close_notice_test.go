package replication

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/bivane/fabric/internal/format/wire"
)

// newFollowerFixture returns a follower of replica 2 in term 2, which has not learned of the commit of its last entry, at index 3.
func newFollowerFixture(t *testing.T) fixture {
	f := newFixture(t)
	f.receiveMessage(raftpb.MsgApp, &wire.RaftMessage{
		From: 2, Term: 2, LogTerm: 1, Index: 1, Commit: 2, Entries: []*wire.Entry{{Term: 2, Index: 2}, {Term: 2, Index: 3, Data: []byte("edit")}},
	})
	f.syncDisk()
	return f
}

func (f fixture) receiveCloseNotice(commitTerm uint64) {
	f.engine.HandleSignal(f.endpoints.findByID(2).peer, f.key, &wire.Signal{
		Kind: wire.SignalKind_SIGNAL_KIND_CLOSED, GroupId: f.groupID, From: 2, To: f.ID(), Term: commitTerm, CommitTerm: commitTerm, Commit: 3,
	})
	f.engine.env.Clock.RunTimers()
}

func TestCloseNoticeClosesAFollowerWithoutATail(t *testing.T) {
	for name, prepare := range map[string]func(*Replica){"loaded": func(*Replica) {}, "closed earlier": (*Replica).closeIdle} {
		t.Run(name, func(t *testing.T) {
			f := newFollowerFixture(t)
			prepare(f.Replica)
			f.receiveCloseNotice(2)
			require.Empty(t, f.syncDisk())
			require.Nil(t, f.engine.Find(f.key))
			state := f.engine.catalog.FindState(f.key)
			require.False(t, state.HasTail)
			require.EqualValues(t, 3, state.CheckpointIndex)
		})
	}
}

func TestCloseNoticeCommitsNoOtherEntryAtItsIndex(t *testing.T) {
	f := newFollowerFixture(t)
	f.receiveCloseNotice(3)
	require.EqualValues(t, 2, f.state.Commit)
}

func TestClosedFollowerConfirmsOnlyTheReadsOfItsTermWithoutALoad(t *testing.T) {
	f := newFollowerFixture(t)
	f.receiveCloseNotice(2)
	f.receiveMessage(raftpb.MsgHeartbeat, &wire.RaftMessage{From: 2, Term: 2, Index: 9})
	expected := &wire.RaftMessage{GroupId: f.groupID, Type: int32(raftpb.MsgHeartbeatResp), From: 1, To: 2, Term: 2, Index: 9, LogTerm: 2, RejectHint: 3}
	require.Equal(t, expected.String(), f.endTurn()[0].String())
	require.Nil(t, f.engine.Find(f.key))

	f.receiveMessage(raftpb.MsgVote, &wire.RaftMessage{From: 3, Term: 3, LogTerm: 2, Index: 3})
	f.syncDisk()
	f.engine.Find(f.key).closeIdle()
	f.receiveMessage(raftpb.MsgHeartbeat, &wire.RaftMessage{From: 2, Term: 2, Index: 10})
	answers := f.syncDisk()
	require.Len(t, answers, 1)
	require.EqualValues(t, raftpb.MsgAppResp, answers[0].Type)
	require.EqualValues(t, 3, answers[0].Term)
}

func TestSummaryNeedsNoReadOfTheStoreOnceTheClusterIsFinalized(t *testing.T) {
	for _, isFinalized := range []bool{false, true} {
		f := newFixture(t)
		if isFinalized {
			f.engine.env.ClusterVersion.Finalize()
		}
		f.state.IsSummaryAbsent, f.host.readCount = isFinalized, 0
		_, exists := f.Values().Get(SummaryName)
		require.False(t, exists)
		require.Equal(t, isFinalized, f.host.readCount == 0)
		for _, value := range [][]byte{make([]byte, maxSummaryBytes+1), []byte("first"), make([]byte, maxSummaryBytes+1), []byte("last")} {
			f.Values().Set(SummaryName, value)
			f.applier.writeCheckpoint()
			f.closeIdle()
			f.Replica = f.engine.Load(f.key)
			f.host.readCount = 0
			found, _ := f.Values().Get(SummaryName)
			require.Equal(t, value, found)
			require.Equal(t, isFinalized && len(value) <= maxSummaryBytes, f.host.readCount == 0)
		}
	}
}
