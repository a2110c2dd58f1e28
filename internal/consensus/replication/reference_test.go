package replication

import (
	"io"
	"log"
	"math"

	etcdraft "go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/bivane/fabric/internal/consensus/raft"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

// newRawNode builds a follower of the Raft library from the replica's state and log. Tests compare the two.
func newRawNode(replica *Replica) *etcdraft.RawNode {
	node, err := etcdraft.NewRawNode(&etcdraft.Config{
		ID:                 replica.state.ReplicaId,
		HeartbeatTick:      1,
		ElectionTick:       math.MaxInt32,
		Storage:            raftStorage{replica},
		Applied:            replica.log.Applied().Index,
		AsyncStorageWrites: true,
		MaxSizePerMsg:      raft.MaxMessageBytes,
		MaxInflightMsgs:    raft.MaxInflightMessages,
		PreVote:            true,
		Logger:             raftLogger,
	})
	if err != nil {
		panic(err)
	}
	return node
}

// raftStorage presents a replica as an etcdraft.Storage.
type raftStorage struct{ replica *Replica }

func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	state := s.replica.state
	return &raftpb.HardState{Term: &state.Term, Vote: &state.Vote, Commit: &state.Commit},
		buildConfState(state.Record.Configuration), nil
}

func (s raftStorage) Entries(start, end, _ uint64) ([]*raftpb.Entry, error) {
	if start <= s.replica.log.Truncated().Index {
		return nil, etcdraft.ErrCompacted
	}
	var entries []*wire.Entry
	s.replica.getLogStore().scanEntries(start, end, func(entry *wire.Entry) bool {
		entries = append(entries, entry)
		return true
	})
	converted := make([]*raftpb.Entry, len(entries))
	for index, entry := range entries {
		converted[index] = &raftpb.Entry{Term: &entry.Term, Index: &entry.Index}
		if entry.IsConfiguration {
			converted[index].Type = raftpb.EntryConfChangeV2.Enum()
		}
	}
	return converted, nil
}

func (s raftStorage) Term(index uint64) (uint64, error) {
	if index < s.replica.log.Truncated().Index {
		return 0, etcdraft.ErrCompacted
	}
	if index > s.replica.log.Last().Index {
		return 0, etcdraft.ErrUnavailable
	}
	if truncated := s.replica.log.Truncated(); index == truncated.Index {
		return truncated.Term, nil
	}
	return s.replica.getLogStore().readTerm(index), nil
}

func (s raftStorage) FirstIndex() (uint64, error) { return s.replica.log.Truncated().Index + 1, nil }

func (s raftStorage) LastIndex() (uint64, error) { return s.replica.log.Last().Index, nil }

func (raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	return nil, etcdraft.ErrSnapshotTemporarilyUnavailable
}

func toRaftMessage(message *wire.RaftMessage) *raftpb.Message {
	return &raftpb.Message{
		Type: (*raftpb.MessageType)(&message.Type), From: &message.From, To: &message.To, Term: &message.Term,
		LogTerm: &message.LogTerm, Index: &message.Index, Reject: &message.Reject,
	}
}

// quietLogger discards Raft's messages, which come once for each group, and keeps its panics.
type quietLogger struct{ *etcdraft.DefaultLogger }

var raftLogger = quietLogger{&etcdraft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}}

func (quietLogger) Infof(string, ...any) {}

func buildConfState(configuration *wire.Configuration) *raftpb.ConfState {
	state := &raftpb.ConfState{AutoLeave: new(false)}
	isJoint := location.IsJoint(configuration)
	for _, member := range configuration.Members {
		switch member.Role {
		case wire.Role_ROLE_VOTER, wire.Role_ROLE_INCOMING:
			state.Voters = append(state.Voters, member.ReplicaId)
		case wire.Role_ROLE_OUTGOING:
			state.LearnersNext = append(state.LearnersNext, member.ReplicaId)
		default:
			state.Learners = append(state.Learners, member.ReplicaId)
		}
		if isJoint && location.IsVoter(member) && member.Role != wire.Role_ROLE_INCOMING {
			state.VotersOutgoing = append(state.VotersOutgoing, member.ReplicaId)
		}
	}
	return state
}
