package invariant

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/bivane/fabric/internal/consensus/raft"
	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/wire"
)

// The votes and appends of a batch of closed documents are checked as the Raft messages that they stand for.

// checkClosedStep checks a step that this boot sends.
func (b *bootHistory) checkClosedStep(step *wire.ClosedStep) {
	for _, item := range step.Items {
		state := ReadState(b.written, item.Key)
		// A candidate that has been loaded since its campaign may have another log by now.
		if step.Kind != wire.ClosedStepKind_CLOSED_STEP_KIND_VOTE || state.GetTerm() != item.Term || state.HasTail {
			continue
		}
		request := &wire.RaftMessage{
			Type: int32(raftpb.MsgVote), GroupId: state.Record.Configuration.GroupId, From: state.ReplicaId,
			Term: item.Term, LogTerm: state.CheckpointTerm, Index: state.CheckpointIndex,
		}
		b.noteCampaign(item.Key, request)
		b.checkRaftMessage(item.Key, request)
	}
}

// noteClosedStep records the responses by which this boot would accept each item of a step that it receives.
func (b *bootHistory) noteClosedStep(received call, step *wire.ClosedStep) {
	responses := make([]keyedResponse, len(step.Items))
	for index, item := range step.Items {
		state := ReadState(b.written, item.Key)
		if state == nil {
			continue
		}
		response := &wire.RaftMessage{GroupId: state.Record.Configuration.GroupId, From: state.ReplicaId}
		switch step.Kind {
		case wire.ClosedStepKind_CLOSED_STEP_KIND_VOTE:
			response.Type, response.Term, response.To = int32(raftpb.MsgVoteResp), item.Term, item.CandidateId
			// The candidate has the voter's fingerprint. Its own log is checked when it asks, and when it wins.
			last := raft.Position{Term: state.CheckpointTerm, Index: state.CheckpointIndex}
			if candidates := b.replicas[getReplicaName(state)].candidates; candidates != nil && candidates[item.CandidateId].IsBefore(last) {
				candidates[item.CandidateId] = last
			}
		case wire.ClosedStepKind_CLOSED_STEP_KIND_APPEND:
			record := disk.Decode[wire.Record](item.Record)
			response.Type, response.Term, response.Index = int32(raftpb.MsgAppResp), record.Epoch, record.Configuration.Index
		default:
			continue
		}
		responses[index] = keyedResponse{item.Key, response}
	}
	b.closedResponses[received] = responses
}

// checkClosedStepResult checks the result that this boot sends.
func (b *bootHistory) checkClosedStepResult(answered call, result *wire.ClosedStepResult) {
	if responses := b.closedResponses[answered]; len(responses) == len(result.IsAccepted) {
		for index, accepted := range responses {
			if result.IsAccepted[index] && accepted.response != nil {
				b.checkRaftMessage(accepted.key, accepted.response)
			}
		}
	}
	delete(b.closedResponses, answered)
}

type keyedResponse struct {
	key      string
	response *wire.RaftMessage
}
