package document

import (
	"slices"

	"github.com/bivane/fabric/internal/format/version"
	"github.com/bivane/fabric/internal/format/wire"
)

// A Yjs upload and an append without client_id get a new client ID in each attempt. Only a hash of the request relates
// their attempts, and the document's log holds what the gateways must know of each other's (I11):
//
//   - A gateway that refuses an upload first logs the hash among the refused edits.
//   - A gateway that tells a client to repeat an append first logs its client ID, which each repetition then uses. The
//     request that returns the ack claims the entry, so two clients with equal appends still get two edits.
//   - That entry is lost if the owner fails before its commit. A later owner then stores no edit with that client ID.

// maxUnansweredAppendCount bounds FenceCounts.UnansweredAppends. An entry is never evicted before it expires.
const maxUnansweredAppendCount = 128

// checkAttempt runs when the edit is ordered, because a staged one waits long after it has arrived.
func (p *pipeline) checkAttempt(request *wire.Append) *wire.Error {
	if request.Attempt == nil {
		return nil
	}
	count := request.Attempt.FenceCount
	if count > getAppendCount(p.state.FenceCounts) {
		count = 0 // It belongs to another history.
	}
	return p.checkRefusal(request, count)
}

func (s *Split) executeAttemptCommand(request *wire.Append, reply func(*wire.Response)) {
	if failure := s.checkRestored(); failure != nil {
		reply(&wire.Response{Error: failure})
		return
	}
	switch command := request.Attempt.Command; {
	case command == wire.AttemptCommand_ATTEMPT_COMMAND_REFUSE:
		pending := &pendingReply{split: s, reply: reply}
		s.refuseRequest(request, &pending.response)
		s.awaitReply(pending)
	case !s.env.ClusterVersion.IsAtLeast(version.Cluster6):
		reply(&wire.Response{})
	case command == wire.AttemptCommand_ATTEMPT_COMMAND_CLAIM:
		s.claimAppend(request, reply)
	case command == wire.AttemptCommand_ATTEMPT_COMMAND_PUBLISH:
		// This and the next answer must not wait for a commit, which would follow that of the slow edit itself.
		reply(s.publishAppend(request))
	default:
		reply(s.findAppend(request))
	}
}

func (s *Split) refuseRequest(request *wire.Append, response *wire.Response) {
	counts := s.getFenceCounts()
	// An accepted attempt would have removed the entry.
	index := findRefusalIndex(counts, request)
	isStillRefused := index >= 0 && counts.RefusedEdits[index].Count == request.Attempt.FenceCount
	response.AttemptResult = &wire.AttemptResult{MayBeApplied: !isStillRefused && s.pipeline.state.Seq != request.Attempt.CheckedSeq}
	if s.env.ClusterVersion.IsFinalized() {
		response.FenceCount = getAppendCount(counts) + 1
		s.changeFenceCounts(func(counts *wire.FenceCounts) { s.pipeline.recordRefusal(counts, request, response.FenceCount) })
	}
}

// findUnanswered returns the first entry that has not expired and that isMatch accepts, or nil.
func (s *Split) findUnanswered(counts *wire.FenceCounts, isMatch func(*wire.UnansweredAppend) bool) *wire.UnansweredAppend {
	for _, entry := range counts.GetUnansweredAppends() {
		if !s.isExpired(entry) && isMatch(entry) {
			return entry
		}
	}
	return nil
}

func (s *Split) findUnansweredByID(counts *wire.FenceCounts, clientID string) *wire.UnansweredAppend {
	return s.findUnanswered(counts, func(entry *wire.UnansweredAppend) bool { return entry.ClientId == clientID })
}

func (s *Split) isExpired(entry *wire.UnansweredAppend) bool {
	return entry.ExpiresAtMs < s.env.Clock.AgreedTime().UnixMilli()
}

