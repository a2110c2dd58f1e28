package compaction

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway/capacity"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/serving/service"
)

const (
	// decodedSizeFactor estimates the memory per byte of a page of small structs. The true size is known only after decoding.
	decodedSizeFactor = 8
	// maxUnqueuedBytes is the estimated memory up to which a merge bypasses the mergeQueue.
	maxUnqueuedBytes = decodedSizeFactor * LargeInputBytes
	// mergeShare is the inverse of the share of the memory budget for decoded documents. A plan or a
	// compaction needs several times the memory of its document.
	mergeShare = 6
)

// mergeQueue bounds the total size of the large documents that requests have decoded or are decoding.
//
// A merge grows page by page, so requests that each hold a part of the limit could all wait for more.
// The oldest request therefore never waits, whatever its size, and counts toward the limit only while it waits for the memory budget.
// Meanwhile a younger request that holds memory is refused instead of waiting, because the two would wait for each other.
type mergeQueue struct {
	gate *capacity.Gate

	mutex sync.Mutex
	// requests is in the order of arrival.
	requests     []*mergeMemory
	grantedBytes int
}

// mergeMemory is one request's part of the memory budget and of the mergeQueue.
type mergeMemory struct {
	*capacity.Reservation
	queue *mergeQueue
	// inputBytes is the part of the reservation for the request's own update.
	inputBytes int
	// granted is nil unless the request is in the queue. It is closed once grantedBytes equals requestedBytes.
	granted chan struct{}
	// mergeQueue.mutex guards these fields.
	requestedBytes, grantedBytes int
	// isResizing is set while the request waits for the memory budget.
	isResizing bool
	// cancelWait is nil unless the request waits for that or for its share.
	cancelWait context.CancelFunc
}

func (h *Handler) newMergeMemory() *mergeMemory {
	return &mergeMemory{Reservation: h.config.Gate.NewReservation(admission.Background), queue: &h.merges}
}

// requestShare sets the size of the request's document in the queue. After false, the caller must call waitForShare.
func (m *mergeMemory) requestShare(sizeBytes int) (isGranted bool) {
	return m.updateShare(sizeBytes, false)
}

// recordShare replaces the estimate with the sizeBytes of the decoded document, even above the limit.
func (m *mergeMemory) recordShare(sizeBytes int) { m.updateShare(sizeBytes, true) }

func (m *mergeMemory) updateShare(sizeBytes int, isAllocated bool) (isGranted bool) {
	if sizeBytes += m.inputBytes; m.granted == nil && sizeBytes <= maxUnqueuedBytes {
		return true
	}
	q := m.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if m.granted == nil {
		q.requests = append(q.requests, m)
	}
	m.requestedBytes, m.granted = sizeBytes, make(chan struct{})
	if isAllocated || sizeBytes <= m.grantedBytes {
		q.grantRequest(m)
	}
	q.grantWaiting()
	return m.grantedBytes == sizeBytes
}

// waitForShare waits up to service.RequestTimeout. Release must follow an error.
func (m *mergeMemory) waitForShare(ctx context.Context) *protocol.Error {
	ctx, endWait := m.beginWait(ctx, false)
	defer endWait()
	select {
	case <-m.granted:
		return nil
	case <-time.After(service.RequestTimeout):
	case <-ctx.Done():
	}
	return capacity.ErrNoMemory
}

// TryResize does not refuse an admitted request up to capacity.MaxSmallInputBytes, as for its body. Requests
// on small documents would otherwise fail whenever the oldest request has filled the class Background.
func (m *mergeMemory) TryResize(sizeBytes int) *protocol.Error {
	if sizeBytes > capacity.MaxSmallInputBytes {
		return m.Reservation.TryResize(sizeBytes)
	}
	m.Resize(sizeBytes)
	return nil
}

// reserveInput precedes the parsing of the request's update, whose own bytes the request has reserved. It covers the update's part of a plan too.
func (h *Handler) reserveInput(ctx context.Context, m *mergeMemory, data []byte) *protocol.Error {
	release, failure := h.admitRequestInput(ctx, len(data))
	if failure != nil {
		return failure
	}
	m.inputBytes = yjs.MeasureUpdate(data, nil).GetPeakBytes() - len(data)
	release()
	if !m.requestShare(0) {
		if failure := m.waitForShare(ctx); failure != nil {
			return failure
		}
	}
	return m.resizeReservation(ctx, m.inputBytes)
}

// reserveDocument sets the reservation for a merge of cost.
func (m *mergeMemory) reserveDocument(ctx context.Context, cost yjs.Cost) *protocol.Error {
	return m.resizeReservation(ctx, m.inputBytes+cost.GetPeakBytes())
}

// resizeReservation is WaitToResize. Meanwhile, younger requests cannot keep taking the memory that the oldest one needs.
func (m *mergeMemory) resizeReservation(ctx context.Context, sizeBytes int) *protocol.Error {
	if m.TryResize(sizeBytes) == nil {
		return nil
	}
	ctx, endWait := m.beginWait(ctx, true)
	defer endWait()
	return m.WaitToResize(ctx, sizeBytes)
}

// beginWait returns a context that ends if the oldest request needs the memory of this one.
func (m *mergeMemory) beginWait(ctx context.Context, isResizing bool) (_ context.Context, endWait func()) {
	ctx, cancel := context.WithCancel(ctx)
	m.setWait(isResizing, cancel)
	return ctx, func() {
		m.setWait(false, nil)
		cancel()
	}
}

func (m *mergeMemory) setWait(isResizing bool, cancelWait context.CancelFunc) {
	m.queue.mutex.Lock()
	defer m.queue.mutex.Unlock()
	m.isResizing, m.cancelWait = isResizing, cancelWait
	m.queue.grantWaiting()
}

// Release empties the reservation and leaves the queue. It is idempotent.
func (m *mergeMemory) Release() {
	m.Reservation.Release()
	m.inputBytes = 0
	m.leaveQueue()
}

func (m *mergeMemory) leaveQueue() {
	if m.granted == nil {
		return
	}
	q := m.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.requests = slices.DeleteFunc(q.requests, func(other *mergeMemory) bool { return other == m })
	q.grantedBytes -= m.grantedBytes
	m.requestedBytes, m.grantedBytes, m.granted = 0, 0, nil
	q.grantWaiting()
}

// grantWaiting requires q.mutex. A request that fits passes one that does not, which becomes the oldest eventually.
func (q *mergeQueue) grantWaiting() {
	limitBytes := q.gate.GetCapacityBytes() / mergeShare
	for index, request := range q.requests {
		addedBytes := request.requestedBytes - request.grantedBytes
		if addedBytes > 0 && (index == 0 || q.countSharedBytes()+addedBytes <= limitBytes) {
			q.grantRequest(request)
		}
		isWaiting := request.cancelWait != nil && (request.isResizing || request.requestedBytes > request.grantedBytes)
		if index > 0 && q.requests[0].isResizing && isWaiting && request.grantedBytes > 0 {
			request.cancelWait()
		}
	}
}

// countSharedBytes requires q.mutex and a request.
func (q *mergeQueue) countSharedBytes() int {
	if oldest := q.requests[0]; !oldest.isResizing {
		return q.grantedBytes - oldest.grantedBytes
	}
	return q.grantedBytes
}

// grantRequest requires q.mutex.
func (q *mergeQueue) grantRequest(request *mergeMemory) {
	q.grantedBytes += request.requestedBytes - request.grantedBytes
	request.grantedBytes = request.requestedBytes
	close(request.granted)
}
