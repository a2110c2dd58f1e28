package yjs_test

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/format/yjs/yjstest"
	"github.com/bivane/fabric/internal/gateway"
	"github.com/bivane/fabric/internal/gateway/capacity/capacitytest"
	"github.com/bivane/fabric/internal/gateway/gatewaytest"
	"github.com/bivane/fabric/internal/gateway/yjs/pending"
	"github.com/bivane/fabric/internal/gateway/yjs/pending/pendingtest"
	"github.com/bivane/fabric/internal/serving/service"
	"github.com/bivane/fabric/internal/serving/service/servicetest"
)

const (
	documentID  = "notes"
	testTimeout = 30 * time.Second
)

var (
	encodeInsertion = yjstest.EncodeInsertion
	encodeDeletion  = yjstest.EncodeDeletion
)

// compactUpdates merges updates and discards deleted content.
func compactUpdates(updates [][]byte) []byte {
	var merged yjs.Document
	for _, data := range updates {
		merged.Apply(yjs.ParseValidUpdate(data))
	}
	return merged.EncodeDifference(nil)
}

// fixture is one gateway.
type fixture struct {
	*gatewaytest.Server
	t        *testing.T
	service  *servicetest.Service
	registry *prometheus.Registry
	store    *pendingtest.Store
	queue    *pending.Queue
	token    string
	// query follows the token in the URL of each new client.
	query string
}

func startFixture(t *testing.T, config gateway.Config) *fixture {
	t.Parallel()
	return (&fixture{t: t, service: servicetest.New(t)}).startGateway(config)
}

// startGateway starts another gateway on the same service.
func (f *fixture) startGateway(config gateway.Config) *fixture {
	return f.startOnStore(pendingtest.NewStore(), config)
}

func (f *fixture) startOnStore(store *pendingtest.Store, config gateway.Config) *fixture {
	config.Gate = cmp.Or(config.Gate, capacitytest.NewLoop().Gate)
	config.YjsQueue = store.OpenQueue(f.t, config.Gate)
	registry := prometheus.NewRegistry()
	config.YjsLimits.KeepaliveInterval = cmp.Or(config.YjsLimits.KeepaliveInterval, time.Hour)
	config.YjsLimits.RefusalDelay = cmp.Or(config.YjsLimits.RefusalDelay, 100*time.Millisecond)
	config.Service = cmp.Or[service.Service](config.Service, f.service)
	config.Registerer = registry
	return &fixture{Server: gatewaytest.Start(f.t, config), t: f.t, service: f.service, registry: registry, store: store, queue: config.YjsQueue}
}

func (f *fixture) waitUntil(description string, condition func() bool) {
	require.Eventually(f.t, condition, testTimeout, time.Millisecond, description)
}

func (f *fixture) waitForSeq(seq uint64) {
	f.waitUntil("the edits are stored", func() bool { return f.service.ReadAll(documentID).GetSeq() >= seq })
}

// waitForRelease returns when every room has ended, after its final compaction, and the queue has stored what it can.
func (f *fixture) waitForRelease() {
	f.waitForRooms()
	f.queue.RetryNow()
	f.waitUntil("the queue is blocked or empty", f.queue.IsBlocked)
	f.waitUntil("an empty queue needs no reserve", func() bool { return f.queue.CountEntries() > 0 || f.queue.CountUnwritten(0) == 0 })
	f.waitUntil("the compactions have ended", func() bool { return f.getMetric("bivane_yjs_pending_compactions") == 0 })
}

func (f *fixture) waitForRooms() {
	f.waitUntil("the rooms are released", func() bool {
		return f.getMetric("bivane_yjs_documents") == 0 && f.getMetric("bivane_yjs_memory_bytes") == 0
	})
}

func (f *fixture) getMetric(name string) float64 {
	families, err := f.registry.Gather()
	require.NoError(f.t, err)
	for _, family := range families {
		if family.GetName() == name {
			return family.Metric[0].GetGauge().GetValue() + family.Metric[0].GetCounter().GetValue()
		}
	}
	require.FailNow(f.t, "unknown metric", name)
	return 0
}

