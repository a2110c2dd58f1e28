package replication

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/bivane/fabric/internal/consensus/raft"
	"github.com/bivane/fabric/internal/format/wire"
)

// leaderHistory is the log of one term's leader. entries[n] has index n.
type leaderHistory struct {
	term, commit uint64
	entries      []*wire.Entry
}

// drawSuccessor returns a leader that has every committed entry, some of the others, and its own.
func (h leaderHistory) drawSuccessor(random *rand.Rand) leaderHistory {
	h.term++
	h.entries = slices.Clone(h.entries[:h.commit+1+random.Uint64N(uint64(len(h.entries))-h.commit)])
	for range 1 + random.IntN(4) {
		h.entries = append(h.entries, &wire.Entry{Term: h.term, Index: uint64(len(h.entries))})
		if random.IntN(5) == 0 {
			h.commit = uint64(len(h.entries)) - 1
		}
	}
	return h
}

func (h leaderHistory) drawAppend(random *rand.Rand) *wire.RaftMessage {
	suffix := h.entries[1+random.IntN(len(h.entries)-1):]
	return &wire.RaftMessage{
		Type: int32(raftpb.MsgApp), From: 2, To: 1, Term: h.term, Commit: h.commit,
		LogTerm: suffix[0].Term, Index: suffix[0].Index, Entries: suffix[1:][:random.IntN(len(suffix))],
	}
}

type appendOutcome struct {
	term, commit, index uint64
	last, hint          raft.Position
	isRejection         bool
}

// predictOutcome steps message in the Raft library, from the state and log of replica.
func predictOutcome(t *testing.T, replica *Replica, message *wire.RaftMessage) appendOutcome {
	node, converted := newRawNode(replica), toRaftMessage(message)
	converted.Commit = &message.Commit
	for _, entry := range message.Entries {
		converted.Entries = append(converted.Entries, &raftpb.Entry{Term: &entry.Term, Index: &entry.Index})
	}
	require.NoError(t, node.Step(converted))
	ready, last := node.Ready(), replica.log.Last()
	for _, entry := range ready.Entries {
		last = raft.Position{Term: entry.GetTerm(), Index: entry.GetIndex()}
	}
	response := ready.Messages[0].Responses[0]
	return appendOutcome{
		term: response.GetTerm(), commit: node.BasicStatus().GetCommit(), index: response.GetIndex(),
		last: last, hint: raft.Position{Term: response.GetLogTerm(), Index: response.GetRejectHint()}, isRejection: response.GetReject(),
	}
}

func TestFollowerAnswersAppendsLikeTheRaftLibrary(t *testing.T) {
	for seed := range uint64(200) {
		random, f := rand.New(rand.NewPCG(seed, 0)), newFixture(t)
		leaders := []leaderHistory{{term: 1, commit: 1, entries: []*wire.Entry{nil, {Term: 1, Index: 1}}}}
		for range 8 {
			leaders = append(leaders, leaders[len(leaders)-1].drawSuccessor(random))
			for range 8 {
				message := leaders[len(leaders)-1-random.IntN(4)/3].drawAppend(random)
				expected := predictOutcome(t, f.Replica, message)
				f.receiveMessage(raftpb.MsgApp, message)
				require.Empty(t, f.endTurn(), "seed %d: response before the sync", seed)
				response := f.syncDisk()[0]
				require.Equal(t, expected, appendOutcome{
					term: response.Term, commit: f.log.Applied().Index, index: response.Index,
					last: f.log.Last(), hint: raft.Position{Term: response.LogTerm, Index: response.RejectHint}, isRejection: response.Reject,
				}, "seed %d", seed)
			}
		}
	}
}

// Faults beyond the bound can give a group two histories, and so a leader that this log never added.
func TestRecordNeverNamesAnOwnerOutsideItsConfiguration(t *testing.T) {
	const strangerID = 4
	f := newFixture(t)
	f.endpoints = append(f.endpoints, endpoint{replicaID: strangerID, peer: f.engine.links.GetPeer(newMember(strangerID, wire.Role_ROLE_VOTER).Node)})
	f.receiveMessage(raftpb.MsgApp, &wire.RaftMessage{
		From: strangerID, Term: 2, LogTerm: 1, Index: 1, Commit: 2, Entries: []*wire.Entry{{Term: 2, Index: 2}},
	})
	require.EqualValues(t, 2, f.log.Applied().Index)
	require.EqualValues(t, 1, f.Record().OwnerId)
}
