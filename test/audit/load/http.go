package load

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"strings"
	"time"

	"github.com/bivane/fabric/test/audit/history"
)

var endpoints = map[history.Kind]struct{ method, pathFormat string }{
	history.Create:      {http.MethodPut, "/v1/docs/%s"},
	history.Append:      {http.MethodPost, "/v1/docs/%s/edits"},
	history.Read:        {http.MethodGet, "/v1/docs/%s"},
	history.ReadVersion: {http.MethodGet, "/v1/docs/%s"},
	history.Snapshot:    {http.MethodPut, "/v1/docs/%s/snapshot"},
	history.Locate:      {http.MethodGet, "/v1/docs/%s/location"},
	history.Move:        {http.MethodPost, "/v1/docs/%s/move"},
	history.Delete:      {http.MethodDelete, "/v1/docs/%s"},
	history.Compact:     {http.MethodPost, "/yjs/%s"},
	history.Copy:        {http.MethodPut, "/v1/docs/%s"},
	history.Revoke:      {http.MethodPost, "/v1/revocations"},
	history.List:        {http.MethodGet, "/v1/docs"},
	history.Poll:        {http.MethodGet, "/v1/changes"},
}

func (w *workload) encodeQuery(request operation) string {
	query := url.Values{}
	if request.ClientID != "" {
		query.Set("client_id", request.ClientID)
		query.Set("client_seq", fmt.Sprint(request.ClientSeq))
	}
	if request.ExpectedSeq != nil {
		query.Set("expected_seq", fmt.Sprint(*request.ExpectedSeq))
	}
	if request.Limit != nil {
		query.Set("limit", fmt.Sprint(*request.Limit))
	}
	if request.KnownSeq > 0 {
		query.Set("known_seq", fmt.Sprint(request.KnownSeq))
	}
	if request.AtSeq > 0 {
		query.Set("at_seq", fmt.Sprint(request.AtSeq))
	} else if !request.AtTime.IsZero() {
		query.Set("at_time", request.AtTime.Format(time.RFC3339Nano))
	}
	if request.Label != "" {
		query.Set("residency", request.Label)
	}
	if request.HasOtherHistory {
		query.Set("history_id", "1")
	}
	if request.IsFenced {
		query.Set("fence_count", fmt.Sprint(uint64(1)<<40))
	} else if request.IsRetry {
		query.Set("fence_count", "0")
		query.Set("is_retry", "true")
	}
	switch request.kind {
	case history.Read, history.ReadVersion:
		query.Set("after", fmt.Sprint(request.After))
	case history.Snapshot:
		query.Set("seq", fmt.Sprint(request.SnapshotSeq))
	case history.Move:
		query.Set("site", request.TargetSite)
	case history.Copy:
		query.Set("copy_from", request.Document)
	case history.List, history.Poll:
		query.Set("prefix", w.prefix)
	}
	if request.AfterID != "" {
		query.Set("after", request.AfterID)
	}
	if request.cursor != "" {
		query.Set("cursor", request.cursor)
	}
	return query.Encode()
}

func (w *workload) sendHTTPRequest(attempt *attempt, node Node, request operation) history.Response {
	ctx := httptrace.WithClientTrace(attempt.ctx, &httptrace.ClientTrace{GotFirstResponseByte: attempt.handleFirstByte})
	endpoint := endpoints[request.kind]
	path := strings.Replace(endpoint.pathFormat, "%s", url.PathEscape(request.CopyPrefix+request.Document), 1)
	reply, body, err := w.fetchURL(ctx, endpoint.method, node.ClientURL+path+"?"+w.encodeQuery(request), w.selectToken(request), request.body)
	if err != nil {
		return newFailure(err)
	}
	response := history.Response{Created: reply.StatusCode == http.StatusCreated}
	switch {
	case reply.StatusCode == http.StatusNoContent && request.kind == history.Delete:
	case reply.StatusCode < http.StatusMultipleChoices:
		err = json.Unmarshal(body, &response)
	case reply.Header.Get("Content-Type") != "application/problem+json":
		err = fmt.Errorf("Content-Type is %q", reply.Header.Get("Content-Type"))
	default:
		response.Error = &history.Error{HasRetryHeader: reply.Header.Get("Retry-After") != ""}
		err = json.Unmarshal(body, response.Error)
		response.Error.Status = reply.StatusCode
	}
	if err != nil {
		return newMalformedResponse(fmt.Sprintf("status %d, body %.200q: %v", reply.StatusCode, body, err))
	}
	return response
}

func (w *workload) fetchURL(ctx context.Context, method, address, token string, body []byte) (*http.Response, []byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, address, bytes.NewReader(body))
	if err != nil {
		return nil, nil, err
	}
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	reply, err := w.httpClient.Do(request)
	if err != nil {
		return nil, nil, err
	}
	defer reply.Body.Close()
	body, err = io.ReadAll(reply.Body)
	return reply, body, err
}
