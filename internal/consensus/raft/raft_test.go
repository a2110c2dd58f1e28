package raft

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/bivane/fabric/internal/format/wire"
)

// Package replication compares the rules with etcd's library, so that the comparison includes the syncs.

func TestStepsOfAnEditAllocateOnlyItsEntry(t *testing.T) {
	f, command := newLeaderFixture(), []byte("command")
	acknowledgement := &wire.RaftMessage{Type: int32(raftpb.MsgAppResp), From: 2, Term: f.state.Term}
	require.Equal(t, 1.0, testing.AllocsPerRun(100, func() {
		acknowledgement.Index = f.leader.Propose(command)
		own := f.outbox.Responses[0]
		f.outbox.Reset()
		f.HandleOwnResponse(&own)
		f.outbox.Reset()
		f.Step(acknowledgement)
		f.outbox.Reset()
		f.TakeCommitted()
	}))
}

func TestBacklogSpansStoredAndUnappliedEntriesInBoundedAppends(t *testing.T) {
	f := newLeaderFixture()
	for range 3 {
		f.commitCommand(MaxMessageBytes / 2)
	}
	f.proposeCommand(MaxMessageBytes / 2)
	f.proposeCommand(2 * MaxMessageBytes)
	f.proposeCommand(1)
	require.Equal(t, [][]uint64{{3, 4}, {5, 6}, {7}, {8}}, listIndexes(f.receiveMessage(raftpb.MsgAppResp, 3, 2)))
}

func TestAppendDoesNotSkipAStoredEntryThatDoesNotFit(t *testing.T) {
	f := newLeaderFixture()
	f.commitCommand(1)
	f.commitCommand(MaxMessageBytes)
	f.proposeCommand(1)
	require.Equal(t, [][]uint64{{3}, {4}, {5}}, listIndexes(f.receiveMessage(raftpb.MsgAppResp, 3, 2)))
}

func TestDamagedEntriesAreNotSent(t *testing.T) {
	f := newLeaderFixture()
	f.commitCommand(maxFirstCommandBytes + 1)
	f.isDamaged = true
	require.Empty(t, f.receiveMessage(raftpb.MsgAppResp, 3, 2))
}

func TestFirstCommandOfATermReachesASlowFollowerWithoutTheStore(t *testing.T) {
	f := newLeaderFixture()
	f.commitCommand(1)
	f.proposeCommand(1)
	f.isDamaged = true
	require.Equal(t, [][]uint64{{3, 4}}, listIndexes(f.receiveMessage(raftpb.MsgAppResp, 3, 2)))
}

func TestThrottledMemberReceivesNothingUntilEndThrottle(t *testing.T) {
	f := newLeaderFixture()
	f.isSaturated = true
	f.leader.Propose(make([]byte, 10))
	require.Equal(t, []ThrottledAppend{{To: 2, SizeBytes: 10}}, f.outbox.Throttled)
	require.Empty(t, f.finishStep())
	f.isSaturated = false
	require.Empty(t, f.proposeCommand(1))
	f.leader.EndThrottle(f.leader.FindProgress(2))
	require.Equal(t, [][]uint64{{3, 4}}, listIndexes(f.finishStep()))
}

// The acknowledgement of the transferred state is lost here, which must not cause a second transfer.
func TestMemberBehindTheLogPassesThroughEveryPhase(t *testing.T) {
	f := newLeaderFixture()
	member := f.leader.FindProgress(3)
	f.commitCommand(1)
	transferredIndex := f.log.applied.Index
	require.True(t, f.log.TruncatePrefix(transferredIndex))
	require.Empty(t, f.receiveMessage(raftpb.MsgHeartbeatResp, 3, 0))
	require.Equal(t, PhaseAwaitingState, member.Phase())
	f.leader.SendHeartbeat(member)
	require.Empty(t, f.finishStep())

	f.leader.EndTransfer(member)
	require.Empty(t, f.finishStep())
	require.Equal(t, PhaseProbing, member.Phase())
	probes := f.receiveMessage(raftpb.MsgHeartbeatResp, 3, 0)
	require.Len(t, probes, 1)
	require.Equal(t, transferredIndex, probes[0].Index)
	f.receiveMessage(raftpb.MsgAppResp, 3, transferredIndex)
	require.Equal(t, PhasePipelining, member.Phase())
}

func TestOwnVoteOfAnEarlierRoundDoesNotCount(t *testing.T) {
	f := newFixture()
	var ownVotes []Response
	for range 2 {
		f.StartVote()
		ownVotes = append(ownVotes, f.outbox.Responses...)
		f.outbox.Reset()
	}
	f.receiveMessage(raftpb.MsgVoteResp, 2, 0)
	for round, expected := range []Role{RoleCandidate, RoleLeader} {
		f.HandleOwnResponse(&ownVotes[round])
		require.Equal(t, expected, f.Role())
	}
}

func TestViolatedInvariantPanics(t *testing.T) {
	for invariant, violate := range map[string]func(*fixture){
		"applied <= commit":                 func(f *fixture) { f.state.Commit-- },
		"commit <= last":                    func(f *fixture) { f.state.Commit++ },
		"no entry is of a future term":      func(f *fixture) { f.state.Term-- },
		"the term only rises":               func(f *fixture) { f.ForceCommit(f.state.Term) },
		"only a committed entry is applied": func(f *fixture) { f.TakeCommitted() },
		"a leader steps down":               func(f *fixture) { f.StartPreVote() },
		"votes once in each term":           func(f *fixture) { f.castVote(f.state.Vote + 1) },
		"the outbox is emptied": func(f *fixture) {
			f.leader.Propose(nil)
			f.leader.Propose(nil)
		},
		"only the current leader appends": func(f *fixture) {
			deposed := f.leader
			f.BecomeFollower()
			deposed.Propose(nil)
		},
		"one step at a time": func(f *fixture) {
			f.leader.ProposeConfiguration(f.getConfiguration().CloneVT())
			f.finishStep()
			f.leader.ProposeConfiguration(f.getConfiguration().CloneVT())
		},
	} {
		t.Run(invariant, func(t *testing.T) {
			f := newLeaderFixture()
			defer func() { require.Contains(t, recover(), invariant) }()
			violate(f)
			f.CheckInvariants()
		})
	}
}
