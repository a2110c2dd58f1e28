package room

import (
	"cmp"
	"context"
	"time"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/gateway/problem"
	"github.com/bivane/fabric/internal/security/auth"
	"github.com/bivane/fabric/internal/serving/service"
)

const (
	maxCachedResidencies = 1 << 14
	// homeShardDelay is the time without the owner's answer after which the home shard is asked for a label too.
	homeShardDelay = 250 * time.Millisecond
	// labelLookupTimeout bounds the lookup at the end of a connection.
	labelLookupTimeout = time.Second
)

// ResolveResidency returns the label of a document, which it creates for a writer if needed. It precedes the client's first message, because
// the label decides which node has the room. It is empty if the client names none, and this node has every label of the cluster.
func (h *Handler) ResolveResidency(ctx context.Context, documentID string, grant *auth.Grant, parameter *string) (string, *protocol.Error) {
	request := &wire.Request{Tenant: uint32(grant.Tenant()), Operation: &wire.Request_Read{Read: &wire.Read{Limit: new(uint32(0))}}}
	if grant.Allows(documentID, auth.Write) {
		requested, failure := grant.ResolveResidency(parameter)
		if failure != nil {
			return "", failure
		}
		request.Residency, request.Operation = requested, &wire.Request_Create{Create: &wire.Create{}}
	}
	if request.Residency == nil && !h.config.Proxy.HasForeignLabel() {
		return "", nil
	}
	label, isKnown := h.residencies.Get(documentID)
	if !isKnown {
		label, isKnown = h.config.Proxy.FindLabel(ctx, documentID, false)
	}
	if !isKnown {
		var failure *protocol.Error
		if label, failure = h.readLabel(ctx, documentID, request); failure != nil {
			return "", failure
		}
	}
	h.residencies.Add(documentID, label)
	return label, problem.FromWire(request.Residency.CheckDocument(label))
}

// readLabel sends request to the document's owner. A label never changes, so the home shard has it too during an outage of the document.
func (h *Handler) readLabel(ctx context.Context, documentID string, request *wire.Request) (string, *protocol.Error) {
	responses, registered := make(chan *wire.Response, 1), make(chan *string, 1)
	h.config.Service.Submit(documentID, request, func(response *wire.Response) { responses <- response })
	homeCtx, cancel := context.WithTimeout(ctx, service.RequestTimeout)
	defer cancel()
	timer := time.AfterFunc(homeShardDelay, func() {
		if label, isKnown := h.config.Proxy.FindLabel(homeCtx, documentID, true); isKnown {
			registered <- &label
		}
		close(registered)
	})
	defer timer.Stop()
	var failure *protocol.Error
	for homeResult := registered; failure == nil || homeResult != nil; {
		select {
		case response := <-responses:
			if failure = problem.FromWire(response.Error); !failure.GetRetryable() {
				return cmp.Or(response.Residency, response.GetPage().GetResidency()), failure
			}
		case label := <-homeResult:
			if homeResult = nil; label != nil {
				return *label, nil
			}
		case <-ctx.Done():
			return "", protocol.NewError(protocol.CodeUnavailable, "the connection ended before the document's residency was known")
		}
	}
	return "", failure
}

// findLabel returns the document's label for the queue. The handshake has skipped that lookup if the node had heard of no label that it lacks.
func (c *connection) findLabel() (label string, isKnown bool) {
	h, documentID := c.handler, c.room.documentID
	if known := c.room.label.Load(); known != nil {
		return *known, true
	}
	if label, isKnown = h.residencies.Get(documentID); isKnown || c.residency != "" {
		return cmp.Or(c.residency, label), true
	}
	ctx, cancel := context.WithTimeout(h.ctx, labelLookupTimeout)
	defer cancel()
	if label, isKnown = h.config.Proxy.FindLabel(ctx, documentID, false); !isKnown && h.config.CheckHealth() == nil {
		label, isKnown = h.config.Proxy.FindLabel(ctx, documentID, true)
	}
	if !isKnown && c.room.label.Load() != nil {
		return *c.room.label.Load(), true
	}
	return label, isKnown
}

// mayStoreContent reports whether this node's disk may have updates of a document with label, or of any document if that is unknown.
func (h *Handler) mayStoreContent(label string, isKnown bool) bool {
	if isKnown {
		return !h.config.Proxy.IsForeign(label)
	}
	return !h.config.Proxy.HasForeignLabel()
}

// NewForeignError returns the refusal of a node that must not have the room of a document with label. It is retryable.
func NewForeignError(label string) *wire.Error {
	return wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "the node lacks the document's label %q", label)
}

// dropForeignContent ends a room that has opened before its node knew that any site has the label. Its clients are proxied when they return.
func (r *room) dropForeignContent(batch *events) {
	if batch.head == nil {
		return
	}
	label := batch.head.Residency
	if r.label.Store(&label); label != "" && r.handler.config.Proxy.IsForeign(label) {
		r.handler.residencies.Add(r.documentID, label)
		*batch = events{failure: NewForeignError(label)}
	}
}
