package objectstore

import (
	"context"
	"net/url"
	"time"

	"github.com/bivane/fabric/internal/host"
)

const StallTimeout, MaxAttemptCount = stallTimeout, maxAttemptCount

var ErrStalled = errStalled

func OpenBucket(ctx context.Context, parsed *url.URL, timeout time.Duration) (host.ObjectStore, error) {
	requests := newTransport()
	requests.stallTimeout = timeout
	return openBucket(ctx, parsed, requests)
}
