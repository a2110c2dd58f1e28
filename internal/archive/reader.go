package archive

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/document"
	"github.com/bivane/fabric/internal/document/duty"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/host/timeouts"
	"github.com/bivane/fabric/internal/serving/service"
)

// Reader answers reads of a document's history, in two steps. The owner confirms that the document exists, and says whether its
// log still has the version. If not, it first uploads what the archive lacks. The gateway then reads the document or the archive.
type Reader struct {
	env      *host.Environment
	duties   *duty.Scheduler
	registry *Registry
	service  service.Service
}

// ServeOwner runs the first step, at the owner.
func (r *Reader) ServeOwner(replica *replication.Replica, split *document.Split, read *wire.HistoryRead, reply func(*wire.Response)) {
	// An edit has its time from its acceptance, so one that is not committed yet may belong to the version.
	split.AwaitAccepted(func(isApplied bool) {
		if isApplied {
			r.confirmHead(replica, split, read, reply)
		} else {
			reply(replication.NewRedirect())
		}
	})
}

func (r *Reader) confirmHead(replica *replication.Replica, split *document.Split, read *wire.HistoryRead, reply func(*wire.Response)) {
	split.Confirm(&wire.Read{}, func(confirmed *wire.Response) {
		if confirmed.Error != nil {
			reply(confirmed)
			return
		}
		page := confirmed.Page
		head := &wire.HistoryHead{
			Seq: page.Seq, Epoch: page.Epoch, Owner: page.Owner, HistoryId: page.HistoryId, Flags: page.Flags, TimeMs: split.TimeMs(), AtSeq: read.AtSeq,
			Residency: page.Residency, Generation: page.Generation, ChangedIndex: split.ChangedIndex(), SnapshotIndex: new(split.SnapshotIndex()),
		}
		if read.GetAtSeq() > head.Seq {
			failure := wire.NewError(wire.ErrorCode_ERROR_CODE_INVALID_REQUEST, "at_seq is %d, and the last seq is %d", *read.AtSeq, head.Seq)
			reply(&wire.Response{Error: failure})
			return
		}
		mark := r.duties.FindMark(replica, wire.Duty_DUTY_ARCHIVE)
		if !read.ListsVersions && !replica.TryRead(func() { locateVersion(split, read, head, mark != nil) }) {
			reply(replication.NewRedirect())
			return
		}
		finish := func(mark *wire.DutyMark) {
			switch {
			case mark != nil || head.IsInLog:
				head.Ancestors = mark.GetArchive().GetAncestors()
				reply(&wire.Response{HistoryHead: head})
			case !replica.IsOwner():
				reply(replication.NewRedirect())
			default:
				reply(wire.NewFailure(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "the owner cannot upload the document's last changes to the archive"))
			}
		}
		switch {
		case head.IsInLog || mark.GetHistoryId() == head.HistoryId && head.AtSeq != nil && *head.AtSeq <= mark.Archive.Seq:
			finish(mark)
		case mark == nil && head.Residency != "":
			reply(wire.NewFailure(wire.ErrorCode_ERROR_CODE_HISTORY_EXPIRED,
				"the cluster keeps no history with the residency %q, because no node has it in residency_archive_urls", head.Residency))
		case mark == nil:
			reply(wire.NewFailure(wire.ErrorCode_ERROR_CODE_HISTORY_EXPIRED, "the cluster keeps no history, because no node has archive_url"))
		default:
			r.duties.RunNow(replica, wire.Duty_DUTY_ARCHIVE, finish)
		}
	})
}

// locateVersion sets AtSeq if the log can resolve a time, and IsInLog. Without an archive, a snapshot that was written
// after the version is the best that remains of it.
func locateVersion(split *document.Split, read *wire.HistoryRead, head *wire.HistoryHead, hasArchive bool) {
	if read.AtSeq == nil {
		seq, isKnown := split.Content().FindSeqAt(read.GetAtTimeMs())
		if !isKnown {
			return
		}
		head.AtSeq = &seq
	}
	seq, snapshotSeq := *head.AtSeq, split.SnapshotSeq()
	needsNoSnapshot := read.After >= min(seq, snapshotSeq)
	head.IsInLog = seq == 0 || seq >= snapshotSeq && (needsNoSnapshot || !hasArchive || read.After == 0 && split.Content().FollowsSnapshot(seq))
}

// ReadHistory runs both steps for a request of this node's gateway. The response has a page or versions.
func (r *Reader) ReadHistory(documentID string, request *wire.Request, done func(*wire.Response)) {
	h := &historyRead{Reader: r, documentID: documentID, request: request, read: request.GetHistoryRead(), done: done}
	h.receivedAt, h.acceptsInterim, h.tenant = r.env.Clock.Now()-request.GetElapsed(), request.AcceptsInterim, request.Tenant
	h.locateVersion()
}

func (h *historyRead) locateVersion() {
	request := h.request.CloneVT()
	request.SetElapsed(h.env.Clock.Now() - h.receivedAt)
	h.service.Submit(h.documentID, request, func(response *wire.Response) {
		switch h.head = response.HistoryHead; {
		case response.Error != nil:
			h.done(response)
		case h.head.IsInLog:
			h.readDocument()
		default:
			h.queryArchive(nil, h.receivedAt+timeouts.RequestDeadline)
		}
	})
}

