package raft

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/bivane/fabric/internal/format/wire"
)

// Outbox holds the effects of one step. The caller carries them out in the order of the fields and then
// calls Reset. The slices keep their capacity, so a step allocates nothing for them.
type Outbox struct {
	// Entries must be written to the log. Stored entries after them, up to PreviousLastIndex, must be
	// deleted. The slice is valid until the next step or TakeCommitted.
	Entries           []*wire.Entry
	PreviousLastIndex uint64
	// MustSaveState is set if the term or the vote has changed. The write is atomic with that of Entries.
	MustSaveState bool

	// Responses are delivered in order, once every write so far is durable.
	Responses []Response
	// AwaitsResponses is set if a leader has started to wait for its members. Messages may be lost, so the
	// caller must call Leader.SendHeartbeat for a member that makes no progress.
	AwaitsResponses bool
	// Messages promise nothing about the sender's disk, so they leave at once, in parallel with its sync.
	Messages []Message
	// Throttled lists the appends for which Transport had no capacity.
	Throttled []ThrottledAppend

	// HasMemberChanged is set if a member has come to need a state transfer, or has answered during a move.
	HasMemberChanged bool
	// HasNewLeader is set if a follower has learned who leads its term.
	HasNewLeader bool
	// BackloggedID is a member for which the caller must call Leader.SendBacklog, or 0. A step builds one
	// append for a member, because Transport can judge the next only after it has been given that one.
	BackloggedID uint64
}

// Reset empties the outbox, and drops its references to entries.
func (o *Outbox) Reset() {
	for index := range o.Messages {
		o.Messages[index].Entries = nil
	}
	o.Entries, o.Responses, o.Messages, o.Throttled = nil, o.Responses[:0], o.Messages[:0], o.Throttled[:0]
	o.MustSaveState, o.AwaitsResponses, o.HasMemberChanged, o.HasNewLeader = false, false, false, false
	o.PreviousLastIndex, o.BackloggedID = 0, 0
}

func (o *Outbox) addMessage(message Message) { o.Messages = append(o.Messages, message) }

func (o *Outbox) addResponse(response Response) { o.Responses = append(o.Responses, response) }

// Message is a request, or the answer to a heartbeat. Its fields are those of wire.RaftMessage.
type Message struct {
	Type                             raftpb.MessageType
	To, Term, LogTerm, Index, Commit uint64
	RejectHint                       uint64
	// Last is the end of the sender's log, in an offer.
	Last Position
	// Entries is valid as long as Outbox.Entries is. The entries themselves never change.
	Entries []*wire.Entry
}

// Response is a vote or the answer to an append. It is a promise about the sender's disk, so it waits
// for a sync (I2). A replica's vote for itself and a leader's acknowledgement of its own entry are such
// promises too. The caller passes those to Core.HandleOwnResponse.
type Response struct {
	Type        raftpb.MessageType
	IsRejection bool
	To, Term    uint64
	// Index is the acknowledged or the rejected index. In a replica's vote for itself, it is the round.
	Index uint64
	// Hint is the last position at which a log that rejects an append may match the leader's.
	Hint Position
}

// IsAcknowledgement reports whether the response accepts an append. It then implies every
// acknowledgement of a lower index to the same replica in the same term.
func (r *Response) IsAcknowledgement() bool { return r.Type == raftpb.MsgAppResp && !r.IsRejection }

// ThrottledAppend asks the caller for Leader.EndThrottle once the link to a member can take SizeBytes.
type ThrottledAppend struct {
	To        uint64
	SizeBytes int
}

// IsResponse reports whether a message of messageType answers another.
func IsResponse(messageType raftpb.MessageType) bool {
	switch messageType {
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp, raftpb.MsgPreVoteResp, raftpb.MsgVoteResp:
		return true
	default:
		return false
	}
}

// IsElectionMessage reports whether a message of messageType is part of an election.
func IsElectionMessage(messageType raftpb.MessageType) bool {
	switch messageType {
	case raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgTimeoutNow:
		return true
	default:
		return false
	}
}
