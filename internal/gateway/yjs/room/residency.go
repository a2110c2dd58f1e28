package room

import (
	"context"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/gateway/problem"
	"github.com/bivane/fabric/internal/security/auth"
)

const maxCachedResidencies = 1 << 14

// resolveResidency returns the label of a writer's document, which it creates if needed. It precedes the client's first update,
// because the connection may end before the document has answered, and the label decides which node may queue the updates.
// It is empty for a viewer, and if neither the client nor any document has a label that matters to this node.
func (h *Handler) resolveResidency(ctx context.Context, documentID string, grant *auth.Grant, parameter *string) (string, *protocol.Error) {
	if !grant.Allows(documentID, auth.Write) {
		return "", nil
	}
	requested, failure := grant.ResolveResidency(parameter)
	if failure != nil || requested == nil && !h.config.Queue.NeedsResidency() {
		return "", failure
	}
	if label, isKnown := h.residencies.Get(documentID); isKnown {
		return label, problem.FromWire(requested.CheckDocument(label))
	}
	responses := make(chan *wire.Response, 1)
	request := &wire.Request{Tenant: uint32(grant.Tenant()), Residency: requested, Operation: &wire.Request_Create{Create: &wire.Create{}}}
	h.config.Service.Submit(documentID, request, func(response *wire.Response) { responses <- response })
	select {
	case response := <-responses:
		if response.Error == nil {
			h.residencies.Add(documentID, response.Residency)
		}
		return response.Residency, problem.FromWire(response.Error)
	case <-ctx.Done():
		return "", protocol.NewError(protocol.CodeUnavailable, "the connection ended before the document's residency was known")
	}
}
