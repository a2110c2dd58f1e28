package document

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/bivane/fabric/internal/format/wire"
)

// An HTTP client repeats an append by itself, perhaps at another node, and nothing in the repetition says that an
// earlier attempt exists. So every refusal that a later state could overturn needs a fence. Raising the count of all
// appends would let one faulty client delay every editor, so this fence excludes only the refused client_seq.

const (
	// maxRefusedEditCount bounds FenceCounts.RefusedEdits. An evicted entry fences every HTTP append whose gateway
	// has an older count, unless refusalBounds knows the client.
	maxRefusedEditCount  = 64
	maxRefusalBoundCount = 4096
)

// refusalBounds holds, for each client that the fence has excluded, a count that none of its refusals exceeds.
// The excluded attempt brings that count to its gateway, so the client's next attempts pass however many refusals of
// other clients are evicted meanwhile. The bounds last for one ownership. Losing one costs its client a retry.
type refusalBounds struct {
	counts *simplelru.LRU[uint64, uint64]
	// evictedCounts has, for each remainder of an edit's hash, a count that no evicted refusal exceeds. It is nil until counts
	// is full, and then lets any number of clients pass, unless a refusal with the same remainder precedes each of their attempts.
	evictedCounts *[maxRefusalBoundCount]uint64
}

// findEvictedCount returns a count of at most counts.EvictedRefusal that no evicted refusal of request exceeds.
func (b *refusalBounds) findEvictedCount(counts *wire.FenceCounts, request *wire.Append) uint64 {
	lowest := counts.GetEvictedRefusal()
	if bound, isKnown := b.get(request); isKnown {
		lowest = min(lowest, bound)
	}
	if b.evictedCounts != nil {
		lowest = min(lowest, b.evictedCounts[hashEdit(request)%maxRefusalBoundCount])
	}
	return lowest
}

func (b *refusalBounds) add(counts *wire.FenceCounts, request *wire.Append) {
	if b.counts == nil {
		b.counts, _ = simplelru.NewLRU[uint64, uint64](maxRefusalBoundCount, nil)
	}
	if key := hashClient(request); !b.counts.Contains(key) {
		b.counts.Add(key, getAppendCount(counts))
	}
	if b.evictedCounts == nil && b.counts.Len() == maxRefusalBoundCount {
		b.evictedCounts = (*[maxRefusalBoundCount]uint64)(slices.Repeat([]uint64{counts.GetEvictedRefusal()}, maxRefusalBoundCount))
	}
}

func (b *refusalBounds) get(request *wire.Append) (count uint64, isKnown bool) {
	if b.counts == nil {
		return 0, false
	}
	return b.counts.Get(hashClient(request))
}

func (b *refusalBounds) remove(request *wire.Append) {
	if b.counts != nil {
		b.counts.Remove(hashClient(request))
	}
}

// isRepeatedByClient reports whether request, which may be nil, is an HTTP append with a client_id.
func isRepeatedByClient(request *wire.Append) bool {
	return request != nil && request.PersonId == 0 && !request.IsAnonymous && len(request.Edits) == 1 &&
		request.Flags == 0 && request.SnapshotGuard == nil
}

// dependsOnDocument is false for a refusal that no later edit or snapshot changes.
func dependsOnDocument(failure *wire.Error) bool {
	switch failure.Code {
	case wire.ErrorCode_ERROR_CODE_INVALID_REQUEST, wire.ErrorCode_ERROR_CODE_DELETED, wire.ErrorCode_ERROR_CODE_CLIENT_ID_TAKEN,
		wire.ErrorCode_ERROR_CODE_CLIENT_SEQ_REUSED, wire.ErrorCode_ERROR_CODE_ALREADY_APPLIED, wire.ErrorCode_ERROR_CODE_CLIENT_EXPIRED:
		return false
	default:
		return true
	}
}

func hashClient(request *wire.Append) uint64 {
	if request.Attempt != nil {
		return request.Attempt.RequestHash
	}
	return xxhash.Sum64String(request.ClientId)
}

func hashEdit(request *wire.Append) uint64 {
	if request.Attempt != nil {
		return request.Attempt.RequestHash
	}
	return xxhash.Sum64(binary.BigEndian.AppendUint64([]byte(request.ClientId), request.FirstClientSeq))
}

// findRefusalIndex returns the index of request in counts.RefusedEdits, or -1.
func findRefusalIndex(counts *wire.FenceCounts, request *wire.Append) int {
	if len(counts.GetRefusedEdits()) == 0 {
		return -1
	}
	hash := hashEdit(request)
	return slices.IndexFunc(counts.RefusedEdits, func(refused *wire.RefusedEdit) bool { return refused.EditHash == hash })
}

// findRefusalCount returns the lowest count with which request cannot precede a refusal of its edit.
func (p *pipeline) findRefusalCount(request *wire.Append) uint64 {
	counts := p.state.FenceCounts
	if index := findRefusalIndex(counts, request); index >= 0 {
		return counts.RefusedEdits[index].Count
	}
	return p.refusalBounds.findEvictedCount(counts, request)
}

// checkRefusal returns an error if request, whose attempt has started with count, may precede a refusal of its edit.
func (p *pipeline) checkRefusal(request *wire.Append, count uint64) *wire.Error {
	if count >= p.findRefusalCount(request) {
		return nil
	}
	p.refusalBounds.add(p.state.FenceCounts, request)
	// The gateway would repeat a fenced attempt, but only the client knows whether it still wants this edit.
	return wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "the request may be an earlier attempt of a refused append; repeat it if it is not")
}

func (p *pipeline) recordRefusal(counts *wire.FenceCounts, request *wire.Append, count uint64) {
	p.refusalBounds.remove(request)
	forgetRefusal(counts, request)
	counts.RefusedEdits, counts.LastRefusal = append(counts.RefusedEdits, &wire.RefusedEdit{EditHash: hashEdit(request), Count: count}), count
	if len(counts.RefusedEdits) > maxRefusedEditCount {
		evicted := counts.RefusedEdits[0]
		counts.RefusedEdits, counts.EvictedRefusal = counts.RefusedEdits[1:], evicted.Count
		if evictedCounts := p.refusalBounds.evictedCounts; evictedCounts != nil {
			evictedCounts[evicted.EditHash%maxRefusalBoundCount] = evicted.Count
		}
	}
}

// forgetAccepted drops the refusal of an edit that has been accepted. The client's window answers its late attempts.
func (p *pipeline) forgetAccepted(request *wire.Append) {
	if findRefusalIndex(p.state.FenceCounts, request) >= 0 {
		p.split.changeFenceCounts(func(counts *wire.FenceCounts) { forgetRefusal(counts, request) })
	}
}

func forgetRefusal(counts *wire.FenceCounts, request *wire.Append) {
	if index := findRefusalIndex(counts, request); index >= 0 {
		counts.RefusedEdits = slices.Delete(counts.RefusedEdits, index, index+1)
	}
}
