package document

import (
	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/wire"
)

// An attempt that its sender has abandoned may still arrive, at any later time and at any later
// owner. It must not take effect after another attempt has given the request its final answer (I11).
//
// The document therefore counts fences in its log, and executes only attempts that carry the current
// count. Before the owner gives a final answer that an abandoned attempt could falsify, it raises the
// count. Only the request's gateway may change the count in a request, and it does so only while the
// request has no answer, so every earlier attempt is refused from then on. As the one exception, an attempt
// that has raised the count keeps the raised one through a redirect, which any later fence still excludes.

// NeedsFencing reports whether request must run through ExecuteFenced.
func (s *Split) NeedsFencing(request *wire.Request) bool {
	switch request.Operation.(type) {
	case *wire.Request_Append, *wire.Request_Snapshot, *wire.Request_Move:
		return request.HasAbandonedAttempt || request.FenceCount != s.getFenceCount(request)
	default:
		return false
	}
}

// ExecuteFenced refuses request if a fence excludes it. Otherwise it runs execute, and excludes the
// request's earlier attempts unless they could no longer have an effect.
func (s *Split) ExecuteFenced(request *wire.Request, reply func(*wire.Response), execute func(reply func(*wire.Response))) {
	switch fenceCount := s.getFenceCount(request); {
	case request.FenceCount != fenceCount:
		failure := wire.NewError(wire.ErrorCode_ERROR_CODE_FENCED, "fence_count is %d, and the document's is %d", request.FenceCount, fenceCount)
		s.awaitReply(&pendingReply{split: s, reply: reply, response: wire.Response{Error: failure, FenceCount: fenceCount}})
	case request.GetAppend() == nil:
		s.executeAfterFence(request, reply, func(reply func(*wire.Response)) {
			execute(func(response *wire.Response) {
				if response.Error.GetCode() == wire.ErrorCode_ERROR_CODE_REDIRECT {
					response.FenceCount = fenceCount + 1
				}
				reply(response)
			})
		})
	default:
		// Every failover repeats appends, and the client's window already excludes a second effect of an accepted one.
		execute(func(response *wire.Response) {
			if maySucceedLater(request.GetAppend(), response.Error) {
				s.executeAfterFence(request, reply, execute)
			} else {
				reply(response)
			}
		})
	}
}

// IsFencedSince reports whether another attempt has raised the count since the owner began to execute request,
// which is a snapshot or a move. A request that has waited must check this before it takes effect, unless later
// attempts wait behind it.
func (s *Split) IsFencedSince(request *wire.Request) bool {
	expected := request.FenceCount
	if request.HasAbandonedAttempt {
		expected++
	}
	return s.getFenceCount(request) != expected
}

// maySucceedLater reports whether failure is terminal, and the same append could be accepted afterwards.
func maySucceedLater(request *wire.Append, failure *wire.Error) bool {
	isOvertaken := failure.GetCode() == wire.ErrorCode_ERROR_CODE_EXPECTED_SEQ_MISMATCH && request.GetExpectedSeq() < failure.Seq
	return failure != nil && !failure.IsRetryable() && !isOvertaken
}

func (s *Split) getFenceCount(request *wire.Request) uint64 {
	counts := s.getPipeline().state.FenceCounts
	if request.GetAppend() != nil {
		return counts.GetAppends()
	}
	return counts.GetOthers()
}

func (s *Split) executeAfterFence(request *wire.Request, reply func(*wire.Response), execute func(reply func(*wire.Response))) {
	if s.pipeline == nil {
		reply(replication.NewRedirect())
		return
	}
	state := s.pipeline.state
	counts := &wire.FenceCounts{Appends: state.FenceCounts.GetAppends(), Others: state.FenceCounts.GetOthers()}
	if request.GetAppend() != nil {
		counts.Appends++
	} else {
		counts.Others++
	}
	state.FenceCounts, s.reserveBatch(editOverheadBytes).FenceCounts = counts, counts
	fenced := s.pipeline
	s.awaitPipeline(waiterFunc(func(bool) {
		if s.pipeline != fenced || s.log.Configuration().Deleted || !s.log.TryRead(func() { execute(reply) }) {
			reply(replication.NewRedirect())
		}
	}))
}
