package replication

import (
	"io"
	"log"
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/bivane/fabric/internal/wire"
)

// step gives the library one election message and processes the result.
func (r *Replica) step(message *raftpb.Message) {
	if r.raft == nil && raft.IsResponseMsg(message.GetType()) && message.GetTerm() <= r.state.Term {
		return // The campaign has ended.
	}
	// Step fails only for a response from a replica that is not a member, which is safe to drop.
	_ = r.getRawNode().Step(message)
	r.processReady()
}

// startPreVote starts a campaign with its pre-vote.
func (r *Replica) startPreVote() {
	_ = r.getRawNode().Campaign() // It reports no error for MsgHup.
	r.processReady()
}

func (r *Replica) getRawNode() *raft.RawNode {
	if r.raft == nil {
		r.raft = newRawNode(r)
	}
	return r.raft
}

// processElection takes the term, the vote, the role and the election messages from the RawNode. It keeps
// the RawNode only while that campaigns. The log does not change meanwhile, as any append ends the campaign.
func (r *Replica) processElection() {
	node, previousTerm := r.raft, r.state.Term
	ready := node.Ready()
	if ready.HardState != nil {
		r.saveVote(ready.GetTerm(), ready.GetVote())
	}
	for _, message := range ready.Messages {
		if message.GetType() == raftpb.MsgStorageAppend {
			r.voteAfterSync(node, message.Responses)
		} else if isElectionMessage(message.GetType()) {
			r.sendElectionMessage(message)
		}
	}
	if ready.SoftState != nil {
		r.role = ready.RaftState
	}
	if r.role == raft.StateFollower || r.role == raft.StateLeader {
		r.raft = nil
	}
	if r.leadership != nil && r.state.Term > previousTerm {
		r.becomeFollower()
	} else if r.leadership == nil && r.role == raft.StateLeader {
		r.startLeading()
	}
}

// voteAfterSync holds the votes among responses, that for this replica included, until they are durable.
func (r *Replica) voteAfterSync(node *raft.RawNode, responses []*raftpb.Message) {
	for _, response := range responses {
		if !isElectionMessage(response.GetType()) {
			continue
		}
		r.engine.env.Disk.AfterSync(func() {
			if response.GetTo() != r.ID() {
				r.sendElectionMessage(response)
			} else if r.raft == node {
				r.step(response)
			}
		})
	}
}

func (r *Replica) sendElectionMessage(message *raftpb.Message) {
	converted := newOutgoingMessage(message.GetType(), message.GetTerm())
	converted.LogTerm, converted.Index, converted.Reject = message.GetLogTerm(), message.GetIndex(), message.GetReject()
	converted.CommitTerm, converted.Commit, converted.Urgent = r.Configuration().Term, r.Configuration().Index, true
	r.sendRaftMessage(r.findContact(message.GetTo()), converted)
}

// newRawNode builds a follower from the replica's state and log.
//
// CheckQuorum is off because nothing ticks. Its two effects come from link health instead: a leader
// without a reachable quorum steps down, and a follower withholds its pre-vote while its leader lives.
func newRawNode(replica *Replica) *raft.RawNode {
	node, err := raft.NewRawNode(&raft.Config{
		ID:                 replica.state.ReplicaId,
		HeartbeatTick:      1,
		ElectionTick:       math.MaxInt32,
		Storage:            raftStorage{replica},
		Applied:            replica.log.applied.Index,
		AsyncStorageWrites: true,
		MaxSizePerMsg:      maxMessageBytes,
		MaxInflightMsgs:    maxInflightMessages,
		PreVote:            true,
		Logger:             raftLogger,
	})
	if err != nil {
		panic(err)
	}
	return node
}

// raftStorage presents a replica as a raft.Storage.
type raftStorage struct{ replica *Replica }

func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	state := s.replica.state
	return &raftpb.HardState{Term: &state.Term, Vote: &state.Vote, Commit: &state.Commit},
		buildConfState(state.Record.Configuration), nil
}

func (s raftStorage) Entries(start, end, maxBytes uint64) ([]*raftpb.Entry, error) {
	if start <= s.replica.log.truncated.Index {
		return nil, raft.ErrCompacted
	}
	entries, _ := s.replica.log.readEntries(nil, start, end, maxBytes)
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
	if index < s.replica.log.truncated.Index {
		return 0, raft.ErrCompacted
	}
	if index > s.replica.log.last.Index {
		return 0, raft.ErrUnavailable
	}
	return s.replica.log.getTerm(index), nil
}

func (s raftStorage) FirstIndex() (uint64, error) { return s.replica.log.truncated.Index + 1, nil }

func (s raftStorage) LastIndex() (uint64, error) { return s.replica.log.last.Index, nil }

func (raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	return nil, raft.ErrSnapshotTemporarilyUnavailable
}

func toRaftMessage(message *wire.RaftMessage) *raftpb.Message {
	return &raftpb.Message{
		Type: (*raftpb.MessageType)(&message.Type), From: &message.From, To: &message.To, Term: &message.Term,
		LogTerm: &message.LogTerm, Index: &message.Index, Reject: &message.Reject,
	}
}

// quietLogger discards Raft's messages, which come once for each group, and keeps its panics.
type quietLogger struct{ *raft.DefaultLogger }

var raftLogger = quietLogger{&raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}}

func (quietLogger) Infof(string, ...any) {}
