package simulation

import (
	"strconv"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

// Counters holds how often each protocol step, fault and client outcome occurred.
type Counters map[string]int

// The protocol steps at which a fault can be injected. Each is the sending of a message.
const (
	stepPreVote        = "election.pre_vote"
	stepVote           = "election.vote"
	stepVoteResponse   = "election.vote_response"
	stepHandover       = "election.handover"
	stepAppend         = "log.append"
	stepAck            = "log.ack"
	stepRejection      = "log.rejection"
	stepHeartbeat      = "log.heartbeat"
	stepReserve        = "move.reserve"
	stepAddLearners    = "move.add_learners"
	stepChunk          = "move.chunk"
	stepLastChunk      = "move.last_chunk"
	stepEnterJoint     = "move.enter_joint"
	stepLeaveJoint     = "move.leave_joint"
	stepRemoveLearners = "move.remove_learners"
	stepRemoval        = "move.removal"
	stepPrepare        = "creation.prepare"
	stepRegister       = "creation.register"
	stepStart          = "creation.start"
	stepAbort          = "creation.abort"
	stepDelete         = "deletion.propose"
	stepPublish        = "home_shard.publish"
	stepShardRead      = "home_shard.read"
	stepShardRecords   = "home_shard.records"
	stepQuery          = "recovery.query"
	stepReport         = "recovery.report"
	stepForward        = "routing.forward"
	stepDelivery       = "session.delivery"
	stepOutcome        = "call.outcome"
)

// These are counted for the messages of closed documents' repairs and returns.
const (
	countedBatch      = "move.batch"
	countedBackground = "move.background"
)

var triggerSteps = []string{
	stepPreVote, stepVote, stepVoteResponse, stepHandover, stepAppend, stepAck, stepRejection, stepHeartbeat,
	stepReserve, stepAddLearners, stepChunk, stepLastChunk, stepEnterJoint, stepLeaveJoint, stepRemoveLearners, stepRemoval,
	stepPrepare, stepRegister, stepAbort, stepDelete, stepPublish, stepShardRead, stepQuery, stepReport,
	stepForward, stepDelivery, stepOutcome,
}

// visitSteps visits the steps that message performs, and further names that are only counted.
func visitSteps(message *wire.Message, visit func(step string)) {
	switch body := message.Body.(type) {
	case *wire.Message_Raft:
		visitRaftSteps(body.Raft, visit)
		if body.Raft.IsBackground {
			visit(countedBackground)
		}
	case *wire.Message_Request:
		visitRequestSteps(body.Request, visit)
	case *wire.Message_Response:
		if body.Response.Listing != nil {
			visit(stepShardRecords)
		}
	case *wire.Message_Signal:
		visit("signal." + body.Signal.Kind.String())
	case *wire.Message_Reserve:
		visit(stepReserve)
		if body.Reserve.BatchSize > 1 {
			visit(countedBatch)
		}
	case *wire.Message_Chunk:
		if body.Chunk.Header == nil {
			visit(stepChunk)
		} else {
			visit(stepLastChunk)
		}
	case *wire.Message_ClosedStep:
		visitClosedSteps(body.ClosedStep, visit)
	case *wire.Message_ClosedStepResult:
		visit(stepAck)
	case *wire.Message_Removal:
		visit(stepRemoval)
	case *wire.Message_Prepare:
		visit(stepPrepare)
	case *wire.Message_Start:
		visit(stepStart)
	case *wire.Message_QueryBatch:
		visit(stepQuery)
	case *wire.Message_ReportBatch:
		visit(stepReport)
		for _, match := range body.ReportBatch.Matches {
			visit("recovery." + match.String())
		}
		for _, report := range body.ReportBatch.Reports {
			visit("recovery." + report.Status.String())
			if len(report.Pending) > 0 {
				visit("recovery.pending_configuration")
			}
		}
	case *wire.Message_Delivery:
		visit(stepDelivery)
	case *wire.Message_Outcome:
		visit(stepOutcome)
	}
}

func visitRaftSteps(message *wire.RaftMessage, visit func(step string)) {
	switch raftpb.MessageType(message.Type) {
	case raftpb.MsgPreVote:
		visit(stepPreVote)
	case raftpb.MsgVote:
		visit(stepVote)
	case raftpb.MsgVoteResp:
		visit(stepVoteResponse)
	case raftpb.MsgTimeoutNow:
		visit(stepHandover)
	case raftpb.MsgHeartbeat:
		visit(stepHeartbeat)
	case raftpb.MsgAppResp:
		if message.Reject {
			visit(stepRejection)
		} else {
			visit(stepAck)
		}
	case raftpb.MsgApp:
		visit(stepAppend)
		for _, entry := range message.Entries {
			if entry.IsConfiguration {
				visit(getConfigurationStep(replication.DecodeConfiguration(entry)))
			}
		}
	}
}

// visitClosedSteps gives each step of a batch the name of the ordinary step that it replaces.
func visitClosedSteps(step *wire.ClosedStep, visit func(step string)) {
	visit("move." + step.Kind.String())
	visit(countedBackground)
	switch step.Kind {
	case wire.ClosedStepKind_CLOSED_STEP_KIND_CLAIM:
		visit(stepPreVote)
	case wire.ClosedStepKind_CLOSED_STEP_KIND_VOTE:
		visit(stepVote)
	case wire.ClosedStepKind_CLOSED_STEP_KIND_APPEND:
		visit(stepAppend)
		visit(getConfigurationStep(replication.DecodeConfiguration(&wire.Entry{Data: step.Items[0].Record})))
	case wire.ClosedStepKind_CLOSED_STEP_KIND_INSTALL:
		visit(stepLastChunk)
	case wire.ClosedStepKind_CLOSED_STEP_KIND_COMMIT:
		visit(stepRemoval)
	case wire.ClosedStepKind_CLOSED_STEP_KIND_TAKE_OWNERSHIP:
		visit(stepHandover)
	}
}

func getConfigurationStep(configuration *wire.Configuration) string {
	switch {
	case configuration.Deleted:
		return stepDelete
	case location.IsJoint(configuration):
		return stepEnterJoint
	case location.HasRole(configuration, wire.Role_ROLE_RETIRED):
		return stepLeaveJoint
	case location.IsMoving(configuration):
		return stepAddLearners
	default:
		return stepRemoveLearners
	}
}

func visitRequestSteps(request *wire.Request, visit func(step string)) {
	switch command := request.GetShardCommand(); {
	case command.GetCreate() != nil:
		visit(stepRegister)
	case command.GetAbort() != nil:
		visit(stepAbort)
	case command != nil && command.Stop == nil:
		visit(stepPublish)
	case command != nil, request.GetShardRead() != nil, request.GetShardBatchRead() != nil:
		visit(stepShardRead)
	}
	if request.ForwardCount > 0 {
		visit(stepForward)
		visit("routing.forward_count_" + strconv.Itoa(int(request.ForwardCount)))
	}
	if request.Relayed {
		visit("routing.relay")
	}
}