// storeUnanswered adds or renews the entry of clientID, and drops those that have expired.
func (s *Split) storeUnanswered(attempt *wire.RequestAttempt, clientID string, claimID uint64) *wire.AttemptResult {
	stored := &wire.UnansweredAppend{
		RequestHash: attempt.RequestHash, ClientId: clientID, ClaimId: claimID, ExpiresAtMs: s.env.Clock.AgreedTime().UnixMilli() + attempt.LifetimeMs,
	}
	s.changeFenceCounts(func(counts *wire.FenceCounts) {
		others := slices.DeleteFunc(counts.UnansweredAppends, func(entry *wire.UnansweredAppend) bool { return entry.ClientId == clientID || s.isExpired(entry) })
		counts.UnansweredAppends = append(others, stored)
	})
	return &wire.AttemptResult{ClientId: clientID}
}

// findAppend returns an ack without confirming the owner, which the claim does.
func (s *Split) findAppend(request *wire.Append) *wire.Response {
	counts := s.getFenceCounts()
	entry := s.findUnansweredByID(counts, request.ClientId)
	if entry == nil {
		entry = s.findUnanswered(counts, func(entry *wire.UnansweredAppend) bool {
			return entry.RequestHash == request.Attempt.RequestHash && entry.ClaimId == 0
		})
	}
	response := &wire.Response{AttemptResult: &wire.AttemptResult{Epoch: s.log.Term()}}
	if entry == nil {
		return response
	}
	response.AttemptResult.ClientId = s.storeUnanswered(request.Attempt, entry.ClientId, entry.ClaimId).ClientId
	if applied := s.clients.findClient(entry.ClientId).getApplied(); len(applied) > 0 && applied[0].seq <= s.state.Seq {
		response.Acks = s.completeAcks([]*wire.Ack{{FirstSeq: applied[0].seq, Count: 1}})
	}
	return response
}

// isAttemptVoid reports whether an earlier owner may have lost the entry of request, or has searched outdated entries for it.
// A repetition may then use another client ID.
func (s *Split) isAttemptVoid(author *client, request *wire.Append) bool {
	return request.AttemptEpoch != 0 && request.AttemptEpoch != s.log.Term() && author.getNextClientSeq() == 1 &&
		s.findUnansweredByID(s.getFenceCounts(), request.ClientId) == nil
}

func (s *Split) publishAppend(request *wire.Append) *wire.Response {
	counts := s.getFenceCounts()
	entry := s.findUnansweredByID(counts, request.ClientId)
	if entries := counts.GetUnansweredAppends(); entry == nil && len(entries) >= maxUnansweredAppendCount && !slices.ContainsFunc(entries, s.isExpired) {
		return &wire.Response{AttemptResult: &wire.AttemptResult{}}
	}
	return &wire.Response{AttemptResult: s.storeUnanswered(request.Attempt, request.ClientId, entry.GetClaimId())}
}

// claimAppend keeps the entry, so that a late command cannot publish the edit again.
func (s *Split) claimAppend(request *wire.Append, reply func(*wire.Response)) {
	claimID, entry := request.Attempt.ClaimId, s.findUnansweredByID(s.getFenceCounts(), request.ClientId)
	pending := &pendingReply{split: s, reply: reply, response: wire.Response{AttemptResult: &wire.AttemptResult{}}}
	switch {
	case s.findUnansweredByID(s.state.FenceCounts, request.ClientId).GetClaimId() == claimID:
		// The repetition of a committed claim does not wait for the slow edits of other clients.
		s.log.ReplyWhenConfirmed(reply, func() *wire.Response {
			return &wire.Response{AttemptResult: &wire.AttemptResult{ClientId: request.ClientId}}
		})
		return
	case entry == nil:
		pending.response.Error = wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"an edit with this body is stored, but the document does not know whether an equal request has received its ack")
	case entry.ClaimId == 0 || entry.ClaimId == claimID:
		pending.response.AttemptResult = s.storeUnanswered(request.Attempt, request.ClientId, claimID)
	}
	s.awaitReply(pending)
}
