// Package mailbox passes the gateway's calls to the event loop.
//
// Each call is posted in its class. The calls of one session wait together, so one that is behind costs
// no further event, and the session can merge its edits. Work that has waited too long, or whose session has
// closed meanwhile, is refused and not started (I10).
package mailbox

import (
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/serving/service"
)

// MaxWait is the age at which a request is no longer started. It would probably time out after it has
// used the node's CPU.
const MaxWait = service.RequestTimeout - 2*admission.MaxDelay

// Service makes a service.Service safe for any goroutine. No method blocks, so a caller may hold a lock
// that its callbacks take.
type Service struct {
	// Fabric belongs to the event loop that runs the events of Admission.
	Fabric    service.Service
	Admission *admission.Controller
	Now       func() time.Duration
	// ObserveAck receives the seconds from the receipt of an append to its ack.
	ObserveAck func(seconds float64)
}

// Submit implements service.Service.
func (s *Service) Submit(documentID string, request *wire.Request, done func(*wire.Response)) {
	call := pendingCall{receivedAt: s.Now() - time.Duration(request.ElapsedMs)*time.Millisecond, done: done}
	class := admission.Read
	if request.GetAppend() != nil || request.GetSnapshot() != nil {
		class, done = admission.Edit, func(response *wire.Response) { s.finishCall(call, response) }
	}
	start := func() (hasStarted bool) {
		wait := s.Now() - call.receivedAt
		if wait >= MaxWait {
			done(&wire.Response{Error: newExpiry()})
			return false
		}
		request.ElapsedMs = uint32(s.estimateElapsed(wait).Milliseconds())
		s.Fabric.Submit(documentID, request, done)
		return true
	}
	s.Admission.Post(class, func() {
		queuedAt := s.Now()
		s.Admission.UseShare(admission.Tenant(request.Tenant), class, service.EstimateCost(request), func() {
			request.ShareWaitMs = uint32((s.Now() - queuedAt).Milliseconds())
			s.Admission.PaceStart(class, start)
		})
	})
}

// estimateElapsed returns how much of its time a request has used that was received before wait. On a busy node
// the timer of its deadline will be late, and so will the write of its answer.
func (s *Service) estimateElapsed(wait time.Duration) time.Duration {
	if delay := s.Admission.GetDelay(admission.Control); delay >= admission.BusyDelay {
		return wait + min(delay, admission.MaxDelay)
	}
	return wait
}

// pendingCall is a request without its response.
type pendingCall struct {
	receivedAt time.Duration
	done       func(*wire.Response)
}

func (s *Service) finishCall(call pendingCall, response *wire.Response) {
	if len(response.Acks) > 0 {
		s.ObserveAck((s.Now() - call.receivedAt).Seconds())
	}
	call.done(response)
}

func newExpiry() *wire.Error {
	return &wire.Error{
		Code: wire.ErrorCode_ERROR_CODE_OVERLOADED, Message: "the node was too busy to start the request in time",
		RetryAfterMs: uint32(admission.MaxDelay.Milliseconds()),
	}
}
