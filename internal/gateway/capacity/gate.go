// Package capacity applies the node's admission model (I10) to the gateway's goroutines, which use CPU
// time and memory outside the event loop.
package capacity

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/host/nonblocking"
	"github.com/bivane/fabric/internal/host/timeouts"
)

const (
	// OperationBytes is the memory of an operation in progress, apart from its data.
	OperationBytes = 512
	// MaxSmallInputBytes is the size up to which an input is read before it is admitted.
	MaxSmallInputBytes = 64 << 10

	// MaxAdmissionWait is how long a client that cannot be told to send less waits for its refusal. One that
	// retries at once then costs little, and the rest of service.RequestTimeout suffices for its request.
	MaxAdmissionWait = 2 * time.Second

	// hangDuration is the stall after which clients get no sign of life.
	hangDuration = timeouts.ClientSilence
)

// Gate is the gateway's view of the node's admission.Controller. It is safe for concurrent use.
type Gate struct {
	*admission.Controller
	// Tasks runs the short work of all connections and rooms.
	Tasks   nonblocking.TaskQueue
	readers readerQueue
	// uploadBytes and outputBytes are the parts of the memory budget that transfers hold.
	uploadBytes, outputBytes atomic.Int64
	firstLargeUpload         atomic.Pointer[Reservation]
	collections              rate.Sometimes

	mutex sync.Mutex
	// holderCounts has the number of holders of each shared buffer.
	holderCounts map[bufferID]int
}

// NewGate returns the Gate of controller.
func NewGate(controller *admission.Controller) *Gate {
	return &Gate{
		Controller: controller, holderCounts: map[bufferID]int{}, collections: rate.Sometimes{Interval: collectionInterval},
		readers: readerQueue{waiting: admission.NewQueue[waitingReader](readerBatchSize)},
	}
}

// AdmitRequest is Admit with the refusal as a client's error.
func (g *Gate) AdmitRequest(class admission.Class, sizeBytes int) *protocol.Error {
	if retryAfter, isAdmitted := g.Admit(class, sizeBytes); !isAdmitted {
		return newRefusal("the node is short of CPU time or memory", retryAfter)
	}
	return nil
}

// CheckTenant is CheckShare with the refusal as a client's error.
func (g *Gate) CheckTenant(tenant admission.Tenant, class admission.Class) *protocol.Error {
	if retryAfter, isAdmitted := g.CheckShare(tenant, class); !isAdmitted {
		return newRefusal("the token's tenant has more requests waiting than its share of this node allows", retryAfter)
	}
	return nil
}

// WaitForTenant repeats CheckTenant until it succeeds, ctx ends or timeout has passed.
func (g *Gate) WaitForTenant(ctx context.Context, timeout time.Duration, tenant admission.Tenant, class admission.Class) *protocol.Error {
	return retryRefusals(ctx, timeout, func() *protocol.Error { return g.CheckTenant(tenant, class) })
}

// PayForInput charges tenant for cost of CPU time that a reader has used outside the event loop, and waits for
// its share for up to admission.MaxDelay.
func (g *Gate) PayForInput(tenant admission.Tenant, cost time.Duration) {
	g.waitForStart(admission.MaxDelay, func(start func()) {
		g.Post(admission.Edit, func() { g.UseShare(tenant, admission.Edit, cost, start) })
	})
}

// AdmitOpen is AdmitRequest in the class Read. Refusing an open also refuses the edits behind it, so one that
// hasEdits passes a backlog of reads. It starts with its first edit, so it passes only while such starts are prompt.
func (g *Gate) AdmitOpen(sizeBytes int, hasEdits bool) *protocol.Error {
	if !hasEdits || g.GetFreeBytes(admission.Read) < sizeBytes || g.GetStartWait(admission.Edit) >= admission.MaxDelay {
		return g.AdmitRequest(admission.Read, sizeBytes)
	}
	refusal := g.AdmitRequest(admission.Edit, 0)
	if refusal == nil {
		g.Reserve(admission.Read, sizeBytes)
	}
	return refusal
}

// AdmitEdit is AdmitRequest for an edit of sizeBytes that has been read. A large one was admitted before
// its upload, which a refusal would waste. Unless it is refused, the caller must call ReleaseEdit.
func (g *Gate) AdmitEdit(sizeBytes int) *protocol.Error {
	if sizeBytes <= MaxSmallInputBytes {
		return g.AdmitRequest(admission.Edit, sizeBytes+OperationBytes)
	}
	g.ReserveEdit(sizeBytes)
	return nil
}

// ReserveEdit is AdmitEdit for an edit whose memory was admitted earlier.
func (g *Gate) ReserveEdit(sizeBytes int) { g.Reserve(admission.Edit, sizeBytes+OperationBytes) }

// WaitToAdmitEdit repeats AdmitEdit until it succeeds or ctx ends.
func (g *Gate) WaitToAdmitEdit(ctx context.Context, sizeBytes int) *protocol.Error {
	return retryRefusals(ctx, math.MaxInt64, func() *protocol.Error { return g.AdmitEdit(sizeBytes) })
}

// ReleaseEdit ends an edit that was admitted.
func (g *Gate) ReleaseEdit(sizeBytes int) { g.Release(admission.Edit, sizeBytes+OperationBytes) }

// IsHung reports whether the event loop seems to have stopped, and not only to be slow.
func (g *Gate) IsHung() bool { return g.GetStallDuration() > hangDuration }

func newRefusal(message string, retryAfter time.Duration) *protocol.Error {
	return &protocol.Error{Code: protocol.CodeOverloaded, Message: message, Retryable: true, RetryAfterMs: uint32(retryAfter.Milliseconds())}
}

func retryRefusals(ctx context.Context, timeout time.Duration, attempt func() *protocol.Error) *protocol.Error {
	refusal := attempt()
	if refusal == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for refusal != nil {
		select {
		case <-time.After(rand.N(time.Duration(refusal.RetryAfterMs) * time.Millisecond)):
			refusal = attempt()
		case <-ctx.Done():
			return refusal
		}
	}
	return nil
}
