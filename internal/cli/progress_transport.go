package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/bivane/fabric/internal/serving/routing"
)

const (
	progressTimeout = 2 * routing.MaxTimeout
	// minUploadBytesPerSecond sets the additional time for requests, whose progress sockets and proxies hide in their buffers.
	minUploadBytesPerSecond = 100_000
)

var errStalled = errors.New("the node has sent nothing")

// progressTransport fails a call only when no response makes progress. Concurrent calls share one link and
// its connections, so the duration of one says nothing about the node.
type progressTransport struct {
	base           http.RoundTripper
	uploadBytes    atomic.Int64
	lastReadUnixMs atomic.Int64
}

func (t *progressTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	t.uploadBytes.Add(request.ContentLength)
	defer t.uploadBytes.Add(-request.ContentLength)
	ctx, cancel := context.WithCancelCause(request.Context())
	go func() { cancel(t.waitForStall(ctx)) }()
	response, err := t.base.RoundTrip(request.WithContext(ctx))
	if err != nil {
		cancel(nil)
		return nil, err
	}
	t.recordProgress()
	response.Body = progressBody{response.Body, t, cancel}
	return response, nil
}

func (t *progressTransport) recordProgress() { t.lastReadUnixMs.Store(time.Now().UnixMilli()) }

// waitForStall returns nil if ctx ends first.
func (t *progressTransport) waitForStall(ctx context.Context) error {
	for startUnixMs := time.Now().UnixMilli(); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(time.Second):
		}
		idleDuration := time.Since(time.UnixMilli(max(startUnixMs, t.lastReadUnixMs.Load())))
		if idleDuration >= progressTimeout+time.Duration(t.uploadBytes.Load()/minUploadBytesPerSecond)*time.Second {
			return fmt.Errorf("%w for %s", errStalled, idleDuration.Round(time.Second))
		}
	}
}

type progressBody struct {
	body      io.ReadCloser
	transport *progressTransport
	cancel    context.CancelCauseFunc
}

func (b progressBody) Read(buffer []byte) (int, error) {
	readCount, err := b.body.Read(buffer)
	if readCount > 0 {
		b.transport.recordProgress()
	}
	return readCount, err
}

func (b progressBody) Close() error {
	defer b.cancel(nil)
	return b.body.Close()
}
