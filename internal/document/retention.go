package document

import (
	"cmp"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host/timeouts"
	"github.com/bivane/fabric/internal/serving/service"
)

// A document keeps a window for every client that can repeat an edit (I4). Watermarks, which are compared with the
// seq of a client's last edit, bound the rest. They apply only to expirable windows.
//
//   - Behind Trimmed, a window has only its last few receipts.
//   - Behind ExpiredRequests, the window of an anonymous append expires.
//   - Behind Expired, disk format 3 has let the windows of other clients expire too. It never rises again.
//
// If an edit was applied before, its seq is above its known_seq. So if known_seq has reached the client's
// expiry watermark, the edit's window still exists.
//
// Safety does not depend on when the watermarks advance (I1). They do so through the log, and a window is
// compared with them whenever it is read, so all replicas agree however far each has swept its store.

const (
	trimmedWindowSize = 4
	// With these steps, the receipts that can be trimmed and the windows that can expire take at most about 3 MB.
	trimStepCount   = 32 << 10
	expiryStepCount = 8 << 10
	// minExpiryInterval lets a crowd that writes at once retry its edits before any of them can expire.
	minExpiryInterval = 2 * timeouts.Request
	// A checkpoint sweeps sweptPerEdit windows for each edit since the last one, within these bounds.
	sweptPerEdit, minSweptCount, maxSweptCount = 8, 64, 4096
)

func (t *clientTable) getExpiredSeq() uint64 { return t.state.ClientRetention.GetExpired().GetSeq() }

// getForgottenSeq returns the seq up to which the edits of clientID may have no window.
func (t *clientTable) getForgottenSeq(clientID string) uint64 {
	if service.IsRequestClientID(clientID) {
		return t.state.ClientRetention.GetExpiredRequests().GetSeq()
	}
	return t.getExpiredSeq()
}

// applyRetention drops the applied receipts of author that are behind the watermarks, and reports whether it had any.
func (t *clientTable) applyRetention(author *client) bool {
	appliedCount := len(author.getApplied())
	switch retention := t.state.ClientRetention; {
	case retention == nil || appliedCount == 0 || !author.isExpirable:
		return false
	case author.getLastSeq() <= t.getForgottenSeq(author.id):
		author.clearWindow()
	case appliedCount > trimmedWindowSize && author.getLastSeq() <= retention.Trimmed.GetSeq():
		author.receipts = author.receipts[appliedCount-trimmedWindowSize:]
	default:
		return false
	}
	return true
}

// getKnownSeq returns 0 also for a seq that the document has not reached, which proves nothing.
func (p *pipeline) getKnownSeq(request *wire.Append) uint64 {
	if request.GetKnownSeq() > p.state.Seq {
		return 0
	}
	return request.GetKnownSeq()
}

// allowsRetention reports whether an edit of request leaves the window of author expirable.
//
// A client without known_seq has not said that it handles already_applied, so it needs every ack. An anonymous
// append with a known_seq of 0 must keep its window, because its gateway may replace that value in a retry.
func (p *pipeline) allowsRetention(author *client, request *wire.Append) bool {
	if service.IsRequestClientID(author.id) {
		return request.IsAnonymous && p.getKnownSeq(request) > 0
	}
	return request.KnownSeq != nil
}

// checkUnknownClient returns why the edit clientSeq of author, which has no window, may not be new.
func (p *pipeline) checkUnknownClient(author *client, clientSeq uint64, request *wire.Append) *wire.Error {
	knownSeq, forgottenSeq := p.getKnownSeq(request), p.split.clients.getForgottenSeq(author.id)
	switch {
	case service.IsRequestClientID(author.id) && request.IsAnonymous:
		// A late attempt with a known_seq of 0 is refused from the first step on, when forgottenSeq is still 0.
		if p.split.state.ClientRetention.GetExpiredRequests() == nil {
			return nil
		}
	case forgottenSeq == 0:
		return nil
	case service.IsRequestClientID(author.id):
		return newExpiryError(author, forgottenSeq)
	case clientSeq > 1 && !request.IsFirstUnacknowledged && (request.AllowsAlias || request.RefusesAlias):
		// The edit has overtaken an earlier one of its session, which sends it again after the gap is reported.
		return nil
	case clientSeq > 1 && !p.canResumeWindow(author, request):
		return newExpiryError(author, forgottenSeq)
	case request.KnownSeq == nil:
		// Nothing distinguishes this edit from the first one of a new client, which must not be refused for ever.
		return nil
	}
	if knownSeq == 0 {
		failure := wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"known_seq is %d, and a document with this many clients needs a recent one, such as %d", request.GetKnownSeq(), p.split.state.Seq)
		failure.RetryAfterMs = 1
		return failure
	}
	if knownSeq < forgottenSeq {
		return newExpiryError(author, forgottenSeq)
	}
	return nil
}

