package raft

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/bivane/fabric/internal/format/wire"
)

// fixture is the core of replica 1 in a group of three voters, with its store and links. The test plays the other two.
type fixture struct {
	Core
	stored      map[uint64]*wire.Entry
	isSaturated bool
	isDamaged   bool
}

func newFixture() *fixture {
	configuration := &wire.Configuration{Term: 1, Index: 1, NextReplicaId: 4}
	for replicaID := range uint64(3) {
		configuration.Members = append(configuration.Members, &wire.Member{ReplicaId: replicaID + 1, Role: wire.Role_ROLE_VOTER})
	}
	f := &fixture{stored: map[uint64]*wire.Entry{}}
	log := NewLog(f, Position{1, 1}, Position{1, 1}, nil)
	state := &wire.ReplicaState{ReplicaId: 1, Term: 1, Commit: 1, Record: &wire.Record{Epoch: 1, OwnerId: 1, Configuration: configuration}}
	f.Core = NewCore(state, &log, f, &Outbox{})
	return f
}

// newLeaderFixture returns a leader whose first entry replica 2 has acknowledged. Replica 3 has not answered yet.
func newLeaderFixture() *fixture {
	f := newFixture()
	f.StartVote()
	f.finishStep()
	f.receiveMessage(raftpb.MsgVoteResp, 2, 0)
	f.receiveMessage(raftpb.MsgAppResp, 2, f.log.last.Index)
	return f
}

func (f *fixture) ReadTerm(index uint64) (uint64, bool) { return f.stored[index].Term, !f.isDamaged }

func (f *fixture) ScanEntries(start, end uint64, visit func(*wire.Entry) bool) bool {
	for index := start; index < end && visit(f.stored[index]); {
		index++
	}
	return !f.isDamaged
}

func (*fixture) IsLarge(sizeBytes int) bool { return sizeBytes >= MaxMessageBytes }

func (f *fixture) IsSaturated(uint64, int) bool { return f.isSaturated }

func (*fixture) IsBackground() bool { return false }

func (*fixture) HoldsFirstAppend() bool { return false }

// finishStep plays a caller whose disk syncs at once, and returns the messages to send.
func (f *fixture) finishStep() (messages []Message) {
	for _, entry := range f.outbox.Entries {
		f.stored[entry.Index] = entry
	}
	for _, message := range f.outbox.Messages {
		message.Entries = slices.Clone(message.Entries)
		messages = append(messages, message)
	}
	responses, backloggedID := slices.Clone(f.outbox.Responses), f.outbox.BackloggedID
	f.outbox.Reset()
	if backloggedID != 0 {
		f.leader.SendBacklog(f.leader.FindProgress(backloggedID))
		messages = append(messages, f.finishStep()...)
	}
	for _, response := range responses {
		if response.To == f.state.ReplicaId {
			f.HandleOwnResponse(&response)
			messages = append(messages, f.finishStep()...)
		}
	}
	for f.HasCommittedEntries() {
		f.TakeCommitted()
	}
	f.CheckInvariants()
	return messages
}

func (f *fixture) receiveMessage(messageType raftpb.MessageType, from, index uint64) []Message {
	f.Step(&wire.RaftMessage{Type: int32(messageType), From: from, Term: f.state.Term, Index: index})
	return f.finishStep()
}

func (f *fixture) proposeCommand(sizeBytes int) []Message {
	f.leader.Propose(make([]byte, sizeBytes))
	return f.finishStep()
}

func (f *fixture) commitCommand(sizeBytes int) {
	f.proposeCommand(sizeBytes)
	f.receiveMessage(raftpb.MsgAppResp, 2, f.log.last.Index)
}

// listIndexes returns the indexes of the entries of each message.
func listIndexes(messages []Message) [][]uint64 {
	indexes := make([][]uint64, len(messages))
	for offset, message := range messages {
		for _, entry := range message.Entries {
			indexes[offset] = append(indexes[offset], entry.Index)
		}
	}
	return indexes
}
