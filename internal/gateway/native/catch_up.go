package native

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/host/timeouts"
	"github.com/bivane/fabric/internal/serving/service"
)

const mergeRetryDelay = time.Second

var errSlowMerge = protocol.NewError(protocol.CodeUnavailable, "the document's edits are still being merged")

// YjsMerger replaces the edits that a session has missed with a snapshot, which has no deleted Yjs content. head is the
// result of the session's first read. vector is nil unless the client has sent Open.yjs_state_vector.
type YjsMerger interface {
	// NeedsMerge reports whether the session must call MergePage. It runs on the event loop.
	NeedsMerge(options *service.OpenOptions, vector yjs.StateVector, head *wire.Page) bool
	// MergePage returns a page whose snapshot has reached head.Seq, or nil if the session may have the stored edits.
	MergePage(ctx context.Context, options *service.OpenOptions, vector yjs.StateVector, head *wire.Page) (*wire.Page, *protocol.Error)
}

// catchUp is what a session needs until its first page. The event loop owns it.
type catchUp struct {
	options service.OpenOptions
	vector  yjs.StateVector
	// head is nil until the session is open.
	head *wire.Page
}

// mergeProgress describes the merge that replaces a session's first pages.
type mergeProgress struct {
	// seq is 0 or the end of the merged page. The subscription still delivers the edits before it.
	seq atomic.Uint64
	// cancel is nil until the merge starts. connection.mutex guards it.
	cancel context.CancelFunc
}

func parseStateVector(open *protocol.Open) (yjs.StateVector, *protocol.Error) {
	if open.YjsStateVector == nil {
		return nil, nil
	}
	if !open.GetYjs() {
		return nil, protocol.NewError(protocol.CodeInvalidRequest, "yjs_state_vector requires yjs")
	}
	vector, err := yjs.ParseStateVector(open.YjsStateVector)
	if err != nil {
		return nil, protocol.NewError(protocol.CodeInvalidRequest, "yjs_state_vector is an %v", err)
	}
	return vector, nil
}

// omitMergedEdits returns the part of page that follows the merged page, or nil if there is none.
func (m *mergeProgress) omitMergedEdits(page *wire.Page) *wire.Page {
	seq := m.seq.Load()
	if seq == 0 || page.Snapshot.GetSeq() > seq || page.Snapshot == nil && page.Edits[0].Seq > seq {
		return page
	}
	if len(page.Edits) == 0 || page.Edits[len(page.Edits)-1].Seq <= seq {
		return nil
	}
	return page.CopyHeader(page.Edits[seq+1-page.Edits[0].Seq:])
}

// deliverMergedPage sends storedPage or its replacement. It runs while the subscription is paused, and then resumes it.
// The session stays open after a retryable failure, so that its appends continue.
func (s *session) deliverMergedPage(pending *catchUp, storedPage *wire.Page) {
	c := s.connection
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	if !c.withSession(s.id, func(*session) { s.merge.cancel = cancel }) {
		return
	}
	defer s.finishOpen()
	for ; ctx.Err() == nil; time.Sleep(mergeRetryDelay) {
		timer := time.AfterFunc(timeouts.RequestDeadline, func() { s.sendStalled(errSlowMerge) })
		page, failure := c.config.YjsMerger.MergePage(ctx, &pending.options, pending.vector, pending.head)
		timer.Stop()
		switch {
		case ctx.Err() != nil:
			return
		case failure == nil && page == nil:
			s.deliverLargePage(storedPage)
			return
		case failure == nil:
			s.merge.seq.Store(page.Seq)
			s.deliverLargePage(page)
			return
		case s.endsSession(failure):
			c.withSession(s.id, func(*session) { s.endSession(failure) })
			return
		}
		s.sendStalled(failure)
	}
}
