package backup

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"unicode"

	"golang.org/x/sync/errgroup"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/archive/history"
	"github.com/bivane/fabric/internal/archive/object"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

// The archive is up to archive_interval behind its cluster. A restore under new IDs reads documents that the target may still have, so it
// asks the target for their last changes, and has their owners upload those first. A restore under the same IDs never changes such a document.

func (r *archiveRestore) readsLiveDocuments() bool {
	return r.options.AddedPrefix != "" && len(r.target.Residencies) > 0 && history.IsLive(r.Store)
}

// listLiveDocuments returns the selected IDs that the target has registered for this archive, with a tombstone for a deleted one, and otherwise nil.
func (r *archiveRestore) listLiveDocuments(ctx context.Context) (map[string]*wire.ObjectName, error) {
	tombstones := map[string]*wire.ObjectName{}
	if r.ownID == 0 || !r.readsLiveDocuments() {
		return tombstones, nil
	}
	var mutex sync.Mutex
	listings, ctx := errgroup.WithContext(ctx)
	listings.SetLimit(min(r.Concurrency, shardConcurrency))
	listRange := func(index int, prefix string, isExact bool) {
		listings.Go(func() error {
			return r.recordFailure(location.ShardKey(index), r.listShardRange(ctx, index, location.DocumentKey(prefix), func(listed *wire.KeyedRecord) bool {
				mutex.Lock()
				defer mutex.Unlock()
				switch documentID, configuration := location.DocumentID(listed.Key), listed.Record.Configuration; {
				case !r.options.selectsDocument(documentID) || !slices.Contains(r.target.Residencies, configuration.Residency):
				case !configuration.Deleted:
					tombstones[documentID] = nil
				case configuration.Deletion != nil:
					tombstones[documentID] = object.NewTombstoneName(configuration)
				}
				return !isExact
			}))
		})
	}
	for _, documentID := range r.options.DocumentIDs {
		listRange(location.HomeShardIndex(location.DocumentKey(documentID)), documentID, true)
	}
	prefixes := r.options.Prefixes
	if r.options.SelectsAll() {
		prefixes = []string{""}
	}
	for _, prefix := range prefixes {
		for index := range location.ShardCount {
			listRange(index, prefix, false)
		}
	}
	return tombstones, listings.Wait()
}

// listShardRange visits the records whose keys have keyPrefix, until visit returns false.
func (c *Cluster) listShardRange(ctx context.Context, index int, keyPrefix string, visit func(*wire.KeyedRecord) bool) error {
	for afterKey, hasMore := getPrecedingKey(keyPrefix), true; hasMore; {
		listing, err := c.readListing(ctx, index, afterKey)
		if err != nil {
			return err
		}
		for _, listed := range listing.GetRecords() {
			if afterKey = listed.Key; afterKey >= keyPrefix && (!strings.HasPrefix(afterKey, keyPrefix) || !visit(listed)) {
				return nil
			}
		}
		hasMore = listing.GetMore()
	}
	return nil
}

// getPrecedingKey returns valid UTF-8 that sorts just before key.
func getPrecedingKey(key string) string {
	runes := []rune(key)
	last := len(runes) - 1
	if previous := string(runes[:last]) + string(runes[last]-1) + string(unicode.MaxRune); previous < key {
		return previous
	}
	return string(runes[:last])
}

// visitUnarchived visits the live documents that remain after the archive's own.
func (r *archiveRestore) visitUnarchived(visit func(documentID string, own, other *history.Listing) error) error {
	for _, documentID := range slices.Sorted(maps.Keys(r.liveDocuments)) {
		if err := visit(documentID, nil, nil); err != nil {
			return err
		}
	}
	return nil
}

// addHead returns own, which may be nil, with the last change that the target has, and after an upload if the restore needs one.
func (r documentTask) addHead(ctx context.Context, documentID string, own *history.Listing) (*history.Listing, error) {
	if own == nil {
		own = history.NewListing(r.Store, r.ownID, documentID)
	}
	head := r.liveTombstone
	if head == nil {
		found, err := r.readHead(ctx, documentID)
		switch _, isFatal := errors.AsType[callError](err); {
		case isFatal, client.GetErrorCode(err) == protocol.CodeOverloaded:
			return nil, err
		case client.GetErrorCode(err) == protocol.CodeDeleted:
			return history.ListDocument(r.Store, r.ownID, documentID) // The deletion has uploaded what it could.
		case client.GetErrorCode(err) == protocol.CodeNotFound:
			if own.IsEmpty() {
				return nil, nil // Only an unfinished copy has the ID.
			}
			return own, nil
		case err != nil:
			r.outcome.OwnerlessCount.Add(1)
			return own, nil
		}
		head = &wire.ObjectName{Generation: found.GetGeneration(), HistoryId: found.GetHistoryId(), LastIndex: found.GetChangedIndex(), LastSeq: found.GetSeq()}
	}
	if own.SetHead(head); own.HasHead() || own.HasLaterChange(r.TimeMs) || own.IsDeleted(r.TimeMs) {
		return own, nil
	}
	if r.liveTombstone == nil {
		// An owner uploads before it lists versions. If that fails, so does the restore, because the archive lacks the head.
		_, err := r.readHistory(ctx, documentID, &wire.HistoryRead{ListsVersions: true})
		if _, isFatal := errors.AsType[callError](err); isFatal {
			return nil, err
		}
	}
	own, err := history.ListDocument(r.Store, r.ownID, documentID)
	own.SetHead(head)
	return own, err
}

// readHead falls back to a plain read, which has only the history and the seq, because a node of release 0.4.0 refuses to relay a HistoryRead.
func (r documentTask) readHead(ctx context.Context, documentID string) (*wire.HistoryHead, error) {
	response, err := r.readHistory(ctx, documentID, &wire.HistoryRead{AtSeq: new(uint64(0))})
	if client.GetErrorCode(err) != protocol.CodeInvalidRequest {
		return response.GetHistoryHead(), err
	}
	response, err = r.submitRequest(ctx, "", location.DocumentKey(documentID), &wire.Request{Operation: &wire.Request_Read{Read: &wire.Read{Limit: new(uint32(0))}}})
	page := response.GetPage()
	return &wire.HistoryHead{Generation: page.GetGeneration(), HistoryId: page.GetHistoryId(), Seq: page.GetSeq()}, err
}

// readHistory gets only the owner's answer.
func (r documentTask) readHistory(ctx context.Context, documentID string, read *wire.HistoryRead) (*wire.Response, error) {
	return r.submitRequest(ctx, "", location.DocumentKey(documentID), &wire.Request{Operation: &wire.Request_HistoryRead{HistoryRead: read}})
}
