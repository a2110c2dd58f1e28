package session

import (
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/serving/service"
)

// maxMergedBytes is the size beyond which the bytes of a request cost far more than the request itself.
const maxMergedBytes = 64 << 10

func getNextClientSeq(edits *wire.Append) uint64 {
	return edits.FirstClientSeq + uint64(len(edits.Edits))
}

// mergeAppends returns one append that equals the first appendCount of queue, and modifies none of them.
func mergeAppends(queue []*queuedAppend) (merged *wire.Append, appendCount int) {
	merged = queue[0].edits
	if len(queue) == 1 {
		return merged, 1
	}
	sizeBytes := merged.SizeVT()
	for appendCount = 1; appendCount < len(queue) && queue[appendCount].isWaiting(); appendCount++ {
		next := queue[appendCount].edits
		if sizeBytes += next.SizeVT(); sizeBytes > maxMergedBytes || !canMerge(merged, next) {
			break
		}
		if appendCount == 1 {
			merged = merged.CloneVT()
		}
		merged.Edits = append(merged.Edits, next.Edits...)
		if next.GetKnownSeq() < merged.GetKnownSeq() {
			merged.KnownSeq = next.KnownSeq
		}
	}
	return merged, appendCount
}

// canMerge keeps a merged append within the client's window, so that a retry of it gets all its acks.
func canMerge(first, next *wire.Append) bool {
	hasCondition := first.ExpectedSeq != nil || next.ExpectedSeq != nil || first.CompactedSize != nil || next.CompactedSize != nil
	return !hasCondition && next.ClientId == first.ClientId && next.FirstClientSeq == getNextClientSeq(first) &&
		next.Flags == first.Flags && next.RequiresDocument == first.RequiresDocument && (next.KnownSeq == nil) == (first.KnownSeq == nil) &&
		next.AllowsAlias == first.AllowsAlias && next.TokenIssuedAt == first.TokenIssuedAt &&
		len(first.Edits)+len(next.Edits) <= service.ClientWindowSize
}

// splitResponse returns the response to the first editCount edits, and removes their acks from response.
// It modifies no ack, because those belong to the message of another node.
func splitResponse(response *wire.Response, editCount int) *wire.Response {
	part := &wire.Response{
		ForwardCount: response.ForwardCount, LookupHops: response.LookupHops, RedirectCount: response.RedirectCount, Created: response.Created,
		Page: response.Page,
	}
	response.Created, response.Page = false, nil
	remainingCount := uint32(editCount)
	for remainingCount > 0 && len(response.Acks) > 0 {
		ack := response.Acks[0]
		if response.Acks = response.Acks[1:]; ack.Count > remainingCount {
			response.Acks = append([]*wire.Ack{sliceAck(ack, remainingCount, ack.Count)}, response.Acks...)
			ack = sliceAck(ack, 0, remainingCount)
		}
		part.Acks = append(part.Acks, ack)
		remainingCount -= ack.Count
	}
	if remainingCount > 0 {
		part.Error = response.Error
	}
	return part
}

func sliceAck(ack *wire.Ack, start, end uint32) *wire.Ack {
	return &wire.Ack{
		FirstSeq: ack.FirstSeq + uint64(start), Count: end - start,
		Epoch: ack.Epoch, Owner: ack.Owner, StoredAt: ack.StoredAt, HistoryId: ack.HistoryId,
	}
}