type historyRead struct {
	*Reader
	documentID     string
	request        *wire.Request
	read           *wire.HistoryRead
	head           *wire.HistoryHead
	receivedAt     time.Duration
	done           func(*wire.Response)
	acceptsInterim bool
	tenant         uint32
}

func (h *historyRead) finishPage(seq uint64, snapshot *wire.Snapshot, edits []*wire.Edit) {
	head := h.head
	h.done(&wire.Response{Page: &wire.Page{
		Seq: seq, Epoch: head.Epoch, Owner: head.Owner, HistoryId: head.HistoryId, Flags: head.Flags, Snapshot: snapshot, Edits: edits,
		Residency: head.Residency,
	}})
}

func (h *historyRead) readDocument() {
	seq := *h.head.AtSeq
	if h.read.After >= seq {
		h.finishPage(seq, nil, nil)
		return
	}
	request := &wire.Request{HistoryId: h.head.HistoryId, Operation: &wire.Request_Read{Read: &wire.Read{After: h.read.After, Limit: h.read.Limit}}}
	request.SetElapsed(h.env.Clock.Now() - h.receivedAt)
	request.AcceptsInterim = h.acceptsInterim
	h.service.Submit(h.documentID, request, func(response *wire.Response) {
		switch page := response.Page; {
		case response.Error != nil || response.IsInterim:
			h.done(response)
		case page.Snapshot.GetSeq() > seq || page.Snapshot != nil && h.head.SnapshotIndex != nil && page.SnapshotIndex != *h.head.SnapshotIndex:
			h.locateVersion() // A snapshot has just replaced what the owner found in its log.
		default:
			edits := page.Edits
			if end := slices.IndexFunc(edits, func(edit *wire.Edit) bool { return edit.Seq > seq }); end >= 0 {
				edits = edits[:end]
			}
			h.finishPage(seq, page.Snapshot, edits)
		}
	})
}

// getFirstData returns the data of the snapshot of page, or else of its first edit.
func getFirstData(page *wire.Page) *[]byte {
	if page.Snapshot != nil {
		return &page.Snapshot.Data
	}
	return &page.Edits[0].Data
}

// continuesPage reports whether page has the next bytes of partial, which has offset bytes and is nil before the first fragment.
func continuesPage(partial *wire.Page, offset uint64, page *wire.Page, fragment *wire.Fragment) bool {
	hasData := (page.Snapshot != nil || len(page.Edits) > 0) && len(*getFirstData(page)) > 0
	isSameContent := partial == nil || page.SnapshotIndex == partial.SnapshotIndex && page.Seq == partial.Seq
	return hasData && isSameContent && fragment != nil && fragment.Offset == offset && fragment.TotalBytes <= host.MaxFrameBytes
}

// queryArchive takes the page that has the fragments so far, or nil.
func (h *historyRead) queryArchive(partial *wire.Page, deadline time.Duration) {
	query := &wire.HistoryQuery{Read: h.read, Head: h.head}
	if partial != nil {
		query.Offset = uint64(len(*getFirstData(partial)))
	}
	archivers := h.registry.getSet(h.head.Residency)
	call := archivers.newCall(h.documentID)
	call.Query, call.Tenant = query, h.tenant
	archivers.submitCall(call, deadline, func(response *wire.Response) {
		page, fragment := response.Page, response.Fragment
		if page == nil {
			h.done(response)
			return
		}
		if (partial != nil || fragment != nil) && !continuesPage(partial, query.Offset, page, fragment) {
			h.done(wire.NewFailure(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "the archive has changed during the read"))
			return
		}
		if partial != nil {
			*getFirstData(page) = append(*getFirstData(partial), *getFirstData(page)...)
		}
		if fragment == nil || uint64(len(*getFirstData(page))) >= fragment.TotalBytes {
			h.finishPage(page.Seq, page.Snapshot, page.Edits)
			return
		}
		next := func() { h.queryArchive(page, h.env.Clock.Now()+timeouts.RequestDeadline) }
		if partial != nil {
			next()
			return
		}
		h.allocateData(page, int(fragment.TotalBytes), next)
	})
}

// allocateData gives page room for all fragments. That counts toward the node's memory until the read ends.
func (h *historyRead) allocateData(page *wire.Page, totalBytes int, next func()) {
	if !h.env.Admission.TryReserve(admission.Read, totalBytes, 0) {
		h.done(wire.NewFailure(wire.ErrorCode_ERROR_CODE_OVERLOADED, "node %q has no memory for %d bytes of a version", h.env.Self.Name, totalBytes))
		return
	}
	done := h.done
	interimTimer := h.env.Clock.AfterFunc(max(0, h.receivedAt+timeouts.RequestDeadline-h.env.Clock.Now()), func() {
		if h.acceptsInterim {
			done(&wire.Response{IsInterim: true})
		}
	})
	h.done = func(response *wire.Response) {
		interimTimer.Stop()
		h.env.Admission.Release(admission.Read, totalBytes)
		done(response)
	}
	h.env.Allocate(totalBytes, func(buffer []byte) {
		*getFirstData(page) = append(buffer, *getFirstData(page)...)
		next()
	})
}