func newExpiryError(author *client, forgottenSeq uint64) *wire.Error {
	return wire.NewError(wire.ErrorCode_ERROR_CODE_CLIENT_EXPIRED,
		"client_id %q may be among the clients that the document has forgotten up to seq %d; the edit may have been applied", author.id, forgottenSeq)
}

// canResumeWindow reports whether request may continue an expired window of author, if its known_seq is recent.
func (p *pipeline) canResumeWindow(author *client, request *wire.Append) bool {
	return request.IsFirstUnacknowledged && request.KnownSeq != nil && p.split.clients.getForgottenSeq(author.id) > 0
}

// proposeRetention adds a step of the watermarks to command, if one is due and none is in the pipeline.
func (p *pipeline) proposeRetention(command *wire.DocumentCommand) {
	counts, state := &p.split.clients.counts, p.state
	isExpiryDue := counts.StartedCount >= expiryStepCount && p.split.env.Clock.Now() >= p.nextExpiryAt
	if counts.UntrimmedCount < trimStepCount && !isExpiryDue || getStepSeq(state.ClientRetention) > getStepSeq(p.split.state.ClientRetention) {
		return
	}
	next := p.copyRetention()
	if counts.UntrimmedCount >= trimStepCount {
		next.Trimmed = &wire.Watermark{Seq: next.Trimmed.GetNextSeq(), NextSeq: state.Seq}
	}
	if isExpiryDue {
		p.nextExpiryAt = p.split.env.Clock.Now() + minExpiryInterval
		next.ExpiredRequests = &wire.Watermark{Seq: next.ExpiredRequests.GetNextSeq(), NextSeq: state.Seq}
	}
	state.ClientRetention, command.ClientRetention = next, next
}

// copyRetention returns the watermarks at the end of the pipeline, for a command that changes them.
func (p *pipeline) copyRetention() *wire.ClientRetention {
	return cmp.Or(p.state.ClientRetention.CloneVT(), &wire.ClientRetention{})
}

// getStepSeq returns the document's seq at the last step of a watermark.
func getStepSeq(retention *wire.ClientRetention) uint64 {
	return max(retention.GetTrimmed().GetNextSeq(), retention.GetExpiredRequests().GetNextSeq())
}

func (t *clientTable) setRetention(next *wire.ClientRetention) {
	if next.Trimmed.GetNextSeq() > t.state.ClientRetention.GetTrimmed().GetNextSeq() {
		t.counts.UntrimmedCount = 0
	}
	if next.ExpiredRequests.GetNextSeq() > t.state.ClientRetention.GetExpiredRequests().GetNextSeq() {
		t.counts.StartedCount = 0
	}
	t.state.ClientRetention, t.counts.NeedsSweep = next, true
}

// getPermanentBytes estimates what the store keeps of the client for ever.
func (c *client) getPermanentBytes() uint64 {
	const windowBytes, receiptBytes = 36, 11
	receiptCount := len(c.getApplied())
	if receiptCount == 0 || c.isExpirable && service.IsRequestClientID(c.id) {
		return 0
	}
	if c.isExpirable {
		receiptCount = min(receiptCount, trimmedWindowSize)
	}
	return uint64(windowBytes + len(c.id) + len(c.appliedSubject) + receiptBytes*receiptCount)
}

// sweepWindows applies the watermarks to the next stored windows. A sweep keeps pace with the edits that
// make the watermarks advance, and is a short step of each checkpoint.
func (t *clientTable) sweepWindows() {
	// A checkpoint of dense batches writes more than maxSweptCount windows, and the sweep must not fall behind those.
	remainingCount := max(min(max(minSweptCount, sweptPerEdit*t.unsweptEditCount), maxSweptCount), t.unsweptEditCount)
	t.unsweptEditCount = 0
	if len(t.counts.SweepCursor) == 0 {
		if !t.counts.NeedsSweep {
			return
		}
		t.counts.SweepCursor, t.counts.NeedsSweep = []byte(clientPrefix), false
	}
	var changed []*client
	var nextCursor []byte
	t.values.Scan(string(t.counts.SweepCursor), clientPrefix+"\xff", func(name, value []byte) bool {
		if remainingCount--; remainingCount < 0 {
			nextCursor = append(nextCursor, name...)
			return false
		}
		if stored := decodeClient(name, value); t.applyRetention(stored) {
			changed = append(changed, stored)
		}
		return true
	})
	t.counts.SweepCursor = nextCursor
	for _, stored := range changed {
		t.storeWindow(stored)
	}
}

// markExpirable marks the last edit of the batch.
func (b *batch) markExpirable() {
	index, mask := len(b.command.Edits)-1, &b.command.ExpirableMask
	for len(*mask) <= index/8 {
		*mask = append(*mask, 0)
	}
	(*mask)[index/8] |= 1 << (index % 8)
}

func isEditExpirable(command *wire.DocumentCommand, index int) bool {
	return index/8 < len(command.ExpirableMask) && command.ExpirableMask[index/8]&(1<<(index%8)) != 0
}
