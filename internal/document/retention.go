package document

import (
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host/timeouts"
)

// A document forgets its past clients in two steps, by the seq of each client's last edit. Behind one
// watermark a window is trimmed, which costs only the acks or the hashes of its older edits.
// Behind the other it expires, if each of its edits came with a known_seq.
//
// Expiry keeps I4. If an edit was applied before, its seq is above its known_seq. So if known_seq has
// reached the watermark, the edit's window still exists. An older known_seq is refused unless the client has
// a window, which knows its last client_seq even if it was resumed after an expiry.
//
// Safety does not depend on when the watermarks advance (I1). They do so through the log, and a window is
// compared with them whenever it is read, so all replicas agree however far each has swept its store.

const (
	// A trimmed window keeps trimmedWindowSize edits if it is expirable, and otherwise lastHashCount last hashes.
	trimmedWindowSize, lastHashCount = 4, 2
	// With these steps, the windows that can be trimmed or can expire take at most about 3 MB.
	trimStepCount   = 32 << 10
	expiryStepCount = 8 << 10
	// minExpiryInterval lets a crowd that writes at once retry its edits before any of them can expire.
	minExpiryInterval = 2 * timeouts.Request
	// The windows that never expire count toward the document's size beyond freePermanentBytes.
	freePermanentBytes = 4 << 20
	// A checkpoint sweeps sweptPerEdit windows for each edit since the last one, within these bounds.
	sweptPerEdit, minSweptCount, maxSweptCount = 8, 64, 4096
)

func (t *clientTable) getExpiredSeq() uint64 { return t.state.ClientRetention.GetExpired().GetSeq() }

// applyRetention drops the applied receipts of author that are behind the watermarks, and reports whether it had any.
func (t *clientTable) applyRetention(author *client) bool {
	appliedCount := len(author.getApplied())
	switch retention := t.state.ClientRetention; {
	case retention == nil || appliedCount == 0:
		return false
	case author.isExpirable && author.getLastSeq() <= t.getExpiredSeq():
		author.clearWindow()
	case appliedCount > trimmedWindowSize && author.getLastSeq() <= retention.Trimmed.GetSeq():
		return author.trimWindow()
	default:
		return false
	}
	return true
}

// trimWindow reports whether it has changed a window of more than trimmedWindowSize edits.
//
// A client without known_seq may be the first release's library, which needs the ack of every retry. Its window
// therefore loses only hashes, which are most of its size. The first one detects a client that starts again at 1.
func (c *client) trimWindow() (hasChanged bool) {
	applied := c.getApplied()
	if c.isExpirable {
		c.receipts = c.receipts[len(applied)-trimmedWindowSize:]
		return true
	}
	for index := 1; index < len(applied)-lastHashCount; index++ {
		hasChanged = hasChanged || applied[index].hash != 0
		applied[index].hash = 0
	}
	return hasChanged
}

// checkTrimmedRetry refuses a request that repeats edits without a hash, unless it also repeats the lastHashCount
// edits after them. A library repeats all its unacknowledged edits together. Any other request may have other bytes.
func (c *client) checkTrimmedRetry(request *wire.Append) *wire.Error {
	missingHashCount := 0
	for offset, data := range request.Edits {
		clientSeq := request.FirstClientSeq + uint64(offset)
		if clientSeq >= c.getNextClientSeq() {
			break
		}
		if _, failure := findRetriedSeq(c, clientSeq, data); failure != nil {
			if missingHashCount == 0 {
				return nil
			}
			return failure
		}
		missingHashCount = max(missingHashCount-1, 0)
		if first, _ := c.findReceipt(clientSeq); first.hash == 0 {
			missingHashCount = lastHashCount
		}
	}
	if missingHashCount == 0 {
		return nil
	}
	return wire.NewError(wire.ErrorCode_ERROR_CODE_ALREADY_APPLIED,
		"client_seq %d was applied, and the document can no longer compare the request with the applied edits", request.FirstClientSeq)
}

// getKnownSeq returns 0 also for a seq that the document has not reached, which proves nothing.
func (s *Split) getKnownSeq(request *wire.Append) uint64 {
	if request.GetKnownSeq() > s.pipeline.state.Seq {
		return 0
	}
	return request.GetKnownSeq()
}