func (f *fixture) sendRequest(method, path string, body []byte, expectedStatus int) string {
	request, err := http.NewRequest(method, f.URL+path, bytes.NewReader(body))
	require.NoError(f.t, err)
	request.Header.Set("Authorization", "Bearer "+f.token)
	response, err := http.DefaultClient.Do(request)
	require.NoError(f.t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(f.t, err)
	require.Equal(f.t, expectedStatus, response.StatusCode, string(text))
	return string(text)
}

func (f *fixture) postEdits(edits ...[]byte) {
	for _, data := range edits {
		f.sendRequest(http.MethodPost, "/v1/docs/notes/edits", data, http.StatusOK)
	}
}

// mergeStored returns the stored snapshot and edits as one compacted update.
func (f *fixture) mergeStored() []byte {
	page := f.service.ReadAll(documentID)
	updates := [][]byte{{0, 0}}
	if page.GetSnapshot() != nil {
		updates = append(updates, page.Snapshot.Data)
	}
	for _, edit := range page.GetEdits() {
		updates = append(updates, edit.Data)
	}
	return compactUpdates(updates)
}

// client sends and expects single messages of the y-websocket protocol.
type client struct {
	t      *testing.T
	ctx    context.Context
	socket *websocket.Conn
}

func (f *fixture) dialClient() *client {
	ctx, cancel := context.WithTimeout(f.t.Context(), testTimeout)
	f.t.Cleanup(cancel)
	socket, _, err := websocket.Dial(ctx, f.URL+"/yjs/notes?token="+f.token+f.query, nil)
	require.NoError(f.t, err)
	socket.SetReadLimit(-1)
	dialed := &client{f.t, ctx, socket}
	f.t.Cleanup(func() { _ = socket.CloseNow() })
	return dialed
}

func (f *fixture) expectHandshakeRefusal(expectedReason string) {
	_, response, err := websocket.Dial(f.t.Context(), f.URL+"/yjs/notes?token="+f.token+f.query, nil)
	require.Error(f.t, err, "the handshake has succeeded")
	require.Equal(f.t, http.StatusServiceUnavailable, response.StatusCode)
	body, err := io.ReadAll(response.Body)
	require.NoError(f.t, err)
	require.Contains(f.t, string(body), expectedReason)
}

// syncClient connects a client without state and waits for its sync step 2.
func (f *fixture) syncClient() (synced *client, update []byte) {
	synced = f.dialClient()
	synced.sendMessage(yjs.MessageSyncStep1, yjs.StateVector{}.Encode())
	for {
		if messageType, payload := synced.readMessage(); messageType == yjs.MessageSyncStep2 {
			return synced, payload
		}
	}
}

func (f *fixture) connectClient() *client {
	synced, _ := f.syncClient()
	return synced
}

func (c *client) sendMessage(messageType yjs.MessageType, payload []byte) {
	message := append(yjs.EncodeMessageHeader(messageType, len(payload)), payload...)
	require.NoError(c.t, c.socket.Write(c.ctx, websocket.MessageBinary, message))
}

func (c *client) readMessage() (yjs.MessageType, []byte) {
	_, data, err := c.socket.Read(c.ctx)
	require.NoError(c.t, err)
	messageType, payload, err := yjs.ParseMessage(data)
	require.NoError(c.t, err)
	return messageType, payload
}

func (c *client) expectMessage(expectedType yjs.MessageType, expectedPayload []byte) {
	messageType, payload := c.readMessage()
	require.Equal(c.t, expectedType, messageType)
	require.Equal(c.t, expectedPayload, payload)
}

func (c *client) expectWarning(expectedCode string) {
	messageType, payload := c.readMessage()
	require.Equal(c.t, yjs.MessageDenied, messageType)
	require.Contains(c.t, string(payload), expectedCode)
}

// receiveUpdates applies sync messages to document until it has the elements of client 1 below clock.
func (c *client) receiveUpdates(document *yjs.Document, clock int) {
	for document.StateVector()[1] < uint64(clock) {
		_, payload := c.readMessage()
		document.Apply(yjs.ParseValidUpdate(payload))
	}
}

func (c *client) expectClose(expectedCode websocket.StatusCode, expectedReason string) {
	_, data, err := c.socket.Read(c.ctx)
	var closed websocket.CloseError
	require.ErrorAs(c.t, err, &closed, "received %.100x", data)
	require.Equal(c.t, expectedCode, closed.Code, closed.Reason)
	require.Contains(c.t, closed.Reason, expectedReason)
}

// expectUnconfirmedClose sends a close frame, whose answer must not be 1000.
func (c *client) expectUnconfirmedClose(expectedCode websocket.StatusCode) {
	require.Equal(c.t, expectedCode, websocket.CloseStatus(c.socket.Close(websocket.StatusNormalClosure, "")))
}

func (c *client) closeSocket() {
	require.NoError(c.t, c.socket.Close(websocket.StatusNormalClosure, ""))
}
