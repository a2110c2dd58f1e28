// Package download sends a stored snapshot to a client without holding it in memory.
//
// A download that holds its snapshot survives the snapshot's replacement, however slow it is. But a few of those
// would take all of a node's memory. The others read their snapshot again, in ranges, as fast as their client takes it.
package download

import (
	"context"
	"io"
	"time"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/version"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/gateway/capacity"
	"github.com/bivane/fabric/internal/gateway/step"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/host/timeouts"
	"github.com/bivane/fabric/internal/serving/service"
)

const (
	// pendingRangeCount ranges are in flight, which allows 10 MB/s from an owner that is 100 ms away.
	pendingRangeCount = 4
	// MemoryBytes is what a Snapshot holds while it is read.
	MemoryBytes = (pendingRangeCount + 1) * service.RangeBytes
	// minSnapshotBytes is the size from which reading in ranges saves memory.
	minSnapshotBytes = 2 * MemoryBytes
	// A snapshot above maxSmallBytes is held only if the cache can still load any other.
	maxSmallBytes = 2 * protocol.MaxMessageBytes
)

// Source reads the snapshots of one gateway.
type Source struct {
	Service service.Service
	Gate    *capacity.Gate
	// ClusterVersion is closed if it is nil. An owner of release 0.3.0 serves no range.
	ClusterVersion *version.Gate
}

// CanDetach reports whether page has a snapshot that is worth reading in ranges. One that a gateway has merged has no index.
func (s Source) CanDetach(page *wire.Page) bool {
	return len(page.Snapshot.GetData()) >= minSnapshotBytes && page.SnapshotIndex != 0 && s.ClusterVersion != nil && s.ClusterVersion.IsFinalized()
}

// MustDetach reports whether holding the snapshot of page could exclude another document. A smaller snapshot
// is detached only once the memory budget has refused it, because its readers share one encoding.
func (s Source) MustDetach(page *wire.Page) bool {
	data := page.Snapshot.GetData()
	return len(data) > maxSmallBytes && s.CanDetach(page) && !s.Gate.CanHoldBesideDocument(data)
}

// Detach returns a reader of the snapshot of page, which keeps no reference to page. It fails once ctx has ended.
func (s Source) Detach(ctx context.Context, documentID string, tenant admission.Tenant, page *wire.Page) *Snapshot {
	return &Snapshot{
		Seq: page.Snapshot.Seq, SizeBytes: len(page.Snapshot.Data),
		ctx: ctx, service: service.TenantService{Service: s.Service, Tenant: tenant},
		documentID: documentID, historyID: page.HistoryId, snapshotIndex: page.SnapshotIndex,
	}
}

// Snapshot is an io.Reader of the data of a stored snapshot. It fails if no node has that any more.
type Snapshot struct {
	Seq       uint64
	SizeBytes int

	ctx                      context.Context
	service                  service.Service
	documentID               string
	historyID, snapshotIndex uint64
	// pending has the ranges before requestedBytes that follow unread, in order.
	pending        []chan rangeResult
	requestedBytes int
	unread         []byte
}

type rangeResult struct {
	data    []byte
	failure *protocol.Error
}

// Read implements io.Reader.
func (s *Snapshot) Read(buffer []byte) (int, error) {
	if len(s.unread) == 0 {
		for ; len(s.pending) < pendingRangeCount && s.requestedBytes < s.SizeBytes; s.requestedBytes += service.RangeBytes {
			result, offset := make(chan rangeResult, 1), s.requestedBytes
			s.pending = append(s.pending, result)
			go func() { result <- s.readRange(offset) }()
		}
		if len(s.pending) == 0 {
			return 0, io.EOF
		}
		result := <-s.pending[0]
		if result.failure != nil {
			s.pending[0] <- result // Every later call fails too.
			return 0, result.failure
		}
		s.unread, s.pending = result.data, s.pending[1:]
	}
	count := copy(buffer, s.unread)
	s.unread = s.unread[count:]
	return count, nil
}

// readRange outlasts a failover or a move of the document.
func (s *Snapshot) readRange(offset int) rangeResult {
	for deadline := time.Now().Add(timeouts.Recovery); ; {
		read := &wire.ReadRange{SnapshotIndex: s.snapshotIndex, SnapshotSeq: s.Seq, Offset: uint64(offset)}
		response, failure := step.Submit(s.ctx, s.service, s.documentID, &wire.Request{HistoryId: s.historyID, Operation: &wire.Request_ReadRange{ReadRange: read}})
		if failure == nil && len(response.RangeData) != min(service.RangeBytes, s.SizeBytes-offset) {
			failure = protocol.NewError(protocol.CodeInvalidRequest, "the range at offset %d of %d bytes has %d bytes", offset, s.SizeBytes, len(response.RangeData))
		}
		if !failure.GetRetryable() || s.ctx.Err() != nil || time.Now().After(deadline) {
			return rangeResult{response.GetRangeData(), failure}
		}
		time.Sleep(time.Duration(failure.RetryAfterMs) * time.Millisecond)
	}
}
