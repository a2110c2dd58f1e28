package room

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/gateway/httpapi"
	"github.com/bivane/fabric/internal/gateway/problem"
	"github.com/bivane/fabric/internal/gateway/upload"
	"github.com/bivane/fabric/internal/gateway/yjs/pending"
	"github.com/bivane/fabric/internal/gateway/yjs/proxy"
)

// An entry of the queue is confirmed to its client only when two failure domains have it, as an edit is. Each of the
// two queues releases its own copy, and the second finds the updates stored.

const (
	// A copy may take entryCopyTimeout, and a second for each entryCopyBytesPerSecond.
	entryCopyTimeout        = 3 * time.Second
	entryCopyBytesPerSecond = 256 << 10
	// maxSentCopyCount bounds the concurrent transfers of a node, and maxWaitingCopyCount the tunnels that it keeps open for others.
	maxSentCopyCount    = 64
	maxWaitingCopyCount = 256
	// maxEntryCopyBytes holds a client's whole state twice.
	maxEntryCopyBytes = 2 * httpapi.MaxYjsUpdateBytes
)

// sendEntryCopy is proxy.Dialer.SendEntryCopy within the limits of this node.
func (h *Handler) sendEntryCopy(entry *pending.Entry, isLabelKnown bool) (closeTunnel func(), err error) {
	ctx, cancel := context.WithTimeout(h.ctx, entryCopyTimeout+time.Duration(entry.CountBytes())*time.Second/entryCopyBytesPerSecond)
	defer cancel()
	if h.config.Proxy.Network != nil {
		if err := h.sentCopies.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer h.sentCopies.Release(1)
	}
	return h.config.Proxy.SendEntryCopy(ctx, proxy.EntryCopy{
		Label: entry.Residency, DocumentID: entry.DocumentID, IsLabelUnknown: !isLabelKnown, Parts: entry.EncodeTransfer(),
	})
}

// ServeEntryCopy adds the entry of another node to the queue. It stays inactive while the tunnel is open, because
// only the appender of its connection can retry an append in progress without repeating it.
func (h *Handler) ServeEntryCopy(w http.ResponseWriter, r *http.Request) {
	entry, failure := h.readEntryCopy(w, r)
	if failure != nil {
		problem.Write(w, failure)
		return
	}
	ticket := h.config.Queue.Add(entry)
	defer h.config.Queue.Activate(ticket)
	if err := h.config.Queue.Write(h.ctx, ticket); err != nil {
		problem.Write(w, protocol.NewError(protocol.CodeUnavailable, "the entry is only in the node's memory: %v", err))
		return
	}
	isWaiting := h.waitingCopies.TryAcquire(1)
	w.Header().Set("Connection", "close")
	w.WriteHeader(http.StatusNoContent)
	if !isWaiting {
		return
	}
	defer h.waitingCopies.Release(1)
	if http.NewResponseController(w).Flush() == nil {
		select {
		case <-r.Context().Done():
		case <-h.ctx.Done():
		case <-time.After(2 * h.config.Limits.RetryTimeout):
		}
	}
}

func (h *Handler) readEntryCopy(w http.ResponseWriter, r *http.Request) (*pending.Entry, *protocol.Error) {
	if failure := cmp.Or(h.config.CheckHealth(), h.config.Queue.AdmitWriter()); failure != nil {
		return nil, failure
	}
	controller := http.NewResponseController(w)
	source := upload.Source{Reader: r.Body, Size: r.ContentLength, SetReadDeadline: controller.SetReadDeadline}
	data, memory, err := upload.ReadAll(r.Context(), h.config.Gate, source, maxEntryCopyBytes)
	defer memory.Release()
	if err = cmp.Or(err, controller.SetReadDeadline(time.Time{})); err != nil {
		return nil, protocol.NewError(protocol.CodeUnavailable, "the entry was not read: %v", err)
	}
	defer h.config.Compaction.AdmitInput(len(data))()
	entry, err := pending.ParseTransfer(data)
	if err != nil {
		return nil, protocol.NewError(protocol.CodeInvalidRequest, "the body is no entry of a queue: %v", err)
	}
	if !h.mayStoreContent(entry.Residency, !r.URL.Query().Has(proxy.UnknownLabelParameter)) {
		return nil, protocol.NewError(protocol.CodeUnavailable, "the node may lack the document's label")
	}
	return entry, nil
}
