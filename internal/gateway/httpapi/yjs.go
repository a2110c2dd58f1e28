package httpapi

import (
	"context"
	"fmt"
	"net/http"
	"net/url"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/security/auth"
	"github.com/bivane/fabric/internal/serving/service"
)

// MaxYjsUpdateBytes has a margin, because Yjs encodes a document less compactly than a node does.
const MaxYjsUpdateBytes = service.MaxDocumentBytes * 3 / 2

// ErrYjsUpdateTooLarge refuses an update above MaxYjsUpdateBytes.
var ErrYjsUpdateTooLarge = protocol.NewError(protocol.CodeEditTooLarge,
	"the update exceeds %d bytes, and a document has at most 128 MiB", MaxYjsUpdateBytes)

// Yjs runs the operations that interpret a document's edits as Yjs updates.
type Yjs interface {
	// PrepareSnapshot refuses a snapshot that is known to lose edits. It may change snapshot, and
	// sets the history that it has checked in target. fence may be nil.
	PrepareSnapshot(ctx context.Context, target *Target, snapshot *wire.Snapshot, fence *protocol.Fence) *protocol.Error
	// StoreUpdate returns a seq up to which the document's edits hold all of the update.
	StoreUpdate(ctx context.Context, target Target, update []byte) (seq uint64, failure *protocol.Error)
	CompactDocument(ctx context.Context, target Target) (Compaction, *protocol.Error)
}

// Target is the document of an authorized request.
type Target struct {
	DocumentID string
	// HistoryID is 0 or the history that the document must have.
	HistoryID uint64
	Subject   string
	Tenant    admission.Tenant
	// TokenIssuedAt is that of wire.Append.
	TokenIssuedAt int64
	// Residency is nil unless the request is a write, and it or its token has a label.
	Residency *wire.Residency
	// IsBot is set if the token's edits do not affect placement.
	IsBot bool
	// MayAppend is set if the token grants write.
	MayAppend bool
	// RequiresDependencies refuses every update with a missing dependency, and not only a replacement.
	RequiresDependencies bool
	// ComparesContent refuses an update if the document has other content under one of its IDs.
	ComparesContent bool
	// IsDryRun makes the checks of an update's format, dependencies and IDs, and stores nothing.
	IsDryRun bool
	// ClientID, unless it is empty, is the result of service.MakeRequestClientID under which the request appends its edit.
	ClientID string
	// RestoreCounterClient is protocol.StoreYjsUpdate.RestoreCounterClient. It replaces ClientID.
	RestoreCounterClient *uint64
	// KeepsDeleted makes the document keep deleted content from now on.
	KeepsDeleted bool
	// RequiresGCChoice refuses the import of a state with deleted content, because the request has no parameter gc.
	RequiresGCChoice bool
	// OnRefusal, unless it is nil, receives the request that makes a refusal of StoreUpdate final for a later attempt too. See IsRefusalFinal.
	OnRefusal func(fence *wire.Request)
}

// ApplyGrant sets what follows from the token of a request that needs permission. requestedLabel may be nil.
// Every request that stores content takes its residency from here.
func (t *Target) ApplyGrant(grant *auth.Grant, permission auth.Permission, requestedLabel *string) (failure *protocol.Error) {
	t.Subject, t.IsBot, t.Tenant, t.MayAppend = grant.Subject(), grant.IsBot(), grant.Tenant(), grant.Allows(t.DocumentID, auth.Write)
	t.TokenIssuedAt = grant.GetIssueTime()
	if permission == auth.Write || permission == auth.Snapshot {
		t.Residency, failure = grant.ResolveResidency(requestedLabel)
	}
	return failure
}

func (t *Target) applyTo(request *wire.Request) {
	request.HistoryId, request.Tenant, request.Residency = t.HistoryID, uint32(t.Tenant), t.Residency
	request.SetToken(t.Subject, t.TokenIssuedAt)
}

// Compaction is the result of a compaction.
type Compaction struct {
	Seq           uint64 `json:"seq"`
	SnapshotBytes int    `json:"snapshot_bytes"`
	// Compacted is false if the document already was such a snapshot.
	Compacted bool `json:"compacted"`
}

