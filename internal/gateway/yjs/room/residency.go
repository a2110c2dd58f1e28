package room

import (
	"cmp"
	"context"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/gateway/problem"
	"github.com/bivane/fabric/internal/security/auth"
)

const maxCachedResidencies = 1 << 14

// ResolveResidency returns the label of a document, which it creates for a writer if needed. It precedes the client's first message, because
// the label decides which node has the room. It is empty if neither the client nor any document has a label that matters to this node.
func (h *Handler) ResolveResidency(ctx context.Context, documentID string, grant *auth.Grant, parameter *string) (string, *protocol.Error) {
	request := &wire.Request{Tenant: uint32(grant.Tenant()), Operation: &wire.Request_Read{Read: &wire.Read{Limit: new(uint32(0))}}}
	if grant.Allows(documentID, auth.Write) {
		requested, failure := grant.ResolveResidency(parameter)
		if failure != nil {
			return "", failure
		}
		request.Residency, request.Operation = requested, &wire.Request_Create{Create: &wire.Create{}}
	}
	if request.Residency == nil && !h.config.Proxy.HasForeignDocument() {
		return "", nil
	}
	if label, isKnown := h.residencies.Get(documentID); isKnown {
		return label, problem.FromWire(request.Residency.CheckDocument(label))
	}
	responses := make(chan *wire.Response, 1)
	h.config.Service.Submit(documentID, request, func(response *wire.Response) { responses <- response })
	select {
	case response := <-responses:
		if response.Error != nil {
			return "", problem.FromWire(response.Error)
		}
		label := cmp.Or(response.Residency, response.GetPage().GetResidency())
		h.residencies.Add(documentID, label)
		return label, nil
	case <-ctx.Done():
		return "", protocol.NewError(protocol.CodeUnavailable, "the connection ended before the document's residency was known")
	}
}

// NewForeignError returns the refusal of a node that must not have the room of a document with label. It is retryable.
func NewForeignError(label string) *wire.Error {
	return wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "the node lacks the document's label %q", label)
}

// dropForeignContent ends a room that has opened before its node knew that any document has the label. Its clients are proxied when they return.
func (r *room) dropForeignContent(batch *events) {
	if label := batch.head.GetResidency(); label != "" && r.handler.config.Proxy.IsForeign(label) {
		r.isForeign.Store(true)
		*batch = events{failure: NewForeignError(label)}
	}
}
