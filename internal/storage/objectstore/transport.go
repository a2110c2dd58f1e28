package objectstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/ratelimit"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"

	"github.com/bivane/fabric/internal/host"
)

const (
	// stallTimeout ends an attempt that transfers no byte for this long.
	stallTimeout = 20 * time.Second
	// maxAttemptCount applies unless the bucket is congested.
	maxAttemptCount    = 5
	maxRetryDelay      = 2 * time.Second
	maxIdleConnections = 256
	// maxResponseBytes exceeds the size of every object.
	maxResponseBytes = 2 * host.MaxFrameBytes
)

var errStalled = errors.New("the bucket has stopped responding")

// transport sends the requests of one bucket, and decides which are repeated.
//
// A timeout for a whole request would fail all downloads that share a slow link, and a fixed number of attempts would fail
// most requests above the bucket's rate limit. So a throttled or stalled request is repeated for as long as others succeed.
type transport struct {
	client       aws.HTTPClient
	backoff      *retry.Standard
	stallTimeout time.Duration
	// progressAt is when a successful response last delivered something.
	progressAt atomic.Pointer[time.Time]
}

func newTransport() *transport {
	t := &transport{stallTimeout: stallTimeout, backoff: retry.NewStandard(func(options *retry.StandardOptions) { options.MaxBackoff = maxRetryDelay })}
	t.client = awshttp.NewBuildableClient().WithTransportOptions(func(options *http.Transport) {
		options.MaxIdleConns, options.MaxIdleConnsPerHost, options.DisableCompression = maxIdleConnections, maxIdleConnections, true
	})
	t.progressAt.Store(&time.Time{})
	return t
}

// Do implements aws.HTTPClient. It reads the whole body, because the SDK repeats only a request that fails before Do returns.
func (t *transport) Do(request *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(request.Context())
	defer cancel(nil)
	timer := time.AfterFunc(t.stallTimeout, func() { cancel(errStalled) })
	defer timer.Stop()
	request = request.WithContext(ctx)
	if request.ContentLength > 0 {
		request.Body = observedBody{request.Body, func() { timer.Reset(t.stallTimeout) }}
	}
	response, err := t.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	isSuccess := response.StatusCode < http.StatusMultipleChoices
	recordProgress := func() {
		if timer.Reset(t.stallTimeout); isSuccess {
			t.progressAt.Store(new(time.Now()))
		}
	}
	recordProgress()
	body, err := io.ReadAll(http.MaxBytesReader(nil, observedBody{response.Body, recordProgress}, maxResponseBytes))
	if err != nil {
		return nil, err
	}
	// The SDK takes any success for an acknowledgement, such as the fallback page of a proxy.
	if isSuccess && request.Method != http.MethodGet && len(body) > 0 {
		return nil, fmt.Errorf("the response to %s has a body, so it is not that of a bucket: %.64q", request.Method, body)
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, nil
}

// newRetryer has no quota of retries, which a burst of throttled requests would spend.
func (t *transport) newRetryer() aws.Retryer {
	return retry.AddWithMaxAttempts(retry.NewStandard(func(options *retry.StandardOptions) {
		options.RateLimiter, options.Backoff = ratelimit.None, retry.BackoffDelayerFunc(t.chooseRetryDelay)
	}), 0)
}

// chooseRetryDelay returns err to end a request after attemptCount attempts.
func (t *transport) chooseRetryDelay(attemptCount int, err error) (time.Duration, error) {
	failure, hasStatus := errors.AsType[*awshttp.ResponseError](err)
	isThrottled := hasStatus && (failure.HTTPStatusCode() == http.StatusTooManyRequests || failure.HTTPStatusCode() == http.StatusServiceUnavailable)
	isStalled := errors.Is(err, errStalled)
	isCongested := (isThrottled || isStalled) && time.Since(*t.progressAt.Load()) < t.stallTimeout
	if !isCongested && (isStalled || attemptCount >= maxAttemptCount) {
		return 0, err
	}
	return t.backoff.RetryDelay(attemptCount, err)
}

// observedBody calls handleProgress after each read that returns data.
type observedBody struct {
	io.ReadCloser
	handleProgress func()
}

func (b observedBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if count > 0 {
		b.handleProgress()
	}
	return count, err
}
