package cache

import (
	"cmp"

	"github.com/bivane/fabric/internal/format/wire"
)

// Position names a point in the immutable content of a document.
type Position struct {
	HistoryID uint64
	// SnapshotIndex is the log index of the snapshot that holds the position, or 0 among the edits.
	SnapshotIndex uint64
	// Seq is that of the snapshot, or else that of the previous edit.
	Seq uint64
	// Offset counts bytes of the data of the snapshot, or else of the edit after Seq.
	Offset int
}

// comparePositions ignores the offsets.
func comparePositions(a, b Position) int {
	return cmp.Or(cmp.Compare(a.HistoryID, b.HistoryID), cmp.Compare(a.SnapshotIndex, b.SnapshotIndex), cmp.Compare(a.Seq, b.Seq))
}

// skipEdits returns the position after editCount edits, or with 0 after the snapshot.
func (p Position) skipEdits(editCount int) Position {
	return Position{HistoryID: p.HistoryID, Seq: p.Seq + uint64(editCount)}
}

// skipContent returns the position after the content of page, which starts at p.
func (p Position) skipContent(page *wire.Page, fragment *wire.Fragment) Position {
	if fragment != nil {
		if p.Offset = int(fragment.Offset) + len(getFirstData(page)); p.Offset < int(fragment.TotalBytes) {
			return p
		}
	}
	return p.skipEdits(len(page.Edits))
}

func hasContent(page *wire.Page) bool { return page.GetSnapshot() != nil || len(page.GetEdits()) > 0 }

func getFirstData(page *wire.Page) []byte {
	if page.Snapshot != nil {
		return page.Snapshot.Data
	}
	return page.Edits[0].Data
}

// span is the content from a position up to and including the edit endSeq.
type span struct {
	Position
	endSeq uint64
}

func (s span) isEmpty() bool { return s.SnapshotIndex == 0 && s.Seq >= s.endSeq }

// isSmallPage reports whether page holds exactly the content of s, and too little to be worth caching.
// Most reads are like that, and passing them through the cache would double their cost.
func (s span) isSmallPage(page *wire.Page, fragment *wire.Fragment) bool {
	if fragment != nil || !hasContent(page) || (page.Snapshot != nil) != (s.SnapshotIndex != 0) || s.Seq+uint64(len(page.Edits)) != s.endSeq {
		return false
	}
	return (len(page.Edits) == 0 || page.Edits[0].Seq == s.Seq+1) && getMemoryBytes(page) < minRetainedBytes
}

// version is the history and the snapshot that a confirmation has named.
type version struct{ historyID, snapshotIndex, snapshotSeq uint64 }

func getVersion(confirmation *wire.Response) version {
	return version{confirmation.Page.HistoryId, confirmation.Page.SnapshotIndex, confirmation.SnapshotSeq}
}

// getPosition returns where a reader that has the seq after continues.
func (v version) getPosition(after uint64) Position {
	if after < v.snapshotSeq {
		return Position{HistoryID: v.historyID, SnapshotIndex: v.snapshotIndex, Seq: v.snapshotSeq}
	}
	return Position{HistoryID: v.historyID, Seq: after}
}

// describeGap is the inverse of parseGap.
func (v version) describeGap(start Position, gapEndSeq uint64) *wire.CachedContent {
	if start.SnapshotIndex != 0 {
		start.Seq = 0
	}
	return &wire.CachedContent{
		HistoryId: v.historyID, SnapshotIndex: v.snapshotIndex, SnapshotSeq: v.snapshotSeq,
		Seq: start.Seq, Offset: uint64(start.Offset), GapEndSeq: gapEndSeq,
	}
}

func parseGap(cached *wire.CachedContent) (version, Position) {
	v := version{cached.GetHistoryId(), cached.GetSnapshotIndex(), cached.GetSnapshotSeq()}
	start := v.getPosition(cached.GetSeq())
	start.Offset = int(cached.GetOffset())
	return v, start
}

// getSpan returns what the sender of read lacks of a document that has version v and lastSeq.
func (v version) getSpan(read *wire.Read, lastSeq uint64) span {
	needed := span{v.getPosition(read.After), lastSeq}
	if read.Limit != nil && needed.Seq < lastSeq {
		needed.endSeq = needed.Seq + min(uint64(*read.Limit), lastSeq-needed.Seq)
	}
	if cachedVersion, gapStart := parseGap(read.Cached); read.Cached != nil && cachedVersion == v {
		needed = span{gapStart, min(needed.endSeq, cmp.Or(read.Cached.GapEndSeq, lastSeq))}
	}
	return needed
}

func needsContent(read *wire.Read) bool { return read.Limit == nil || *read.Limit > 0 }

// getConfirmedSpan is getSpan for the document that confirmation describes.
func getConfirmedSpan(read *wire.Read, confirmation *wire.Response) span {
	if !needsContent(read) || read.SkipOpaque && confirmation.IsSnapshotOpaque || confirmation.MoreClients {
		return span{}
	}
	return getVersion(confirmation).getSpan(read, confirmation.Page.Seq)
}
