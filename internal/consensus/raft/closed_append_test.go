package raft

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/bivane/fabric/internal/format/wire"
)

func TestAppendWithoutCoreEqualsTheStepOfACore(t *testing.T) {
	random, appendedCountsByTerm := rand.New(rand.NewPCG(1, 2)), map[uint64]int{}
	drawNumber := func() uint64 { return 2 + random.Uint64N(2) }
	configuration := &wire.Configuration{Members: []*wire.Member{{ReplicaId: 1}, {ReplicaId: 2}, {ReplicaId: 3}}}
	for range 5000 {
		last := Position{2, drawNumber()}
		state := &wire.ReplicaState{
			ReplicaId: 1, Term: drawNumber(), Vote: random.Uint64N(4), Commit: last.Index, CheckpointTerm: last.Term, CheckpointIndex: last.Index,
			Record: &wire.Record{Epoch: 2, OwnerId: drawNumber(), Configuration: configuration},
		}
		message := &wire.RaftMessage{
			Type: int32(raftpb.MsgApp), From: drawNumber(), Term: drawNumber(), LogTerm: drawNumber() - 1, Index: drawNumber(), Commit: drawNumber(),
		}
		for offset := range random.Uint64N(3) {
			message.Entries = append(message.Entries, &wire.Entry{Term: message.Term, Index: message.Index + 1 + offset})
		}
		response, isAppended := AppendWithoutCore(state, message)
		if !isAppended {
			continue
		}
		appendedCountsByTerm[state.Term]++
		stepped, log, outbox := state.CloneVT(), NewLog(nil, Position{}, last, nil), &Outbox{}
		core := NewCore(stepped, &log, nil, outbox)
		core.Step(message)
		// The leader's ID is not stored, so an evicted follower forgets it too.
		hasNewLeader := state.Term != state.Record.Epoch
		require.Equal(t, &Outbox{Entries: message.Entries, PreviousLastIndex: last.Index, Responses: []Response{response}, HasNewLeader: hasNewLeader}, outbox)
		require.Equal(t, state.String(), stepped.String())
	}
	require.Len(t, appendedCountsByTerm, 2, "the draws cover the epoch and a later term")
}

func TestVoteWithoutCoreEqualsTheStepOfACore(t *testing.T) {
	random, grantedCount := rand.New(rand.NewPCG(1, 2)), 0
	drawNumber := func() uint64 { return 2 + random.Uint64N(2) }
	configuration := &wire.Configuration{Members: []*wire.Member{{ReplicaId: 1}, {ReplicaId: 2}, {ReplicaId: 3}}}
	for range 5000 {
		last := Position{2, drawNumber()}
		state := &wire.ReplicaState{
			ReplicaId: 1, Term: drawNumber(), Vote: random.Uint64N(4), Commit: last.Index, CheckpointTerm: last.Term, CheckpointIndex: last.Index,
			Record: &wire.Record{Epoch: 2, OwnerId: drawNumber(), Configuration: configuration},
		}
		request := &wire.RaftMessage{
			Type: int32([]raftpb.MessageType{raftpb.MsgVote, raftpb.MsgPreVote}[random.IntN(2)]),
			From: drawNumber(), Term: 2 + random.Uint64N(3), LogTerm: 1 + random.Uint64N(3), Index: drawNumber(),
		}
		stepped, log, outbox := state.CloneVT(), NewLog(nil, Position{}, last, nil), &Outbox{}
		if response, isGranted := VoteWithoutCore(state, request); isGranted {
			grantedCount++
			core := NewCore(stepped, &log, nil, outbox)
			core.Step(request)
			require.Equal(t, &Outbox{MustSaveState: true, Responses: []Response{response}}, outbox)
		}
		require.Equal(t, stepped.String(), state.String())
	}
	require.Positive(t, grantedCount)
}
