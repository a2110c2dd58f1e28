package document

import (
	"cmp"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/version"
	"github.com/bivane/fabric/internal/format/wire"
)

// An attempt that its sender has abandoned may still arrive, at any later time and at any later
// owner. It must not take effect after another attempt has given the request its final answer (I11).
//
// The document therefore counts fences in its log, and executes only attempts whose count is from after the last
// fence of their kind. Before the owner gives a final answer that an abandoned attempt could falsify, it raises the
// count. Only the request's gateway may change the count in a request, and it does so only while the
// request has no answer, so every earlier attempt is refused from then on. As the one exception, an attempt
// that has raised the count keeps the raised one through a redirect, which any later fence still excludes.
//
// Snapshots and moves draw their counts from one sequence, so that a client reads one number for both. A move
// raises its count only with its answer. Raising it at the start would let concurrent moves exclude each other for ever.

// Execution runs an attempt that has passed the fence.
type Execution func(request *wire.Request, reply func(*wire.Response))

// Attempt is a request that needs fencing, with what the owner knows about it.
type Attempt struct {
	Request *wire.Request
	Reply   func(*wire.Response)
	Execute Execution
	// IsFinalized allows the counts that need the current cluster version.
	IsFinalized bool
	// HasArrived is set for a move to the owner's own site, unless the document is leaving that.
	HasArrived bool
}

// NeedsFencing reports whether request must run through ExecuteFenced.
func (s *Split) NeedsFencing(request *wire.Request) bool {
	switch request.Operation.(type) {
	case *wire.Request_Append, *wire.Request_Snapshot:
		return request.HasAbandonedAttempt || s.IsFenced(request) || isRepeatedByClient(request.GetAppend()) || request.GetAppend().GetAttempt() != nil
	default:
		return request.GetMove() != nil
	}
}

// IsFenced reports whether a fence excludes request. A move that has waited must check this again before it starts.
func (s *Split) IsFenced(request *wire.Request) bool {
	counts := s.getFenceCounts()
	lowest := counts.GetOthers()
	if request.GetAppend() != nil {
		lowest = counts.GetAppends()
	} else if request.GetMove() != nil {
		lowest = cmp.Or(counts.GetMoves(), lowest)
	}
	return request.FenceCount < lowest || request.FenceCount > getCurrentCount(counts, request)
}

// ExecuteFenced refuses attempt if a fence excludes it. Otherwise it executes it, and excludes the
// request's earlier attempts unless they could no longer have an effect.
func (s *Split) ExecuteFenced(attempt Attempt) {
	request := attempt.Request
	isCountedMove := request.GetMove() != nil && attempt.IsFinalized
	switch {
	case isCountedMove && attempt.HasArrived:
		// The answer changes nothing, so any count will do, and concurrent moves to one site all succeed.
		s.getPipeline() // A new owner has none yet, which executeAfterFence would take for the end of its ownership.
		s.executeAfterFence(attempt, s.raiseMoves, false)
	case s.refuseIfFenced(attempt):
	case request.IsAttemptCommand():
		s.executeAttemptCommand(request.GetAppend(), attempt.Reply)
	case request.GetAppend() != nil:
		attempt.Execute(request, func(response *wire.Response) { s.finishAppend(attempt, response) })
	case !request.HasAbandonedAttempt:
		attempt.Execute(request, attempt.Reply)
	case isCountedMove:
		attempt.Execute(request, func(response *wire.Response) {
			switch {
			case response.Error.GetCode() != wire.ErrorCode_ERROR_CODE_MOVE_REFUSED:
				attempt.Reply(response)
			case s.pipeline != nil && s.refuseIfFenced(attempt):
				// Another attempt of this move may have raised the count, and still runs under it.
			default:
				s.executeAfterFence(attempt, s.raiseMoves, true)
			}
		})
	default:
		s.executeAfterFence(attempt, func(counts *wire.FenceCounts, next uint64) { counts.Others = next }, true)
	}
}

// refuseIfFenced answers attempt if a fence excludes it, and reports whether it did.
func (s *Split) refuseIfFenced(attempt Attempt) bool {
	request, counts := attempt.Request, s.getFenceCounts()
	var failure *wire.Error
	if isRepeatedByClient(request.GetAppend()) {
		failure = s.pipeline.checkRefusal(request.GetAppend(), request.FenceCount)
	}
	if failure == nil && s.IsFenced(request) {
		failure = wire.NewError(wire.ErrorCode_ERROR_CODE_FENCED, "fence_count is %d, and the document's is %d", request.FenceCount, getCurrentCount(counts, request))
	}
	if failure != nil {
		s.refuseAttempt(attempt, failure)
	}
	return failure != nil
}

func (s *Split) raiseMoves(counts *wire.FenceCounts, next uint64) {
	counts.Moves = next
	if s.env.ClusterVersion.IsAtLeast(version.Cluster6) {
		counts.MovesTimeMs = s.env.Clock.AgreedTime().UnixMilli()
	}
}

