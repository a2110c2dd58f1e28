package replication

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/bivane/fabric/internal/consensus/raft"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/link"
)

// envelope is the addressing that Raft messages and signals share.
type envelope interface {
	GetGroupId() uint64
	GetFrom() uint64
	GetTo() uint64
}

// findRecipient loads the replica that a message is for. If there is none, or if the sender was
// removed, it tells the sender so and returns nil (I7).
func (e *Engine) findRecipient(from *link.Peer, key string, message envelope) *Replica {
	replica := e.LoadGroup(key, message.GetGroupId())
	var record *wire.Record
	if replica != nil {
		record = replica.Record()
	} else {
		record = e.catalog.FindRecord(key)
	}
	if configuration := record.GetConfiguration(); configuration.GetGroupId() == message.GetGroupId() &&
		(location.IsRemoved(configuration, message.GetFrom()) || replica == nil && configuration.Deleted) {
		// A deleted record erases replicas, which must wait for the home shard (I6). Only a
		// forwarding pointer proves that it has the deletion.
		if replica == nil || !configuration.Deleted {
			from.Send(newRemoval(key, record))
		}
		// A recipient that record has not allocated may belong to a later generation, whose owner must learn that it is absent.
		if replica != nil || message.GetTo() < configuration.NextReplicaId {
			return nil
		}
	}
	if replica == nil || replica.ID() != message.GetTo() {
		kind := wire.SignalKind_SIGNAL_KIND_ABSENT
		if e.quarantine.forbidsReplica(key, message.GetGroupId(), message.GetTo()) {
			kind = wire.SignalKind_SIGNAL_KIND_QUARANTINED
		}
		from.Send(&wire.Message{Key: key, Body: &wire.Message_Signal{Signal: &wire.Signal{
			Kind: kind, GroupId: message.GetGroupId(), From: message.GetTo(), To: message.GetFrom(),
		}}})
		return nil
	}
	e.reportUnknownSender(key, replica.state, from, message)
	if replica.endpoints.findByID(message.GetFrom()) == nil {
		replica.endpoints = append(replica.endpoints, endpoint{replicaID: message.GetFrom(), peer: from})
	}
	return replica
}

func (e *Engine) reportUnknownSender(key string, state *wire.ReplicaState, from *link.Peer, message envelope) {
	if message.GetFrom() >= state.Record.Configuration.NextReplicaId {
		e.handler.HandleUnknownSender(key, from, message.GetFrom())
	}
}

// isForged reports whether the replica with state knows that senderID is on another node than from, which TLS has authenticated.
// It cannot tell for a sender that is newer than its configuration.
func isForged(state *wire.ReplicaState, from *link.Peer, senderID uint64) bool {
	member := location.FindMember(state.Record.Configuration, senderID)
	return member != nil && member.Node.Name != from.Node().Name
}

// isRecipient reports whether message is for the replica with state, which may be nil.
func isRecipient(state *wire.ReplicaState, message envelope) bool {
	return state != nil && state.ReplicaId == message.GetTo() && state.Record.Configuration.GroupId == message.GetGroupId()
}

// handleWhileClosed handles a message that needs only the stored state of its recipient, and reports whether it did. The
// followers of a document that is only read therefore stay closed.
func (e *Engine) handleWhileClosed(from *link.Peer, key string, message *wire.RaftMessage) bool {
	state := e.catalog.BorrowState(key)
	if !isRecipient(state, message) {
		return false
	}
	if e.catalog.IsRecovering(state) {
		if !message.Urgent {
			e.reportUnknownSender(key, state, from, message)
			e.heldAppends.addMessage(from, key, message)
			e.handler.HandleUnrecovered()
		}
		return !message.Urgent
	}
	if e.appendWhileClosed(from, key, state, message) || e.voteWhileClosed(from, key, state, message) {
		return true
	}
	answer, isAnswered := raft.AnswerWithoutCore(state, message)
	if !isAnswered || location.IsRemoved(state.Record.Configuration, message.From) {
		return false
	}
	outgoing := convertMessage(&answer)
	outgoing.envelope.Key, outgoing.GroupId, outgoing.From = key, message.GroupId, state.ReplicaId
	from.Send(&outgoing.envelope)
	return true
}

// HandleRaftMessage processes a message from another replica.
func (e *Engine) HandleRaftMessage(from *link.Peer, key string, message *wire.RaftMessage) {
	isResponse := raft.IsResponse(raftpb.MessageType(message.Type))
	replica := e.replicas[key]
	if isResponse && replica == nil {
		return
	}
	if replica == nil && e.handleWhileClosed(from, key, message) {
		return
	}
	if replica == nil || replica.groupID != message.GroupId || replica.ID() != message.To || replica.endpoints.findByID(message.From) == nil {
		wasLoaded := replica != nil
		if replica = e.findRecipient(from, key, message); replica == nil {
			return
		}
		if !wasLoaded {
			replica.isNewFollower = replica.log.Last() == getCheckpoint(replica.state) && !location.IsShardKey(key)
		}
	}
	// The endpoint is in the replica's own memory, whereas the member's name costs three cache misses.
	if sender := replica.endpoints.findByID(message.From); (sender == nil || sender.peer != from) && isForged(replica.state, from, message.From) {
		return
	}
	if replica.IsRecovering() {
		e.reportUnknownSender(key, replica.state, from, message)
		if message.Urgent {
			replica.deferred = &deferredMessage{from, from.BootID(), message.CloneVT()}
			e.handler.HandleRecoveryDemand(key)
		} else {
			e.heldAppends.addMessage(from, key, message)
			e.handler.HandleUnrecovered()
		}
		return
	}
	if !isResponse {
		replica.markUsed()
		replica.isBackground = message.IsBackground && !replica.hasServed
	} else if location.IsShardKey(key) && !replica.admitResponse(replica.endpoints.findByID(message.From)) {
		return
	}
	switch messageType := raftpb.MessageType(message.Type); {
	case raft.IsElectionMessage(messageType):
		replica.votes.handleMessage(message)
	case messageType == raft.MsgOffer:
		replica.votes.handleOffer(message)
	default:
		replica.stepMessage(message)
		replica.noteEntries(message.Entries)
	}
}