// checkKnownSeq returns why an edit of request that is not in its client's window may not be new.
//
// A client may replace a known_seq of 0 when it repeats an edit. That is safe because an edit which is applied
// with 0 makes its window permanent, and because a late attempt with 0 is refused once any window can have expired.
func (s *Split) checkKnownSeq(author *client, request *wire.Append) *wire.Error {
	switch knownSeq, expired := s.getKnownSeq(request), s.state.ClientRetention.GetExpired(); {
	case expired == nil || request.KnownSeq == nil:
		return nil
	case knownSeq == 0:
		failure := wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"known_seq is %d, and a document with this many clients needs a recent one, such as %d", *request.KnownSeq, s.state.Seq)
		failure.RetryAfterMs = 1
		return failure
	case knownSeq < expired.Seq && author.getNextClientSeq() == 1:
		return wire.NewError(wire.ErrorCode_ERROR_CODE_CLIENT_EXPIRED,
			"known_seq is %d, and the document has forgotten its clients up to seq %d; the edit may have been applied", knownSeq, expired.Seq)
	default:
		return nil
	}
}

// canResumeWindow reports whether request, which has passed checkKnownSeq, may continue an expired window of author.
func (s *Split) canResumeWindow(author *client, request *wire.Append) bool {
	return request.IsFirstUnacknowledged && request.KnownSeq != nil && author.getNextClientSeq() == 1 && s.clients.getExpiredSeq() > 0
}

// proposeRetention adds a step of the watermarks to command, if one is due and none is in the pipeline.
func (s *Split) proposeRetention(command *wire.DocumentCommand) {
	counts, applied, state := &s.clients.counts, s.state.ClientRetention, s.pipeline.state
	isExpiryDue := counts.StartedCount >= expiryStepCount && s.clock.Now() >= s.pipeline.nextExpiryAt
	if counts.UntrimmedCount < trimStepCount && !isExpiryDue || getStepSeq(state.ClientRetention) > getStepSeq(applied) {
		return
	}
	next := &wire.ClientRetention{Trimmed: applied.GetTrimmed(), Expired: applied.GetExpired()}
	if counts.UntrimmedCount >= trimStepCount {
		next.Trimmed = &wire.Watermark{Seq: next.Trimmed.GetNextSeq(), NextSeq: state.Seq}
	}
	if isExpiryDue {
		s.pipeline.nextExpiryAt = s.clock.Now() + minExpiryInterval
		next.Expired = &wire.Watermark{Seq: next.Expired.GetNextSeq(), NextSeq: state.Seq}
	}
	state.ClientRetention, command.ClientRetention = next, next
}

// getStepSeq returns the document's seq at the last step of either watermark.
func getStepSeq(retention *wire.ClientRetention) uint64 {
	return max(retention.GetTrimmed().GetNextSeq(), retention.GetExpired().GetNextSeq())
}

func (t *clientTable) setRetention(next *wire.ClientRetention) {
	if next.Trimmed.GetNextSeq() > t.state.ClientRetention.GetTrimmed().GetNextSeq() {
		t.counts.UntrimmedCount = 0
	}
	if next.Expired.GetNextSeq() > t.state.ClientRetention.GetExpired().GetNextSeq() {
		t.counts.StartedCount = 0
	}
	t.state.ClientRetention, t.counts.NeedsSweep = next, true
}

// getPermanentBytes estimates what the store keeps of the client for ever.
func (c *client) getPermanentBytes() uint64 {
	const windowBytes, receiptBytes = 36, 1
	if c.isExpirable || c.appliedClientSeq == 0 {
		return 0
	}
	return uint64(windowBytes + len(c.id) + len(c.appliedSubject) + receiptBytes*len(c.getApplied()))
}

// getChargedBytes returns how much the windows add to the document's size.
func (t *clientTable) getChargedBytes() uint64 {
	return max(t.counts.PermanentBytes, freePermanentBytes) - freePermanentBytes
}

// sweepWindows applies the watermarks to the next stored windows. A sweep keeps pace with the edits that
// make the watermarks advance, and is a short step of each checkpoint.
func (t *clientTable) sweepWindows() {
	remainingCount := min(max(minSweptCount, sweptPerEdit*t.unsweptEditCount), maxSweptCount)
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
