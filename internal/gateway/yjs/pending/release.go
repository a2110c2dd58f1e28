package pending

import (
	"context"
	"crypto/sha256"
	"encoding/base32"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway/pagememo"
	"github.com/bivane/fabric/internal/gateway/step"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/serving/service"
)

// release is one running attempt. attempt.tickets loses those that have finished.
type release struct {
	*Releaser
	attempt
	result outcome
	// version is what the attempt has read. outline has at least the content of that, and the attempt's own edits.
	version version
	outline yjs.Outline
	// keepsDeleted is the document's wire.FlagKeepDeleted.
	keepsDeleted bool
	// editCount counts those edits.
	editCount int
}

func (r *release) run(ctx context.Context) outcome {
	if err := r.releaseEntries(ctx); err != nil {
		r.result.blockedAt = nil
	}
	if r.editCount > 0 {
		r.fabric.OnAppend(r.documentID)
	}
	for _, ticket := range r.tickets {
		_ = r.queue.Write(ctx, ticket) // The caller of Add has reported the first failure.
	}
	return r.result
}

func (r *release) releaseEntries(ctx context.Context) error {
	response, failure := r.submitRequest(ctx, &wire.Request{Operation: &wire.Request_Read{Read: &wire.Read{Limit: new(uint32(0))}}})
	isDeleted := failure.GetCode() == protocol.CodeDeleted
	if failure != nil && !isDeleted && failure.Code != protocol.CodeNotFound {
		return failure
	}
	r.version = version{response.GetPage().GetHistoryId(), response.GetPage().GetSeq(), r.fabric.CanPark()}
	r.keepsDeleted = response.GetPage().GetFlags()&wire.FlagKeepDeleted != 0
	// An append would create a document that has been lost, and so block its restore.
	err := r.removeFinished(ctx, func(ticket *Ticket) (bool, error) {
		return isDeleted || ticket.historyID != 0 && r.version.historyID == 0, nil
	})
	r.result.blockedAt = r.blockedAt
	if err != nil || len(r.tickets) == 0 || !r.mayScan || r.blockedAt != nil && *r.blockedAt == r.version {
		return err
	}
	if err := r.scanDocument(ctx); err != nil {
		return err
	}
	// An entry may depend on a later one, and is parked only if it does not.
	for previousCount := -1; previousCount < r.editCount; {
		previousCount = r.editCount
		if err := r.advanceEntries(ctx, false); err != nil {
			return err
		}
	}
	r.result.blockedAt = new(r.version)
	if r.version.canPark {
		return r.advanceEntries(ctx, true)
	}
	return nil
}

// removeFinished calls isFinished for each ticket, up to the first error.
func (r *release) removeFinished(ctx context.Context, isFinished func(*Ticket) (bool, error)) (err error) {
	r.tickets = slices.DeleteFunc(r.tickets, func(ticket *Ticket) (isRemoved bool) {
		if err == nil {
			isRemoved, err = isFinished(ticket)
		}
		if err == nil && isRemoved {
			err = r.queue.Remove(ctx, ticket)
		}
		if isRemoved = isRemoved && err == nil; isRemoved {
			r.result.finished = append(r.result.finished, ticket)
		}
		return isRemoved
	})
	return err
}

// scanDocument fills the outline, one page at a time.
func (r *release) scanDocument(ctx context.Context) error {
	if r.version.seq == 0 {
		return nil
	}
	response, failure := r.submitRequest(ctx, wire.NewLocateRequest())
	if failure != nil {
		return failure
	}
	r.result.scannedBytes = int(response.GetLocation().GetSizeBytes())
	free, err := r.reserveInput(ctx, r.scanSlots, r.result.scannedBytes)
	if err != nil {
		return err
	}
	defer free()
	worker := r.queue.config.Gate.NewWorker(admission.Background)
	for seq := uint64(0); seq < r.version.seq; {
		read := &wire.Request{HistoryId: r.version.historyID, Operation: &wire.Request_Read{Read: &wire.Read{After: seq}}}
		if response, failure = r.submitRequest(ctx, read); failure != nil {
			return failure
		}
		isLarge := pagememo.IsLarge(response.Page)
		for entry := range response.Page.ListEntries() {
			if isLarge {
				worker.Yield()
			}
			// Clients do not receive an edit that is no update.
			if update, err := yjs.ParseUpdate(entry.Data); err == nil {
				r.outline.Apply(update)
			}
			seq = entry.Seq
		}
	}
	return nil
}

