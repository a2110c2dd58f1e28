package compaction

import (
	"cmp"
	"context"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/host/timeouts"
	"github.com/bivane/fabric/internal/serving/service"
)

const (
	maxCleanVersions = 1 << 14
	// slowMergeLifetime covers the delay before a refused reader retries, which then needs only the edits since.
	slowMergeLifetime = 30 * time.Second
	// maxCheckDuration exceeds the merge of any document.
	maxCheckDuration = 5 * time.Minute
)

// eraser keeps from the readers of stored edits the Yjs content that was deleted before the last period without an editor.
//
// The compaction after the last writer has usually discarded that. But a reader may be faster, and the writer's node
// may have crashed. The reader then gets the snapshot that a compaction would store, and does not wait for the compaction.
type eraser struct {
	service.Service
	handler *Handler
	// cleanVersions are known to have no deleted content.
	cleanVersions *lru.Cache[documentVersion, struct{}]
}

// documentVersion identifies everything that a document stores.
type documentVersion struct {
	documentID                    string
	historyID, seq, snapshotIndex uint64
}

func newEraser(h *Handler) *eraser {
	cleanVersions, _ := lru.New[documentVersion, struct{}](maxCleanVersions) // Only a size of 0 fails.
	return &eraser{Service: h.config.Service, handler: h, cleanVersions: cleanVersions}
}

// ClientService returns the Service for the other client protocols. It gives a read no deleted Yjs content once
// the document's editors have left, and may answer it on any goroutine. A session needs NeedsMerge for the same.
func (h *Handler) ClientService() service.Service { return h.eraser }

// getVersion returns the version whose deleted content the reader of page must not get.
func getVersion(documentID string, page *wire.Page) documentVersion {
	return documentVersion{documentID, page.HistoryId, cmp.Or(page.SeqBeforeEditors, page.Seq), page.SnapshotIndex}
}

// Submit implements service.Service.
func (e *eraser) Submit(documentID string, request *wire.Request, done func(*wire.Response)) {
	if request.GetRead() == nil {
		e.Service.Submit(documentID, request, done)
		return
	}
	deadline := time.Now().Add(timeouts.RequestDeadline - request.GetElapsed())
	e.Service.Submit(documentID, request, func(response *wire.Response) {
		if response.IsInterim {
			// The reader has its first byte, and a refusal would waste the transfer.
			deadline = time.Now().Add(maxCheckDuration)
		}
		if response.Error != nil || response.IsInterim || !e.needsCheck(documentID, nil, response.Page) {
			done(response)
			return
		}
		go func() { done(e.checkResponse(documentID, response, deadline)) }()
	})
}

// checkResponse returns response, a replacement without deleted content, or a failure.
func (e *eraser) checkResponse(documentID string, response *wire.Response, deadline time.Time) *wire.Response {
	ctx, cancel := context.WithDeadline(e.handler.ctx, deadline)
	defer cancel()
	results := make(chan *wire.Response, 1)
	go func() {
		switch page, failure := e.checkPage(ctx, documentID, nil, response.Page); {
		case failure != nil:
			// The next read reports a document that has been deleted or replaced meanwhile.
			results <- wire.NewFailure(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "the document could not be checked for deleted content: %v", failure)
		case page == nil:
			results <- response
		default:
			results <- &wire.Response{
				Page: page, ForwardCount: response.ForwardCount, LookupHops: response.LookupHops, RedirectCount: response.RedirectCount,
			}
		}
	}()
	select {
	case result := <-results:
		if result.Error == nil || ctx.Err() == nil {
			return result
		}
	case <-ctx.Done():
	}
	e.handler.merger.retainDocument(getMergeKey(documentID, response.Page), slowMergeLifetime)
	return wire.NewFailure(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "the document is still being checked for deleted content")
}

// checkPage returns the replacement of head, or nil if its reader may have the stored edits. editor is nil unless that is an editor.
func (e *eraser) checkPage(
	ctx context.Context, documentID string, editor *service.OpenOptions, head *wire.Page,
) (page *wire.Page, failure *protocol.Error) {
	version := getVersion(documentID, head)
	loadFailure := e.handler.merger.useDocument(ctx, documentID, head, func(merged *sharedMerge) {
		// Deleted content that a later snapshot has discarded may still be in head.
		hasLaterSnapshot := merged.loaded.source.SnapshotIndex > head.SnapshotIndex
		switch {
		case !merged.loaded.IsCompactable():
			e.cleanVersions.Add(version, struct{}{})
		case !merged.hasDeletedContent() && !hasLaterSnapshot:
			e.cleanVersions.Add(version, struct{}{})
			if merged.loaded.Content.MemoryBytes() > maxRecheckedBytes {
				e.handler.compactor.scheduleErasure(documentID)
			}
		case mayReceiveDeletedContent(&merged.loaded.Content, head, version, editor):
			var snapshot *wire.Snapshot
			if failure = merged.reserveEncoding(ctx); failure == nil {
				snapshot, failure = merged.encodeSnapshot()
			}
			if failure == nil {
				page = newSnapshotPage(head, snapshot)
			}
			e.handler.compactor.scheduleErasure(documentID)
		}
	})
	return page, cmp.Or(loadFailure, failure)
}

// mayReceiveDeletedContent spares a reader that continues after a seq the whole document, if what it has missed of
// version is in head and is not deleted in merged.
func mayReceiveDeletedContent(merged *yjs.Document, head *wire.Page, version documentVersion, editor *service.OpenOptions) bool {
	edits, isComplete := listCheckedEdits(head, version, editor)
	return startsDocument(head) || !isComplete || slices.ContainsFunc(edits, func(data []byte) bool {
		update, err := yjs.ParseUpdate(data)
		return err == nil && merged.DeletesContentOf(update)
	})
}

// listCheckedEdits returns the edits of page up to version, without those of editor, which may be nil.
// isComplete is false if a later page has more of version.
func listCheckedEdits(page *wire.Page, version documentVersion, editor *service.OpenOptions) (edits [][]byte, isComplete bool) {
	lastSeq := page.Snapshot.GetSeq()
	for _, edit := range page.Edits {
		if lastSeq = edit.Seq; lastSeq > version.seq {
			break
		}
		if editor == nil || edit.ClientId != editor.ClientID || edit.Subject != editor.Subject {
			edits = append(edits, edit.Data)
		}
	}
	return edits, lastSeq == 0 || lastSeq >= version.seq
}

// needsCheck reports whether page may hold deleted content that its reader must not get. editor is nil
// unless that is an editor. It runs on the event loop, so it parses only a small page.
func (e *eraser) needsCheck(documentID string, editor *service.OpenOptions, page *wire.Page) bool {
	version := getVersion(documentID, page)
	if !page.HasNoEditor && page.SeqBeforeEditors == 0 || page.Flags&wire.FlagKeepDeleted != 0 || e.cleanVersions.Contains(version) {
		return false
	}
	edits, isComplete := listCheckedEdits(page, version, editor)
	if !isComplete || len(edits) == 0 {
		return !isComplete
	}
	entries, sizeBytes := append([][]byte{page.Snapshot.GetData()}, edits...), 0
	for _, data := range entries {
		sizeBytes += len(data)
	}
	// Earlier content may imply the deletion of an edit's own, as with a losing map value.
	if !startsDocument(page) || sizeBytes > LargeInputBytes || hasDeletedContent(entries) {
		return true
	}
	if page.Snapshot.GetSeq()+uint64(len(edits)) == version.seq { // The entries are all of version.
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
