package yjsocket

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway/httpapi"
	"github.com/bivane/fabric/internal/serving/service"
)

const (
	maxCleanVersions = 1 << 14
	// erasureTimeout, from the receipt of a read, leaves time to answer it within service.RequestTimeout.
	erasureTimeout = service.RequestTimeout - time.Second
	// editorErasureTimeout, from the receipt of an editor's first page, bounds the delay of its open.
	editorErasureTimeout = 3 * time.Second
	// sharedErasureTimeout bounds the wait of a reader beside an editor. The mailbox refuses a read after 3 s.
	sharedErasureTimeout = 2 * time.Second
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
	// slowErasures has the last erasure of each document ID that has outlasted erasureTimeout.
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
		version, hasEditor := getVersion(documentID, response.Page), !response.Page.HasNoEditor
		go func() {
			if failure := e.eraseForReader(version, hasEditor, receivedAt); failure != nil {
				done(&wire.Response{Error: failure})
			} else {
				// A read that has waited beyond erasureTimeout needs the time for its transfer again.
				if elapsed := time.Since(receivedAt); elapsed <= erasureTimeout {
					request.ElapsedMs = uint32(elapsed.Milliseconds())
				}
				fabric.Submit(documentID, request, done)
			}
		}()
	})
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

// openEditor delays the first page if that needs an erasure, but no append. The session also opens if the erasure
// fails or outlasts editorErasureTimeout.
func (e *eraser) openEditor(options service.OpenOptions, listener service.Listener) service.Session {
	opened := make(chan service.Session, 1)
	documentID, editor := options.DocumentID, new(options)
	options.AcceptFirstPage = func(head *wire.Page) bool {
		if !e.needsErasure(documentID, editor, head) {
			return true
		}
		version := getVersion(documentID, head)
		go func() {
			e.attemptErasure(version, editorErasureTimeout)
			(<-opened).Resume()
		}()
		return false
	}
	session := e.handler.config.Service.Open(options, listener)
	opened <- session
	return session
}

// attemptErasure waits at most timeout for an erasure. The next open or read repeats a failed one.
func (e *eraser) attemptErasure(version documentVersion, timeout time.Duration) {
	results := make(chan *wire.Error, 1)
	go func() { results <- e.eraseDeletedContent(version, time.Now()) }()
	select {
	case <-results:
	case <-time.After(timeout):
	}
}

// eraseForReader does not refuse the reader of a document that is in use, because each new owner asks for its erasure.
func (e *eraser) eraseForReader(version documentVersion, hasEditor bool, receivedAt time.Time) *wire.Error {
	if !hasEditor {
		return e.eraseDeletedContent(version, receivedAt)
	}
	e.attemptErasure(version, sharedErasureTimeout)
	return nil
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
		// After a change of owner, a compaction would make each reconnecting client download the whole document.
		isResumed := page.Snapshot == nil && len(page.Edits) > 0 && page.Edits[0].Seq > 1
		return !isResumed && mayDeleteUpTo(page, version.seq, editor)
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

// mayDeleteUpTo reports whether another client than editor, which may be nil, may have a deletion from the start of page up to maxSeq.
// It ignores the deletions that Yjs derives, because a check for those would delay the opens of most documents.
func mayDeleteUpTo(page *wire.Page, maxSeq uint64, editor *service.OpenOptions) bool {
	lastSeq, editBytes := page.Snapshot.GetSeq(), 0
	for _, edit := range page.Edits {
		if lastSeq = edit.Seq; lastSeq > maxSeq {
			break
		}
		if editor != nil && edit.ClientId == editor.ClientID && edit.Subject == editor.Subject {
			continue
		}
		if editBytes += len(edit.Data); editBytes > largeInputBytes {
			return true
		}
		if update, err := yjs.ParseUpdate(edit.Data); err == nil && update.HasDeletions() {
			return true
		}
	}
	return lastSeq != 0 && lastSeq < maxSeq
}

func mayDelete(edit *wire.Edit) bool {
	update, err := yjs.ParseUpdate(edit.Data)
	return err == nil && (update.HasDeletions() || update.HasMapWrites())
}

// eraseDeletedContent returns only retryable errors. The next read reports a document that is missing or deleted.
// The erasure continues after the timeout of the read that was received at receivedAt. If the document has changed since
// a recent timeout, the read has none, because every retry would otherwise need a new erasure and time out too.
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
	timeout := time.After(erasureTimeout - time.Since(receivedAt))
	if last, found := e.slowErasures.Get(version.documentID); found && last.seq != version.seq && time.Now().Before(last.expiresAt) {
		timeout = nil
	}
	defer func() {
		if time.Since(receivedAt) >= erasureTimeout {
			e.slowErasures.Add(version.documentID, slowErasure{version.seq, time.Now().Add(slowErasureLifetime)})
		}
	}()
	select {
	case result := <-results:
		if failure := result.Val.(*protocol.Error); failure.GetRetryable() {
			return wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "the document's deleted content could not be discarded: %v", failure)
		}
		return nil
	case <-timeout:
		return wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "the document's deleted content is still being discarded")
	}
}
