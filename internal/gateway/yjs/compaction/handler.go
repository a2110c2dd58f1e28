// Package compaction merges the stored updates of Yjs documents.
//
// Each edit and the snapshot of such a document is one Yjs v1 update. A compaction replaces them with their merge,
// which discards deleted content. The same merge checks an application's snapshot, finds the new part of an uploaded
// update, and gives a reader the difference from its state. Each loads what it needs, and none follows the document.
package compaction

import (
	"context"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/singleflight"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/gateway/capacity"
	"github.com/bivane/fabric/internal/gateway/httpapi"
	"github.com/bivane/fabric/internal/gateway/step"
	"github.com/bivane/fabric/internal/serving/service"
)

const (
	// LargeInputBytes is the size above which decoding an input takes one of maxLargeInputs slots.
	// The decoded form can be 30 times as large as the input, and its size is known only afterwards.
	LargeInputBytes = 64 << 10
	maxLargeInputs  = 2
)

// Config holds the dependencies of a Handler. All are goroutine-safe.
type Config struct {
	Service     service.Service
	Gate        *capacity.Gate
	CheckHealth func() *protocol.Error
	Logger      *slog.Logger
	Registerer  prometheus.Registerer
	// RetryTimeout is how long the compaction after a document's last writer is retried.
	RetryTimeout time.Duration
}

// Handler runs a gateway's compactions, and its other merges. It is safe for concurrent use.
type Handler struct {
	config Config
	// ctx ends with Shutdown.
	ctx         context.Context
	cancel      context.CancelFunc
	largeInputs chan struct{}
	merges      mergeQueue
	compactor   *compactor
	merger      *merger
	eraser      *eraser
	// markings is indexed by document ID.
	markings      singleflight.Group
	snapshotCount prometheus.Counter
}

// New returns a Handler.
func New(config Config) *Handler {
	h := &Handler{config: config, largeInputs: make(chan struct{}, maxLargeInputs), merges: mergeQueue{gate: config.Gate}}
	h.ctx, h.cancel = context.WithCancel(context.Background())
	h.compactor, h.merger, h.eraser = newCompactor(h), newMerger(h), newEraser(h)
	factory := promauto.With(config.Registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "bivane_yjs_pending_compactions", Help: "Documents whose last writer has left and whose deleted content may still be stored.",
	}, func() float64 { return float64(h.compactor.countPending()) })
	h.snapshotCount = factory.NewCounter(prometheus.CounterOpts{
		Name: "bivane_yjs_compactions_total", Help: "Snapshots that this node wrote for Yjs documents.",
	})
	return h
}

// Shutdown calls stopWriters, and then waits for the pending compactions. The end of ctx interrupts all work of the
// Handler. Config.CheckHealth must fail already.
func (h *Handler) Shutdown(ctx context.Context, stopWriters func(context.Context)) {
	defer h.cancel()
	defer context.AfterFunc(ctx, h.cancel)()
	stopWriters(ctx)
	h.compactor.waitForWorkers()
}

// AddWriter postpones the erasure of the document's deleted content. RemoveWriter must follow.
func (h *Handler) AddWriter(documentID string) { h.compactor.addWriter(documentID) }

// RemoveWriter discards the document's deleted content after the node's last writer, whose appends must have
// finished. It does not block.
func (h *Handler) RemoveWriter(documentID string) { h.compactor.removeWriter(documentID) }

// CompactFullDocument brings a document back within its limit. After a failure, the next refused change tries again.
func (h *Handler) CompactFullDocument(documentID string) { h.compactor.compactFullDocument(documentID) }

// CompactIfStoring compacts the document if it stores at least minBytes. It returns the size that it has found, and logs a failure.
func (h *Handler) CompactIfStoring(documentID string, minBytes int) (storedBytes int, failure *protocol.Error) {
	response, failure := h.submitRequest(h.ctx, documentID, wire.NewLocateRequest())
	if storedBytes = int(response.GetLocation().GetSizeBytes()); failure == nil && storedBytes >= minBytes {
		failure = h.compactor.compactDocument(documentID, compactIfChanged)
	}
	h.compactor.reportFailure(documentID, failure)
	return storedBytes, failure
}

// AdmitInput waits until an input of byteCount may be decoded.
func (h *Handler) AdmitInput(byteCount int) (release func()) {
	release, _ = h.admitRequestInput(context.Background(), byteCount) // It fails only with its context.
	return release
}

// admitRequestInput is AdmitInput until the end of ctx.
func (h *Handler) admitRequestInput(ctx context.Context, byteCount int) (release func(), failure *protocol.Error) {
	if byteCount <= LargeInputBytes {
		return func() {}, nil
	}
	select {
	case h.largeInputs <- struct{}{}:
		return func() { <-h.largeInputs }, nil
	case <-ctx.Done():
		return nil, step.ErrCancelled
	}
}

type targetKey struct{}

// attachTarget makes the steps of ctx use the tenant and the residency of target.
func attachTarget(ctx context.Context, target httpapi.Target) context.Context {
	return context.WithValue(ctx, targetKey{}, target)
}

func (h *Handler) submitRequest(ctx context.Context, documentID string, request *wire.Request) (*wire.Response, *protocol.Error) {
	target, _ := ctx.Value(targetKey{}).(httpapi.Target)
	request.Tenant, request.Residency = uint32(target.Tenant), target.Residency
	return step.Submit(ctx, h.config.Service, documentID, request)
}
