package httpapi

import (
	"context"
	"net/http"
	"net/url"
	"time"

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
	// IsBot is set if the token's edits do not affect placement.
	IsBot bool
	// MayAppend is set if the token of an HTTP request grants write.
	MayAppend bool
	// RequiresDependencies refuses every update with a missing dependency, and not only a replacement.
	RequiresDependencies bool
	// ComparesContent refuses an update if the document has other content under one of its IDs.
	ComparesContent bool
	// IsDryRun makes the checks of an update's format, dependencies and IDs, and stores nothing.
	IsDryRun bool
	// ClientID, unless it is empty, is the result of service.MakeRequestClientID under which the request appends its edit.
	ClientID string
	// KeepsDeleted makes the document keep deleted content from now on.
	KeepsDeleted bool
	// RequiresGCChoice refuses the import of a state with deleted content, because the request has no parameter gc.
	RequiresGCChoice bool
	// ReceivedAt starts the deadline of the request. The zero value means the time of the call.
	ReceivedAt time.Time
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
	http.MethodPost:  {permission: auth.Write, serve: (*call).compactYjsDocument, parameters: []string{"gc"}},
	http.MethodPatch: {permission: auth.Write, serve: (*call).storeYjsUpdate, parameters: []string{"gc"}, hasBody: true},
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

func (c *call) compactYjsDocument() *protocol.Error {
	c.target.ReceivedAt = c.receivedAt
	result, failure := c.config.Yjs.CompactDocument(c.request.Context(), c.target)
	if failure == nil {
		writeJSON(c.response, http.StatusOK, result)
	}
	return failure
}

func (c *call) storeYjsUpdate() *protocol.Error {
	data, failure := c.readBody(MaxYjsUpdateBytes, ErrYjsUpdateTooLarge)
	if failure != nil {
		return failure
	}
	c.target.ReceivedAt, c.target.RequiresGCChoice = c.receivedAt, !c.query.values.Has("gc")
	seq, failure := c.config.Yjs.StoreUpdate(c.request.Context(), c.target, data)
	if failure == nil {
		writeJSON(c.response, http.StatusOK, snapshotBody{Seq: seq})
	}
	return failure
}
