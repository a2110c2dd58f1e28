package httpapi

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/gateway/capacity"
	"github.com/bivane/fabric/internal/gateway/problem"
	"github.com/bivane/fabric/internal/gateway/step"
	"github.com/bivane/fabric/internal/gateway/upload"
	"github.com/bivane/fabric/internal/host/timeouts"
	"github.com/bivane/fabric/internal/security/auth"
	"github.com/bivane/fabric/internal/serving/service"
)

const (
	// callBytes is the memory of a request apart from its connection and a large body.
	callBytes = 4 << 10
	// blockedLoopTimeout is the length of a stall from which the fabric's own timeout is not relied on.
	blockedLoopTimeout = time.Second
	// stallConfirmationDelay lets the loop run after a pause of the whole process, which looks like a stall until then.
	stallConfirmationDelay = 100 * time.Millisecond
	// maxExcusedStallAtTimeout is the stall that fails a request at its timeout, even if the process has waited for the CPU.
	maxExcusedStallAtTimeout = service.RequestTimeout - blockedLoopTimeout
	// discardTimeout is how long the rest of a refused body is read.
	discardTimeout = 2 * time.Second
)

// call is one HTTP request.
type call struct {
	*Handler
	response    http.ResponseWriter
	request     *http.Request
	controller  *http.ResponseController
	target      Target
	grant       *auth.Grant
	query       *query
	isAbandoned func() bool
	// receivedAt starts the timeout, which excludes the time that the body takes to arrive.
	receivedAt time.Time
	// bodyMemory is nil unless the body is large.
	bodyMemory *capacity.Reservation
	// bodyConsumed is set once the whole body has been read.
	bodyConsumed bool
	// revocation is set once the call's token has been revoked.
	revocation atomic.Pointer[protocol.Error]
	// stream is nil until the call has sent the status of a page that it does not encode in advance.
	stream *pageStream
}

// readBody returns the request body.
func (c *call) readBody(limit int, tooLarge *protocol.Error) (data []byte, failure *protocol.Error) {
	if encoding := c.request.Header.Get("Content-Encoding"); encoding != "" && !strings.EqualFold(encoding, "identity") {
		return nil, protocol.NewError(protocol.CodeInvalidRequest, "Content-Encoding is %.32q; the body must not be encoded", encoding)
	}
	source := upload.Source{Reader: c.request.Body, Size: c.request.ContentLength, SetReadDeadline: c.controller.SetReadDeadline}
	startedAt := time.Now()
	data, memory, err := upload.ReadAll(c.request.Context(), c.config.Gate, source, limit)
	c.bodyMemory, c.receivedAt = memory, c.receivedAt.Add(time.Since(startedAt))
	switch {
	case err == nil:
		c.bodyConsumed = true
		// A deadline that passes after the body has ended would cancel the request's context.
		_ = c.controller.SetReadDeadline(time.Time{})
	case errors.Is(err, upload.ErrTooLarge):
		failure = tooLarge
	case errors.As(err, &failure):
	case errors.Is(err, os.ErrDeadlineExceeded):
		failure = protocol.NewError(protocol.CodeUploadTimeout, "the request body made no progress for %v", service.RequestTimeout)
	default:
		failure = protocol.NewError(protocol.CodeInvalidRequest, "the request body is incomplete: %v", err)
	}
	return data, cmp.Or(c.revocation.Load(), failure)
}

// checkStart returns why the request must not start.
func (c *call) checkStart() *protocol.Error {
	if failure := c.checkEventLoop(); failure != nil {
		return failure
	}
	// The client may have repeated the request at another node, and taken a refusal there as final.
	if c.isAbandoned() {
		return protocol.NewError(protocol.CodeUnavailable, "the client closed the connection before the request could start")
	}
	return nil
}

// submitRequest runs request at the document's owner. It returns by the deadline, unless an interim response has started c.stream.
func (c *call) submitRequest(request *wire.Request) (*wire.Response, *protocol.Error) {
	return c.submitRequestSince(c.receivedAt, request)
}

// submitRequestSince is submitRequest for a request whose age in the fabric counts from startedAt. The call's deadline still ends the wait.
func (c *call) submitRequestSince(startedAt time.Time, request *wire.Request) (*wire.Response, *protocol.Error) {
	if failure := c.checkStart(); failure != nil {
		return nil, failure
	}
	responses, interims := make(chan *wire.Response, 1), make(chan struct{}, 1)
	c.target.applyTo(request)
	request.SetElapsed(time.Since(startedAt))
	c.config.Service.Submit(c.target.DocumentID, request, func(response *wire.Response) {
		if !response.IsInterim {
			responses <- response
		} else if len(interims) == 0 {
			interims <- struct{}{}
		}
	})
	deadline := time.NewTimer(time.Until(c.receivedAt.Add(timeouts.GatewayDeadline)))
	defer deadline.Stop()
	select {
	case response := <-responses:
		return response, problem.FromWire(response.Error)
	case <-interims:
		return c.awaitTransfer(responses)
	case <-deadline.C:
		return nil, cmp.Or(c.checkStall(), protocol.NewError(protocol.CodeUnavailable, "the node has not finished the request in time"))
	}
}

// submitStep runs a step of a job.
func (h *Handler) submitStep(ctx context.Context, target Target, request *wire.Request) (*wire.Response, *protocol.Error) {
	target.applyTo(request)
	return step.Submit(ctx, h.config.Service, target.DocumentID, request)
}

// checkStall returns the stall of the event loop that has made a request miss its deadline, or nil.
func (c *call) checkStall() *protocol.Error {
	return checkStallDuration(c.config.Gate.GetStallDurationExcusedUpTo(maxExcusedStallAtTimeout))
}

func (c *call) checkEventLoop() *protocol.Error {
	if c.config.Gate.GetStallDuration() <= blockedLoopTimeout {
		return nil
	}
	time.Sleep(stallConfirmationDelay)
	return checkStallDuration(c.config.Gate.GetStallDuration())
}

func checkStallDuration(stallDuration time.Duration) *protocol.Error {
	if stallDuration > blockedLoopTimeout {
		return protocol.NewError(protocol.CodeUnavailable,
			"the node's event loop has made no progress for %v: it is blocked, or the process was not running", stallDuration.Round(time.Millisecond))
	}
	return nil
}

// writeError sends failure at once, and then discards any unread body. Many clients read no
// response before they have sent the whole body, and would otherwise see only a connection reset.
func (c *call) writeError(failure *protocol.Error) {
	if c.bodyConsumed || c.request.ContentLength == 0 || c.request.ProtoMajor > 1 {
		problem.Write(c.response, failure)
		return
	}
	c.response.Header().Set("Connection", "close")
	problem.Write(c.response, failure)
	if c.controller.Flush() == nil && c.controller.SetReadDeadline(time.Now().Add(discardTimeout)) == nil {
		_, _ = io.Copy(io.Discard, c.request.Body)
	}
}
