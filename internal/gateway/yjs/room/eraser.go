package room

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway/httpapi"
	"github.com/bivane/fabric/internal/host/timeouts"
	"github.com/bivane/fabric/internal/serving/service"
)

const (
	maxCleanVersions = 1 << 14
	// erasureTimeout, from the receipt of a read, leaves time to answer it within service.RequestTimeout.
	erasureTimeout = service.RequestTimeout - time.Second
	// maxReportedElapsed bounds Request.ElapsedMs of a repeated read, because the mailbox refuses one at mailbox.MaxWait.
	maxReportedElapsed = 2 * time.Second
	// slowErasureLifetime covers the delay before a refused reader retries.
	slowErasureLifetime = time.Minute
)

// eraser is the service.Service of the protocols that return stored edits unchanged. Before it serves a
// Yjs document, it compacts away the content that was deleted before the last period without an editor.
//
// The compaction after the last writer has usually done that. But a reader may be faster, and the
// writer's node may have crashed.
type eraser struct {
	handler     *Handler
	compactions singleflight.Group
	// cleanVersions are known to have no deleted content.
	cleanVersions *lru.Cache[documentVersion, struct{}]
	// slowErasures has the last erasure of each document ID that has made a read late.
	slowErasures *lru.Cache[string, slowErasure]
}

type slowErasure struct {
	seq       uint64
	expiresAt time.Time
}

// documentVersion identifies everything that a document stores.
type documentVersion struct {
	documentID                    string
	historyID, seq, snapshotIndex uint64
}

func newEraser(h *Handler) *eraser {
	cleanVersions, _ := lru.New[documentVersion, struct{}](maxCleanVersions) // Only a size of 0 fails.
	slowErasures, _ := lru.New[string, slowErasure](maxCleanVersions)
	return &eraser{handler: h, cleanVersions: cleanVersions, slowErasures: slowErasures}
}

// ClientService returns the Service for the other client protocols. It gives a reader no deleted Yjs
// content once the document's editors have left. It may report a failure on any goroutine.
func (h *Handler) ClientService() service.Service { return h.eraser }

// getVersion returns the version whose deleted content the reader of page must not get.
func getVersion(documentID string, page *wire.Page) documentVersion {
	return documentVersion{documentID, page.HistoryId, cmp.Or(page.SeqBeforeEditors, page.Seq), page.SnapshotIndex}
}

// includesVersion reports whether v differs from earlier by appended edits at most.
func (v documentVersion) includesVersion(earlier documentVersion) bool {
	v.seq = min(v.seq, earlier.seq)
	return v == earlier
}

// Submit implements service.Service.
func (e *eraser) Submit(documentID string, request *wire.Request, done func(*wire.Response)) {
	fabric := e.handler.config.Service
	if request.GetRead() == nil {
		fabric.Submit(documentID, request, done)
		return
	}
	receivedAt := time.Now().Add(-request.GetElapsed())
	fabric.Submit(documentID, request.CloneVT(), func(response *wire.Response) {
		if response.Error != nil || !e.needsErasure(documentID, nil, response.Page) {
			done(response)
			return
		}
		version := getVersion(documentID, response.Page)
		go func() { done(e.readAfterErasure(version, request, receivedAt)) }()
	})
}

// readAfterErasure repeats request also if the erasure has failed, because the page may no longer need one:
// a new owner reports HasNoEditor until the editors' nodes have subscribed again.
func (e *eraser) readAfterErasure(version documentVersion, request *wire.Request, receivedAt time.Time) *wire.Response {
	timeout := e.startTimeout(version, receivedAt.Add(timeouts.RequestDeadline))
	failure := e.eraseDeletedContent(version, receivedAt)
	if elapsed := time.Since(receivedAt); elapsed <= maxReportedElapsed {
		request.SetElapsed(elapsed)
		timeout = nil // The Service enforces the deadline.
	}
	responses := make(chan *wire.Response, 1)
	e.handler.config.Service.Submit(version.documentID, request, func(response *wire.Response) { responses <- response })
	select {
	case response := <-responses:
		if failure == nil || response.Error == nil && !e.needsErasure(version.documentID, nil, response.Page) {
			return response
		}
	case <-timeout:
		e.recordSlowErasure(version)
	}
	return &wire.Response{Error: cmp.Or(failure, newErasureTimeout())}
}

// Open implements service.Service.
func (e *eraser) Open(options service.OpenOptions, listener service.Listener) service.Session {
	if options.SkipHistory {
		return e.handler.config.Service.Open(options, listener)
	}
	if options.Editor {
		return e.openEditor(options, listener)
	}
	viewer := &viewerSession{eraser: e, options: options, listener: listener}
	viewer.openSubscription(phaseUnchecked)
	return viewer
}

// openEditor delays the first page until its erasure has succeeded, but no append. It reports each failed attempt to listener.
func (e *eraser) openEditor(options service.OpenOptions, listener service.Listener) service.Session {
	opened := make(chan service.Session, 1)
	getSession := sync.OnceValue(func() service.Session { return <-opened })
	documentID, editor := options.DocumentID, new(options)
	var isErased atomic.Bool
	options.AcceptFirstPage = func(head *wire.Page) bool {
		if isErased.Load() || !e.needsErasure(documentID, editor, head) {
			return true
		}
		version := getVersion(documentID, head)
		go func() {
			if failure := e.eraseDeletedContent(version, time.Now()); failure != nil {
				listener.HandleError(failure)
				time.Sleep(compactionRetryDelay)
			} else {
				isErased.Store(true)
			}
			getSession().Resume()
		}()
		return false
	}
	opened <- e.handler.config.Service.Open(options, listener)
	return getSession()
}

