package replication

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/quorum"
	"go.etcd.io/raft/v3/raftpb"
)

// appendResponse is an acknowledgement or a rejection that waits until the writes that it promises
// are durable (I2). A leader acknowledges its own appends in the same way.
type appendResponse struct {
	replica         *Replica
	messageType     raftpb.MessageType
	to, term, index uint64
	isRejection     bool
	// hint is the last position at which a log that rejects may match the leader's.
	hint Position
}

// respondAfterSync queues response in the current term. The acknowledgements of one turn are merged.
func (r *Replica) respondAfterSync(response appendResponse) {
	response.messageType, response.term = raftpb.MsgAppResp, r.state.Term
	r.queueResponse(response)
}

func (a *appendResponse) isAcknowledgement() bool {
	return a.messageType == raftpb.MsgAppResp && !a.isRejection
}

func (r *Replica) queueResponse(response appendResponse) {
	e := r.engine
	response.replica = r
	if unsynced := e.responses[e.syncingCount:]; r.responseIndex < len(unsynced) && response.isAcknowledgement() {
		if last := &unsynced[r.responseIndex]; last.replica == r && last.to == response.to && last.term == response.term && last.isAcknowledgement() {
			last.index = max(last.index, response.index)
			return
		}
	}
	r.responseIndex = len(e.responses) - e.syncingCount
	e.responses = append(e.responses, response)
}

// syncResponses requests one sync for the new responses of all replicas.
func (e *Engine) syncResponses() {
	count := len(e.responses) - e.syncingCount
	if count == 0 {
		return
	}
	e.syncingCount += count
	e.env.Disk.AfterSync(func() {
		for _, response := range e.responses[:count] {
			response.deliverResponse()
		}
		e.responses = slices.Delete(e.responses, 0, count)
		e.syncingCount -= count
	})
}

func (a *appendResponse) deliverResponse() {
	r := a.replica
	if a.to != r.ID() {
		message := newOutgoingMessage(a.messageType, a.term)
		message.Index, message.Reject = a.index, a.isRejection
		message.LogTerm, message.RejectHint = a.hint.Term, a.hint.Index
		if a.messageType == raftpb.MsgAppResp {
			r.sendRaftMessage(r.findContact(a.to), message)
		} else {
			r.sendElectionMessage(a.to, message)
		}
		return
	}
	if a.messageType == raftpb.MsgAppResp {
		if r.leadership != nil && r.state.Term == a.term {
			r.handleAcknowledgement(r.findContact(a.to), a.index)
		}
	} else if r.leadership == nil && r.role != raft.StateFollower && r.election.roundCount == a.index {
		r.countVote(r.findContact(r.ID()), quorum.VoteWon)
	}
	r.finishStep()
}
