package replication

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	etcdraft "go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/bivane/fabric/internal/consensus/raft"
	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/wire"
)

var referenceRoles = map[raft.Role]etcdraft.StateType{
	raft.RoleFollower: etcdraft.StateFollower, raft.RolePreCandidate: etcdraft.StatePreCandidate,
	raft.RoleCandidate: etcdraft.StateCandidate, raft.RoleLeader: etcdraft.StateLeader,
}

type electionMessage struct {
	messageType raftpb.MessageType
	to, term    uint64
	last        raft.Position
	isRejection bool
}

func isElectionMessage(messageType raftpb.MessageType) bool {
	switch messageType {
	case raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgTimeoutNow:
		return true
	default:
		return false
	}
}

// drainReference steps the library's votes for itself, and returns its other election messages.
func drainReference(t *testing.T, node *etcdraft.RawNode) (sent []electionMessage) {
	for node.HasReady() {
		for _, outer := range node.Ready().Messages {
			for _, message := range append([]*raftpb.Message{outer}, outer.Responses...) {
				if message.GetTo() == 1 && isElectionMessage(message.GetType()) {
					require.NoError(t, node.Step(message))
				} else {
					sent = appendElectionMessage(sent, message)
				}
			}
		}
	}
	return sent
}

func appendElectionMessage(sent []electionMessage, m *raftpb.Message) []electionMessage {
	if !isElectionMessage(m.GetType()) {
		return sent
	}
	return append(sent, electionMessage{m.GetType(), m.GetTo(), m.GetTerm(), raft.Position{Term: m.GetLogTerm(), Index: m.GetIndex()}, m.GetReject()})
}

// stepRandomEvent gives the replica and the library the same event.
func stepRandomEvent(t *testing.T, random *rand.Rand, replica *Replica, node *etcdraft.RawNode) {
	if random.IntN(6) == 0 {
		replica.election.startPreVote()
		require.NoError(t, node.Campaign())
		return
	}
	messageType := []raftpb.MessageType{raftpb.MsgPreVote, raftpb.MsgVote, raftpb.MsgPreVoteResp, raftpb.MsgVoteResp}[random.IntN(4)]
	message := &wire.RaftMessage{
		Type: int32(messageType), From: 2 + random.Uint64N(2), To: 1, Term: max(1, replica.Term()-1+random.Uint64N(3)),
		LogTerm: random.Uint64N(3), Index: random.Uint64N(3), Reject: random.IntN(3) == 0,
	}
	require.NoError(t, node.Step(toRaftMessage(message)))
	replica.stepMessage(message)
}

func TestElectionsMatchTheRaftLibrary(t *testing.T) {
	for seed := range uint64(50) {
		random, f := rand.New(rand.NewPCG(seed, 0)), newFixture(t)
		for node := newRawNode(f.Replica); !f.IsLeader(); {
			stepRandomEvent(t, random, f.Replica, node)
			expected, status := drainReference(t, node), node.BasicStatus()
			var sent []electionMessage
			for _, message := range append(f.endTurn(), f.syncDisk()...) {
				sent = appendElectionMessage(sent, toRaftMessage(message))
			}
			require.ElementsMatch(t, expected, sent, "seed %d", seed)
			encoded, _ := f.engine.env.Disk.Get(disk.TableReplicaState.Key(f.key))
			stored := disk.Decode[wire.ReplicaState](encoded)
			require.Equal(t, []any{status.RaftState, status.GetTerm(), status.GetVote()}, []any{referenceRoles[f.core.Role()], stored.Term, stored.Vote}, "seed %d", seed)
		}
	}
}

func TestCandidateCountsItsOwnVoteOnlyAfterItsSync(t *testing.T) {
	f := newFixture(t)
	f.core.StartVote()
	f.finishStep()
	f.receiveMessage(raftpb.MsgVoteResp, &wire.RaftMessage{From: 2, Term: f.Term()})
	require.False(t, f.IsLeader())
	f.syncDisk()
	require.True(t, f.IsLeader())
}
