package overload

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net/http"

	"github.com/bivane/fabric/client/protocol"
)

// httpClient sends requests to one port of a node, and retries none.
type httpClient struct {
	http.Client
	baseURL, token string
	// acceptEncoding may be "gzip", and the body is then not decompressed.
	acceptEncoding string
}

func newHTTPClient(baseURL, token string) *httpClient {
	transport := &http.Transport{MaxIdleConnsPerHost: math.MaxInt32}
	return &httpClient{baseURL: baseURL, token: token, acceptEncoding: "identity", Client: http.Client{Transport: transport, Timeout: operationTimeout}}
}

// sendRequest copies the body of a successful response to output.
func (c *httpClient) sendRequest(ctx context.Context, method, path string, body []byte, output io.Writer) error {
	request, err := http.NewRequestWithContext(ctx, method, c.baseURL+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Accept-Encoding", c.acceptEncoding)
	if c.token != "" {
		request.Header.Set("Authorization", "Bearer "+c.token)
	}
	response, err := c.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode < http.StatusBadRequest {
		_, err = io.Copy(output, response.Body)
		return err
	}
	failure := &protocol.Error{}
	if err := json.NewDecoder(response.Body).Decode(failure); err != nil {
		return err
	}
	return failure
}

func (r *run) createDocuments(ctx context.Context) error {
	return forEachIndex(r.DocumentCount, func(index int) error {
		return r.http.sendRequest(ctx, http.MethodPost, "/v1/docs/"+r.getDocumentID(index)+"/edits", encodeUpdate(1, 0, editBytes), io.Discard)
	})
}

func (r *run) prepareHTTPEdits(ctx context.Context) (*workload, error) {
	// A writer repeats its client_seq after a failure.
	type writer struct{ index, clientSeq int }
	writers := make(chan writer, r.ClientCount)
	for index := range r.ClientCount {
		writers <- writer{index, 1}
	}
	return newWorkload(ctx, r.ClientCount, func(ctx context.Context, _ int) error {
		next := <-writers
		path := fmt.Sprintf("/v1/docs/%s/edits?client_id=%d&client_seq=%d", r.getDocumentID(next.index), next.index, next.clientSeq)
		err := r.http.sendRequest(ctx, http.MethodPost, path, make([]byte, editBytes), io.Discard)
		if err == nil {
			next.clientSeq++
		}
		writers <- next
		return err
	}), r.createDocuments(ctx)
}

func (r *run) prepareHTTPCreations(ctx context.Context) (*workload, error) {
	return newWorkload(ctx, r.ClientCount, func(ctx context.Context, index int) error {
		return r.http.sendRequest(ctx, http.MethodPut, "/v1/docs/"+getCreatedID(index), nil, io.Discard)
	}), nil
}

func (r *run) prepareHTTPReads(ctx context.Context) (*workload, error) {
	return newWorkload(ctx, r.ClientCount, func(ctx context.Context, index int) error {
		return r.http.sendRequest(ctx, http.MethodGet, "/v1/docs/"+r.getDocumentID(index), nil, io.Discard)
	}), r.createDocuments(ctx)
}