// finishAppend fences only a refusal. Every failover repeats appends, and the client's window already excludes
// a second effect of an accepted one.
func (s *Split) finishAppend(attempt Attempt, response *wire.Response) {
	edits := attempt.Request.GetAppend()
	if response.Error.GetCode() == wire.ErrorCode_ERROR_CODE_UNAVAILABLE && s.pipeline != nil {
		// This answer brings the count for the gateway's next attempt. It lacks the seq with which the gateway would repeat this one.
		if failure := s.pipeline.checkAttempt(edits); failure != nil {
			s.refuseAttempt(attempt, failure)
			return
		}
	}
	switch mayBeAccepted := maySucceedLater(edits, response.Error); {
	case mayBeAccepted && s.pipeline != nil && s.refuseIfFenced(attempt):
		// Another attempt has raised a fence while this refusal waited. It may give the final answer, so this one must not run again.
	case mayBeAccepted && attempt.IsFinalized && isRepeatedByClient(edits) && dependsOnDocument(response.Error):
		s.executeAfterFence(attempt, func(counts *wire.FenceCounts, next uint64) { s.pipeline.recordRefusal(counts, edits, next) }, false)
	case mayBeAccepted && attempt.Request.HasAbandonedAttempt:
		s.executeAfterFence(attempt, func(counts *wire.FenceCounts, next uint64) { counts.Appends = next }, false)
	default:
		if response.Error == nil && s.pipeline != nil && edits.Attempt == nil {
			s.pipeline.forgetAccepted(edits)
		}
		attempt.Reply(response)
	}
}

// maySucceedLater reports whether failure is terminal, and the same append could be accepted afterwards.
func maySucceedLater(request *wire.Append, failure *wire.Error) bool {
	isOvertaken := failure.GetCode() == wire.ErrorCode_ERROR_CODE_EXPECTED_SEQ_MISMATCH && request.GetExpectedSeq() < failure.Seq
	return failure != nil && !failure.IsRetryable() && !isOvertaken
}

func (s *Split) getFenceCounts() *wire.FenceCounts { return s.getPipeline().state.FenceCounts }

// getCurrentCount returns the count that a new attempt of request carries.
func getCurrentCount(counts *wire.FenceCounts, request *wire.Request) uint64 {
	if request.GetAppend() != nil {
		return getAppendCount(counts)
	}
	return getOtherCount(counts)
}

func getAppendCount(counts *wire.FenceCounts) uint64 {
	return max(counts.GetAppends(), counts.GetLastRefusal())
}

func getOtherCount(counts *wire.FenceCounts) uint64 {
	return max(counts.GetOthers(), counts.GetMoves())
}

func (s *Split) refuseAttempt(attempt Attempt, failure *wire.Error) {
	counts := s.getFenceCounts()
	pending := &pendingReply{split: s, reply: attempt.Reply, response: wire.Response{Error: failure, FenceCount: getCurrentCount(counts, attempt.Request)}}
	if attempt.Request.GetMove() != nil {
		pending.response.FenceTimeMs = counts.GetMovesTimeMs()
	}
	s.awaitReply(pending)
}

func (s *Split) changeFenceCounts(change func(*wire.FenceCounts)) {
	counts := cmp.Or(s.pipeline.state.FenceCounts.CloneVT(), &wire.FenceCounts{})
	change(counts)
	s.pipeline.state.FenceCounts, s.pipeline.reserveBatch(editOverheadBytes+counts.SizeVT()).FenceCounts = counts, counts
}

// executeAfterFence commits the change that raise makes with the next count, and then executes attempt.
// If keepsCount is set, the attempt continues under that count.
func (s *Split) executeAfterFence(attempt Attempt, raise func(counts *wire.FenceCounts, next uint64), keepsCount bool) {
	if s.pipeline == nil {
		attempt.Reply(replication.NewRedirect())
		return
	}
	fenced, request := s.pipeline, attempt.Request
	next := getCurrentCount(fenced.state.FenceCounts, request) + 1
	s.changeFenceCounts(func(counts *wire.FenceCounts) { raise(counts, next) })
	if keepsCount {
		request = &wire.Request{Operation: request.Operation, FenceCount: next}
	}
	reply := func(response *wire.Response) {
		// The router adopts the count of a redirect. With any other answer it only saves the gateway's next request an attempt.
		if keepsCount || response.Error.GetCode() != wire.ErrorCode_ERROR_CODE_REDIRECT {
			response.FenceCount = next
		}
		attempt.Reply(response)
	}
	s.awaitPipeline(waiterFunc(func(bool) {
		if s.pipeline != fenced || s.log.Configuration().Deleted || !s.log.TryRead(func() { attempt.Execute(request, reply) }) {
			attempt.Reply(replication.NewRedirect())
		}
	}))
}