var yjsEndpoints = map[string]endpoint{
	http.MethodGet:   {permission: auth.Read, serve: (*call).refusePlainGet},
	http.MethodPost:  {permission: auth.Write, serve: (*call).compactYjsDocument, parameters: []string{"gc", "min_seq"}},
	http.MethodPatch: {permission: auth.Write, serve: (*call).storeYjsUpdate, parameters: []string{"gc", "residency"}, hasBody: true},
}

// ServeYjsDocument serves a request to /yjs/ that is not a WebSocket handshake.
func (h *Handler) ServeYjsDocument(w http.ResponseWriter, r *http.Request, escapedID string) {
	h.serveCall(w, r, func(c *call) *protocol.Error { return c.dispatchMethod(escapedID, yjsEndpoints) })
}

// ParseKeepsDeleted reads the parameter gc.
func ParseKeepsDeleted(values url.Values) (bool, *protocol.Error) {
	parameters := &query{values: values}
	keepsDeleted := !parameters.getBoolean("gc", true)
	return keepsDeleted, parameters.failure
}

func (c *call) refusePlainGet() *protocol.Error {
	return protocol.NewError(protocol.CodeInvalidRequest, "this endpoint requires a WebSocket handshake")
}

// compactYjsDocument takes the result of an earlier attempt only if that has compacted every edit that preceded
// the first attempt. Nothing tells a repetition from a new request, so without min_seq it must have compacted all edits.
func (c *call) compactYjsDocument() *protocol.Error {
	minSeq := c.query.getNumber("min_seq", 0)
	if c.query.failure != nil {
		return c.query.failure
	}
	failure := c.serveJob(jobSpec{
		run: func(ctx context.Context) jobResult { return newJobResult(c.config.Yjs.CompactDocument(ctx, c.target)) },
		prepareJoin: func() *protocol.Error {
			if minSeq != nil {
				return nil
			}
			response, failure := c.submitRequest(&wire.Request{Operation: &wire.Request_Read{Read: &wire.Read{Limit: new(uint32(0))}}})
			if failure == nil {
				minSeq = &response.Page.Seq
			}
			return failure
		},
		acceptJoined: func(result jobResult) (bool, *protocol.Error) {
			return result.failure != nil || result.body.(Compaction).Seq >= *minSeq, nil
		},
	})
	if failure.GetCode() == protocol.CodeInProgress && minSeq != nil {
		failure.Seq = *minSeq
		failure.Message += fmt.Sprintf(", with min_seq=%d if the document is being edited", *minSeq)
	}
	return failure
}

func (c *call) storeYjsUpdate() *protocol.Error {
	data, failure := c.readBody(MaxYjsUpdateBytes, ErrYjsUpdateTooLarge)
	if failure != nil {
		return failure
	}
	c.target.RequiresGCChoice = !c.query.values.Has("gc")
	return c.serveJob(jobSpec{
		body: data,
		run: func(ctx context.Context) jobResult {
			var fence *wire.Request
			target := c.target
			target.OnRefusal = func(request *wire.Request) { fence = request }
			seq, failure := c.config.Yjs.StoreUpdate(ctx, target, data)
			result := newJobResult(snapshotBody{Seq: seq}, failure)
			result.refusalFence = fence
			return result
		},
		// The client may have sent other attempts, to other nodes, since the job's fence.
		acceptJoined: func(result jobResult) (bool, *protocol.Error) {
			if result.refusalFence == nil {
				return true, nil
			}
			return IsRefusalFinal(c.submitRequest(result.refusalFence.CloneVT()))
		},
	})
}

// IsRefusalFinal takes the result of a wire.AttemptCommand_ATTEMPT_COMMAND_REFUSE. It reports whether no attempt of the request
// has taken effect. The error is set unless the attempts that have started are excluded.
func IsRefusalFinal(response *wire.Response, failure *protocol.Error) (bool, *protocol.Error) {
	if failure != nil && failure.Code != protocol.CodeNotFound {
		return false, failure
	}
	return !response.GetAttemptResult().GetMayBeApplied(), nil
}