func (r *release) advanceEntries(ctx context.Context, mayPark bool) error {
	return r.removeFinished(ctx, func(ticket *Ticket) (bool, error) {
		free, err := r.reserveInput(ctx, r.entrySlots, ticket.sizeBytes)
		if err != nil {
			return false, err
		}
		defer free()
		entry, err := r.queue.readEntry(ctx, ticket)
		if errors.Is(err, errIncomplete) {
			r.queue.config.Logger.Error("damage on the disk has destroyed unstored y-websocket updates", "document_id", r.documentID)
			return true, nil
		} else if err != nil {
			return false, err
		}
		if entry.HistoryID != 0 && entry.HistoryID != r.version.historyID {
			entry.HoldAccepted()
		}
		failure := r.appendEdits(ctx, entry, entry.takeReady(&r.outline))
		if failure == nil && len(entry.Held) > 0 {
			if !mayPark || !entry.isReleasedAtOnce(&r.outline) {
				return false, nil
			}
			failure = r.parkHeld(ctx, entry)
		}
		switch failure.GetCode() {
		case "":
			return true, nil
		case protocol.CodeDocumentTooLarge:
			return false, nil
		case protocol.CodeInvalidYjsUpdate, protocol.CodeEditTooLarge, protocol.CodeResidencyConflict:
			r.queue.config.Logger.Warn("the document refuses unstored y-websocket updates for good", "document_id", r.documentID, "error", failure)
			return true, nil
		default:
			return false, failure // The next attempt finds a deletion or another history.
		}
	})
}

// appendEdits stores them as one edit, because a later one may make room for an earlier one, as an undo does.
// If they do not fit together, it stores the first ones that do.
func (r *release) appendEdits(ctx context.Context, entry *Entry, edits [][]byte) *protocol.Error {
	if len(edits) == 0 {
		return nil
	}
	merged := r.omitDeletedContent(entry, yjs.MergeValidUpdates(edits))
	if split, _ := SplitPending(&r.outline, nil, yjs.ParseValidUpdate(merged)); len(split) > 1 {
		if failure := r.appendEdit(ctx, entry, split[0]); failure != nil {
			return failure
		}
		merged = split[1]
	}
	failure := r.appendEdit(ctx, entry, merged)
	if failure.GetCode() != protocol.CodeDocumentTooLarge {
		return failure
	}
	if failure = r.fabric.AppendToFull(ctx, entry, r.version.historyID, merged); failure == nil {
		r.recordEdit(merged)
	}
	if failure.GetCode() != protocol.CodeDocumentTooLarge {
		return failure
	}
	for _, data := range edits[:len(edits)-1] {
		if failure := r.appendEdit(ctx, entry, data); failure != nil {
			return failure
		}
	}
	return failure
}

// omitDeletedContent keeps what the author of entry has inserted and deleted from the clients that have connected since.
func (r *release) omitDeletedContent(entry *Entry, update []byte) []byte {
	if r.keepsDeleted || entry.KeepsDeleted {
		return update
	}
	return yjs.ParseValidUpdate(update).OmitDeletedContent().Encode()
}

func (r *release) appendEdit(ctx context.Context, entry *Entry, data []byte) *protocol.Error {
	if len(data) > service.MaxDocumentBytes {
		// No frame between nodes holds this edit, but it may fit once it is compacted.
		return protocol.NewError(protocol.CodeDocumentTooLarge, "the edit has %d bytes", len(data))
	}
	_, failure := r.submitRequest(ctx, r.newAppendRequest(entry, &wire.Append{
		ClientId: deriveClientID(entry, data), FirstClientSeq: 1, IsAnonymous: true, Edits: [][]byte{data},
		Subject: entry.Subject, IsBot: entry.IsBot, Flags: entry.getFlags(),
	}))
	if failure == nil {
		r.recordEdit(data)
	}
	return failure
}

// deriveClientID returns the same ID for each copy of entry, so that the client's window stores data once.
func deriveClientID(entry *Entry, data []byte) string {
	digest := sha256.Sum256(fmt.Appendf(nil, "%x %d %s", sha256.Sum256(data), entry.ClosedAt.UnixMilli(), entry.Subject))
	return service.MakeRequestClientID(base32.StdEncoding.EncodeToString(digest[:]))
}

func (r *release) newAppendRequest(entry *Entry, edits *wire.Append) *wire.Request {
	request := &wire.Request{HistoryId: r.version.historyID, Operation: &wire.Request_Append{Append: edits}}
	if entry.Residency != "" {
		request.Residency = &wire.Residency{Label: entry.Residency, IsRequired: true}
	}
	return request
}

func (r *release) recordEdit(data []byte) {
	r.outline.Apply(yjs.ParseValidUpdate(data))
	r.editCount++
}

// parkHeld hands the held updates to the document, which stores them for their author once it has their dependencies.
func (r *release) parkHeld(ctx context.Context, entry *Entry) *protocol.Error {
	data := r.omitDeletedContent(entry, entry.MergeHeld(&r.outline).Encode())
	if len(data) > service.MaxParkedBytes {
		return protocol.NewError(protocol.CodeDocumentTooLarge, "a document parks at most %d bytes", service.MaxParkedBytes)
	}
	// Most of a long state vector is stored already, and would only take the document's space.
	stored, required := r.outline.StateVector(), maps.Clone(entry.Claimed)
	maps.DeleteFunc(required, func(client, clock uint64) bool { return clock <= stored[client] })
	request := service.NewParkingAppend(entry.Subject, data, required.Encode())
	request.IsBot, request.Flags = entry.IsBot, entry.getFlags()
	response, failure := r.submitRequest(ctx, r.newAppendRequest(entry, request))
	if len(response.GetAcks()) > 0 {
		r.recordEdit(data)
	}
	return failure
}

func (r *release) submitRequest(ctx context.Context, request *wire.Request) (*wire.Response, *protocol.Error) {
	return step.Submit(ctx, r.fabric.Service, r.documentID, request)
}
