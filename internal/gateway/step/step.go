// Package step runs the requests to the fabric that make up a gateway's longer work, such as a compaction or a copy.
//
// Each step has a whole deadline of its own. The client's deadline is the concern of its protocol alone, which
// reports that the work is in progress. So no step fails because the earlier ones were slow.
package step

import (
	"context"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/gateway/problem"
	"github.com/bivane/fabric/internal/serving/service"
)

// ErrCancelled is the failure of a step whose context has ended.
var ErrCancelled = protocol.NewError(protocol.CodeUnavailable, "the request was cancelled")

// Submit blocks until request has its response or ctx has ended. A read waits for as long as its content arrives.
// No step starts after the end of ctx: its client may have repeated the request, and taken a refusal as final (I11).
func Submit(ctx context.Context, fabric service.Service, documentID string, request *wire.Request) (*wire.Response, *protocol.Error) {
	if ctx.Err() != nil {
		return nil, ErrCancelled
	}
	responses := make(chan *wire.Response, 1)
	request.AcceptsInterim = true
	fabric.Submit(documentID, request, func(response *wire.Response) {
		if !response.IsInterim {
			responses <- response
		}
	})
	select {
	case response := <-responses:
		return response, problem.FromWire(response.Error)
	case <-ctx.Done():
		return nil, ErrCancelled
	}
}
