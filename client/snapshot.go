package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"

	"github.com/bivane/fabric/client/protocol"
)

const maxProblemBytes = 64 << 10

// WriteSnapshot replaces the edits of a document up to seq with data, which must represent exactly
// those edits. It uploads on a separate connection, so edits do not wait behind it.
func (c *Client) WriteSnapshot(ctx context.Context, documentID string, seq uint64, data []byte) error {
	return c.WriteSnapshotIf(ctx, documentID, 0, seq, data)
}

// WriteSnapshotIf is WriteSnapshot on the condition that the document still has historyID, that of the
// pages from which data was built. Otherwise it fails with ErrHistoryLost.
func (c *Client) WriteSnapshotIf(ctx context.Context, documentID string, historyID, seq uint64, data []byte) error {
	if len(data) > protocol.MaxDocumentBytes {
		return protocol.NewError(protocol.CodeDocumentTooLarge,
			"the snapshot has %d bytes; the limit is %d (128 MiB)", len(data), protocol.MaxDocumentBytes)
	}
	path := fmt.Sprintf("/v1/docs/%s/snapshot?seq=%d", url.PathEscape(documentID), seq)
	if historyID != 0 {
		path += fmt.Sprint("&history_id=", historyID)
	}
	attempts := fencer{documentID: documentID}
	return c.retryOperation(ctx, documentID, func(conn *connection, token string) error {
		fence, err := attempts.fetchFence(ctx, conn, token)
		if err != nil {
			return err
		}
		return conn.sendHTTPRequest(ctx, token, http.MethodPut, fmt.Sprintf("%s&fence_count=%d&is_retry=%t", path, fence.Count, fence.IsRetry), data)
	})
}

// CompactYjsDocument has a node replace the edits of a Yjs document with a snapshot. With keepsDeleted,
// this and every later compaction keep deleted content, as gc: false does in Yjs.
func (c *Client) CompactYjsDocument(ctx context.Context, documentID string, keepsDeleted bool) error {
	path := fmt.Sprintf("/yjs/%s?gc=%t", url.PathEscape(documentID), !keepsDeleted)
	var minSeqParameter string
	return c.retryOperation(ctx, documentID, func(conn *connection, token string) error {
		err := conn.sendHTTPRequest(ctx, token, http.MethodPost, path+minSeqParameter, nil)
		// A node of release 0.3.0 would refuse the parameter, so only the repetition of in_progress has it.
		minSeqParameter = ""
		if failure, _ := errors.AsType[*Error](err); failure.GetCode() == protocol.CodeInProgress && failure.Seq > 0 {
			minSeqParameter = fmt.Sprint("&min_seq=", failure.Seq)
		}
		return err
	})
}

// sendHTTPRequest sends one request to the connection's node. It runs without Client.mutex.
func (c *connection) sendHTTPRequest(ctx context.Context, token, method, path string, data []byte) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// The caller may be a callback on the connection's reader, which must go on to notice a silent node.
	c.client.beginWait()
	defer c.client.endWait()
	defer c.superviseUpload(len(data), cancel)()

	request, err := http.NewRequestWithContext(ctx, method, c.baseURL+path, bytes.NewReader(data))
	if err != nil {
		return err
	}
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	transport := &http.Transport{DialContext: c.client.config.Dial, TLSClientConfig: c.client.config.TLSConfig, DisableKeepAlives: true}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	return parseProblem(response)
}

// superviseUpload checks the node's liveness until stop is called, and calls cancel if it fails.
func (c *connection) superviseUpload(sizeBytes int, cancel func()) (stop func()) {
	addAwaited := func(delta int) {
		c.client.mutex.Lock()
		defer c.client.unlock()
		c.addAwaited(delta)
		if sizeBytes > minTransferBytes {
			c.activeCount.Add(int32(delta))
		}
	}
	addAwaited(1)
	stopCancel := context.AfterFunc(c.ctx, cancel)
	return func() {
		stopCancel()
		addAwaited(-1)
	}
}

func parseProblem(response *http.Response) error {
	if response.StatusCode == http.StatusOK {
		return nil
	}
	var body struct {
		Code, Detail string
		Seq          uint64
	}
	if json.NewDecoder(io.LimitReader(response.Body, maxProblemBytes)).Decode(&body) != nil || body.Code == "" {
		// A proxy has answered.
		body.Code, body.Detail = protocol.CodeInvalidRequest, "the HTTP status is "+response.Status
		if response.StatusCode >= http.StatusInternalServerError || response.StatusCode == http.StatusTooManyRequests {
			body.Code = protocol.CodeUnavailable
		}
	}
	failure := protocol.NewError(body.Code, "%s", body.Detail)
	failure.Seq = body.Seq
	return failure
}