// needsErasure reports whether page may hold deleted content that its reader must not get. editor is nil
// unless that is an editor. It runs on the event loop, so it parses only a small page.
func (e *eraser) needsErasure(documentID string, editor *service.OpenOptions, page *wire.Page) bool {
	version := getVersion(documentID, page)
	if !page.HasNoEditor && page.SeqBeforeEditors == 0 || page.Flags&wire.FlagKeepDeleted != 0 || e.cleanVersions.Contains(version) {
		return false
	}
	// An editor's own page has HasNoEditor if its read was forwarded, because such a read does not subscribe.
	if !page.HasNoEditor || editor != nil {
		return e.mayHoldDeletedContent(page, version, editor)
	}
	lastSeq, editBytes := page.Snapshot.GetSeq(), 0
	for _, edit := range page.Edits {
		lastSeq, editBytes = edit.Seq, editBytes+len(edit.Data)
	}
	// An edit of a later page may delete the content of this one, and an edit may insert into a type that
	// the snapshot or an earlier page has deleted.
	followsOthers := len(page.Edits) > 0 && page.Edits[0].Seq > 1
	return lastSeq != 0 && (lastSeq < page.Seq || followsOthers || editBytes > largeInputBytes || slices.ContainsFunc(page.Edits, mayDelete))
}

// mayHoldDeletedContent merges page up to version, without the edits of editor, which may be nil. If page continues after a seq,
// deletions of earlier content do not count, because an erasure would make its reader download the whole document.
func (e *eraser) mayHoldDeletedContent(page *wire.Page, version documentVersion, editor *service.OpenOptions) bool {
	entries := [][]byte{page.Snapshot.GetData()}
	lastSeq, sizeBytes := page.Snapshot.GetSeq(), len(entries[0])
	for _, edit := range page.Edits {
		if lastSeq = edit.Seq; lastSeq > version.seq {
			break
		}
		if editor == nil || edit.ClientId != editor.ClientID || edit.Subject != editor.Subject {
			entries, sizeBytes = append(entries, edit.Data), sizeBytes+len(edit.Data)
		}
	}
	if lastSeq != 0 && lastSeq < version.seq {
		return true
	}
	editCount := uint64(len(entries) - 1)
	if editCount == 0 {
		return false
	}
	if sizeBytes > largeInputBytes || hasDeletedContent(entries) {
		return true
	}
	if page.Snapshot.GetSeq()+editCount == version.seq { // The entries are all of version.
		e.cleanVersions.Add(version, struct{}{})
	}
	return false
}

// hasDeletedContent reports whether a compaction of entries would discard content. It ignores invalid ones.
func hasDeletedContent(entries [][]byte) bool {
	var merged yjs.Document
	for _, data := range entries {
		if update, err := yjs.ParseUpdate(data); err == nil && isRepetition(update, merged.Apply(update)) {
			return true
		}
	}
	merged.EncodeDifference(nil)
	return merged.HasDiscardedContent()
}

func mayDelete(edit *wire.Edit) bool {
	update, err := yjs.ParseUpdate(edit.Data)
	return err == nil && (update.HasDeletions() || update.HasMapWrites())
}

// startTimeout returns nil if the document has changed since a recent timeout, because every retry would otherwise
// need a new erasure and time out too.
func (e *eraser) startTimeout(version documentVersion, deadline time.Time) <-chan time.Time {
	if last, found := e.slowErasures.Get(version.documentID); found && last.seq != version.seq && time.Now().Before(last.expiresAt) {
		return nil
	}
	return time.After(time.Until(deadline))
}

func (e *eraser) recordSlowErasure(version documentVersion) {
	e.slowErasures.Add(version.documentID, slowErasure{version.seq, time.Now().Add(slowErasureLifetime)})
}

func newErasureTimeout() *wire.Error {
	return wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "the document's deleted content is still being discarded")
}

// eraseDeletedContent returns only retryable errors. The next read reports a document that is missing or deleted.
// The erasure continues after the timeout of the read that was received at receivedAt.
func (e *eraser) eraseDeletedContent(version documentVersion, receivedAt time.Time) *wire.Error {
	results := e.compactions.DoChan(fmt.Sprint(version), func() (any, error) {
		target := httpapi.Target{DocumentID: version.documentID}
		compaction, failure := e.handler.compactDocument(e.handler.ctx, target, compactIfDeletedContent)
		if failure == nil && !compaction.Compacted && compaction.source.includesVersion(version) {
			e.cleanVersions.Add(version, struct{}{})
		}
		// A node near the owner may win every race for the snapshot, and its snapshot has no deleted content either.
		if compaction.hasReadSnapshotOf(version) {
			failure = nil
		}
		return failure, nil
	})
	timeout := e.startTimeout(version, receivedAt.Add(erasureTimeout))
	defer func() {
		if time.Since(receivedAt) >= erasureTimeout {
			e.recordSlowErasure(version)
		}
	}()
	select {
	case result := <-results:
		if failure := result.Val.(*protocol.Error); failure.GetRetryable() {
			return wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "the document's deleted content could not be discarded: %v", failure)
		}
		return nil
	case <-timeout:
		return newErasureTimeout()
	}
}
