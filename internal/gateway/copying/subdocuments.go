package copying

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway/capacity"
	"github.com/bivane/fabric/internal/gateway/step"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/security/auth"
)

// maxConcurrentSubdocuments bounds the subdocuments of one copy that are in memory together.
const maxConcurrentSubdocuments = 16

// copySubdocuments copies the present content of the Yjs subdocuments, at any depth. It precedes the root, so that
// no client finds one missing. requested is the client's residency, and may be nil.
func (c *operation) copySubdocuments(ctx context.Context, requested *wire.Residency) *protocol.Error {
	guids, failure := c.listSubdocuments(ctx)
	if len(guids) == 0 {
		return failure
	}
	if isWritten, failure := c.isTargetWritten(); isWritten || failure != nil {
		return failure
	}
	isListed := map[string]bool{}
	for len(guids) > 0 {
		guids = slices.DeleteFunc(guids, func(guid string) bool {
			wasListed := isListed[guid]
			isListed[guid] = true
			return wasListed
		})
		nestedGUIDs := make([][]string, len(guids))
		group, groupContext := errgroup.WithContext(ctx)
		group.SetLimit(maxConcurrentSubdocuments)
		for index, guid := range guids {
			group.Go(func() error {
				nested, failure := c.copySubdocument(groupContext, guid, requested)
				if nestedGUIDs[index] = nested; failure == nil {
					return nil
				}
				failure = failure.CloneVT()
				failure.Message = fmt.Sprintf("subdocument %.64q: %s", guid, failure.Message)
				return failure
			})
		}
		if failure, hasFailed := errors.AsType[*protocol.Error](group.Wait()); hasFailed {
			return failure
		}
		guids = slices.Concat(nestedGUIDs...)
	}
	return nil
}

// isTargetWritten reports whether the copy is a repetition or a conflict. A target that is unavailable may have an unfinished copy.
func (c *operation) isTargetWritten() (bool, *protocol.Error) {
	targetSeq, failure := c.readTargetSeq()
	if failure.GetRetryable() || failure.GetCode() == protocol.CodeNotFound {
		return false, nil
	}
	return targetSeq > 0, failure
}

// copySubdocument returns the GUIDs of the subdocuments that it contains. It skips one that is not stored.
func (c *operation) copySubdocument(ctx context.Context, guid string, requested *wire.Residency) ([]string, *protocol.Error) {
	child := c.newOperation(Request{SourceID: c.SourceID + "/" + guid, TargetID: c.TargetID + "/" + guid, Residency: requested})
	child.root = c
	defer child.releaseContent()
	if protocol.ValidateDocumentID(child.SourceID) != nil {
		return nil, nil
	}
	var failure, denial *protocol.Error
	if c.isAllowed(c.SourceGrant, child.SourceID, auth.Read) && c.isAllowed(c.TargetGrant, child.TargetID, auth.Write) {
		failure = child.readSource(ctx)
	} else {
		denial = protocol.NewError(protocol.CodePermissionDenied, "the copy needs %q on %q and %q on %q", auth.Read, child.SourceID, auth.Write, child.TargetID)
		_, failure = step.Submit(ctx, c.Service, child.SourceID, child.buildSourceRead(new(uint32(0))))
	}
	if code := failure.GetCode(); code == protocol.CodeNotFound || code == protocol.CodeDeleted {
		return nil, nil
	}
	if failure := cmp.Or(failure, denial, protocol.ValidateDocumentID(child.TargetID)); failure != nil {
		return nil, failure
	}
	if child.Residency == requested {
		child.Residency = c.Residency // The subdocument has no label of its own.
	}
	nested, failure := child.listSubdocuments(ctx)
	if failure == nil {
		_, failure = child.writeTarget(ctx)
	}
	return nested, failure
}

// isAllowed also obeys a revocation that covers documentID and not its root.
func (c *operation) isAllowed(grant *auth.Grant, documentID string, permission auth.Permission) bool {
	return grant.Allows(documentID, permission) && c.Verifier.CheckRevocation(grant, auth.Scope{ID: documentID}) == nil
}

// listSubdocuments merges the content only if it has ever had a subdocument.
func (c *operation) listSubdocuments(ctx context.Context) ([]string, *protocol.Error) {
	page, worker := &wire.Page{Snapshot: c.content.Snapshot, Edits: c.content.Edits}, c.Gate.NewWorker(admission.Read)
	hasSubdocument := false
	for entry := range page.ListEntries() {
		worker.Yield()
		hasSubdocument = hasSubdocument || yjs.InsertsSubdocument(entry.Data, worker.Yield)
	}
	if !hasSubdocument {
		return nil, nil
	}
	memory := c.Gate.NewReservation(admission.Read)
	defer memory.Release()
	merged, _, failure := c.mergeContent(ctx, memory)
	if failure != nil {
		return nil, failure
	}
	return merged.ListSubdocuments(), nil
}

// mergeContent adds the size of its result to memory. isValid is false if it has skipped an entry that is no Yjs update, as readers do.
func (c *operation) mergeContent(ctx context.Context, memory *capacity.Reservation) (merged *yjs.Document, isValid bool, failure *protocol.Error) {
	page, worker := &wire.Page{Snapshot: c.content.Snapshot, Edits: c.content.Edits}, c.Gate.NewWorker(admission.Read)
	merged, isValid = &yjs.Document{Yield: worker.Yield, KeepsDeleted: c.content.Flags&wire.FlagKeepDeleted != 0}, true
	for entry := range page.ListEntries() {
		worker.Yield()
		if failure := memory.WaitToResize(ctx, memory.GetSizeBytes()+yjs.MeasureUpdate(entry.Data, worker.Yield).RetainedBytes); failure != nil {
			return nil, false, failure
		}
		if update, err := yjs.ParseUpdate(entry.Data); err == nil {
			merged.Apply(update)
		} else if len(entry.Data) > 0 {
			isValid = false
		}
	}
	return merged, isValid, nil
}
