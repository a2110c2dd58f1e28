package cache

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/serving/service"
)

const (
	// downloadLifetime is how long a download may take for its next range, and downloadStartDelay for its first.
	downloadLifetime, downloadStartDelay = time.Minute, time.Second
	// downloadHeadroomBytes stay free beside the snapshots that are being downloaded.
	downloadHeadroomBytes = 64 << 20
)

// isDownloaded reports whether a client is reading s in ranges. The cache then keeps s until it needs the memory, also if
// a newer snapshot has replaced it at the replicas.
func (s *segment) isDownloaded() bool { return s.document.cache.env.Clock.Now() < s.downloadedUntil }

// ReadRange returns a copy of a range of a snapshot, or nil if neither the cache nor the node's replica has it.
// It adds nothing to the cache, whose unit is the whole snapshot.
func (c *Cache) ReadRange(key string, request *wire.Request) []byte {
	read := request.GetReadRange()
	start := Position{HistoryID: request.HistoryId, SnapshotIndex: read.SnapshotIndex, Seq: read.SnapshotSeq}
	if read.SnapshotIndex == 0 || read.Offset >= service.MaxDocumentBytes {
		return nil
	}
	offset := int(read.Offset)
	if d := c.documents[key]; d != nil {
		if s := d.findSegment(start); s != nil && s.missingBytes == 0 && offset < len(s.snapshot.Data) {
			s.downloadedUntil = c.env.Clock.Now() + downloadLifetime
			// A slice would keep the whole snapshot after its eviction.
			return slices.Clone(s.snapshot.Data[offset:min(offset+service.RangeBytes, len(s.snapshot.Data))])
		}
	}
	var data []byte
	for start.Offset = offset; len(data) < service.RangeBytes; start.Offset = offset + len(data) {
		page, fragment := c.sources.ReadReplica(key, start, start.Seq)
		piece, skippedBytes := page.GetSnapshot().GetData(), start.Offset-int(fragment.GetOffset())
		if skippedBytes >= len(piece) {
			return nil
		}
		piece = piece[skippedBytes:]
		data = append(slices.Grow(data, service.RangeBytes-len(data)), piece[:min(len(piece), service.RangeBytes-len(data))]...)
		if uint64(offset+len(data)) >= fragment.GetTotalBytes() {
			break
		}
	}
	return data
}
