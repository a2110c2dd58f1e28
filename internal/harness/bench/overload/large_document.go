package overload

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/bivane/fabric/client"
)

const (
	largeDocumentID = "large"
	// The document of a crowd has 600 KB.
	crowdEditCount, crowdTextBytes = 20_000, 30
	// The document of a compaction has 49 MB.
	compactionEditCount, compactionTextBytes = 49_000, 1000
	// y-websocket reconnects after a delay that doubles between these bounds.
	minReconnectDelay, maxReconnectDelay = 100 * time.Millisecond, 2500 * time.Millisecond
)

// writeLargeDocument returns the client that has written the document.
func (r *run) writeLargeDocument(ctx context.Context, editCount, textBytes int) (*client.Client, error) {
	writer, err := r.newClient(ctx)
	if err != nil {
		return nil, err
	}
	session, err := writer.Open(largeDocumentID, client.SessionOptions{})
	if err != nil {
		return nil, err
	}
	defer session.Close()
	for index := range editCount {
		if _, err := session.Submit(encodeUpdate(1, index, textBytes)); err != nil {
			return nil, err
		}
	}
	return writer, session.Flush(ctx)
}

func (r *run) prepareCompaction(ctx context.Context) (*workload, error) {
	_, err := r.writeLargeDocument(ctx, compactionEditCount, compactionTextBytes)
	return newBurst(ctx, 1, func(ctx context.Context, _ int) error {
		return r.http.sendRequest(ctx, http.MethodPost, "/yjs/"+largeDocumentID, nil, io.Discard)
	}), err
}

func (r *run) prepareNativeCrowd(ctx context.Context) (*workload, error) {
	_, err := r.writeLargeDocument(ctx, crowdEditCount, crowdTextBytes)
	return newBurst(ctx, r.ClientCount, func(openContext context.Context, _ int) error {
		viewer, err := r.newClient(ctx)
		if err != nil {
			return err
		}
		return viewDocument(openContext, viewer, largeDocumentID)
	}), err
}

func (r *run) prepareYjsCrowd(ctx context.Context) (*workload, error) {
	_, err := r.writeLargeDocument(ctx, crowdEditCount, crowdTextBytes)
	return newBurst(ctx, r.ClientCount, func(openContext context.Context, _ int) error {
		for delay := minReconnectDelay; ; delay = min(2*delay, maxReconnectDelay) {
			if _, err := r.synchronizeYjsClient(ctx, largeDocumentID); err == nil || !sleep(openContext, delay) {
				return err
			}
		}
	}), err
}

// prepareHTTPCrowd finds the pages in advance, because decoding them would cost the clients more than
// they cost the node.
func (r *run) prepareHTTPCrowd(ctx context.Context) (*workload, error) {
	writer, err := r.writeLargeDocument(ctx, crowdEditCount, crowdTextBytes)
	if err != nil {
		return nil, err
	}
	var paths []string
	for after := uint64(0); after < crowdEditCount; {
		page, err := writer.Read(ctx, largeDocumentID, client.ReadOptions{After: after})
		if err != nil {
			return nil, err
		}
		paths = append(paths, fmt.Sprintf("/v1/docs/%s?after=%d", largeDocumentID, after))
		after = page.GetEndSeq(after)
	}
	return newBurst(ctx, r.ClientCount, func(ctx context.Context, _ int) error {
		reader := newHTTPClient(r.target.ClientURL, r.loadToken)
		reader.acceptEncoding = "gzip"
		defer reader.CloseIdleConnections()
		for _, path := range paths {
			if err := reader.readWithRetries(ctx, path); err != nil {
				return err
			}
		}
		return nil
	}), nil
}

func (c *httpClient) readWithRetries(ctx context.Context, path string) error {
	return retryRequest(ctx, func() error { return c.sendRequest(ctx, http.MethodGet, path, nil, io.Discard) })
}

func retryRequest(ctx context.Context, send func() error) error {
	for {
		err := send()
		failure, _ := errors.AsType[*client.Error](err)
		delay := time.Duration(failure.GetRetryAfterMs()) * time.Millisecond
		if !failure.GetRetryable() || !sleep(ctx, delay+rand.N(delay+1)) {
			return err
		}
	}
}
