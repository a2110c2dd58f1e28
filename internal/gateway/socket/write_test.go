package socket

import (
	"bytes"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/bivane/fabric/internal/gateway/capacity/capacitytest"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"github.com/stretchr/testify/require"
)

const testTimeout = 30 * time.Second

// connectClients returns both ends of count WebSocket connections over TLS.
func connectClients(t *testing.T, hub *Hub, count int) (conns []*Conn, clients []net.Conn) {
	return connectClientsWithOptions(t, hub, count, Options{})
}

func connectClientsWithOptions(t *testing.T, hub *Hub, count int, options Options) (conns []*Conn, clients []net.Conn) {
	upgraded := make(chan *Conn, 1)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		conn, _ := hub.Upgrade(w, r, options) // The dial reports a failure.
		upgraded <- conn
	}))
	server.Listener = NewListener(server.Listener, ListenerConfig{MaxConnections: DefaultMaxConnections, Gate: hub.gate})
	server.StartTLS()
	t.Cleanup(server.Close)
	dialer := ws.Dialer{TLSConfig: server.Client().Transport.(*http.Transport).TLSClientConfig}
	for range count {
		client, _, _, err := dialer.Dial(t.Context(), strings.Replace(server.URL, "http", "ws", 1))
		require.NoError(t, err)
		require.NoError(t, client.SetDeadline(time.Now().Add(testTimeout)))
		conn := <-upgraded
		t.Cleanup(func() {
			conn.closeSocket()
			client.Close()
		})
		conns, clients = append(conns, conn), append(clients, client)
	}
	return conns, clients
}

func newPayload(index int) []byte { return bytes.Repeat([]byte{byte(index)}, 1000+index%50) }

func requirePayloads(t *testing.T, client net.Conn, count int) {
	for index := range count {
		payload, err := wsutil.ReadServerBinary(client)
		require.NoError(t, err)
		require.Equal(t, newPayload(index), payload)
	}
}

// fillSocket sends one payload in each turn until the socket refuses a part of one.
func fillSocket(conn *Conn) (count int) {
	for ; !conn.output.hasBacklog(); count++ {
		conn.hub.turn.Begin()
		conn.Send(newPayload(count))
		conn.hub.turn.End()
	}
	return count
}

func TestFullSocketNeitherBlocksTurnNorLosesBytes(t *testing.T) {
	hub := NewHub(Limits{WriteTimeout: testTimeout}, capacitytest.NewLoop().Gate, nil)
	conns, clients := connectClients(t, hub, 1)
	count := fillSocket(conns[0])
	conns[0].SendDelivery(newPayload(count))
	requirePayloads(t, clients[0], count+1)
	require.Eventually(t, func() bool { return hub.Statistics() == Statistics{ConnectionCount: 1} }, testTimeout, time.Millisecond)
}

func TestUnreadBacklogClosesConnection(t *testing.T) {
	hub := NewHub(Limits{}, capacitytest.NewLoop().Gate, nil)
	conns, _ := connectClients(t, hub, 1)
	hub.limits.WriteTimeout = 200 * time.Millisecond
	fillSocket(conns[0])
	conns[0].Send(make([]byte, 8<<20)) // The kernel may still enlarge the socket's buffer.
	require.Eventually(t, func() bool { return hub.Statistics() == Statistics{SlowConsumerCount: 1} }, testTimeout, time.Millisecond)
}

func TestManySubscribersReceiveRepliesAndDeliveriesInOrder(t *testing.T) {
	const turnCount = 100
	hub := NewHub(Limits{}, capacitytest.NewLoop().Gate, nil)
	conns, clients := connectClients(t, hub, 2*maxInlineDeliveries)
	for turnIndex := range turnCount {
		hub.turn.Begin()
		for index, conn := range conns {
			if index == turnIndex%len(conns) {
				conn.Send(newPayload(turnIndex))
			} else {
				conn.SendDelivery(newPayload(turnIndex))
			}
		}
		hub.turn.End()
	}
	for _, client := range clients {
		requirePayloads(t, client, turnCount)
	}
}

func TestReplyDoesNotWaitForFlusher(t *testing.T) {
	hub := NewHub(Limits{}, capacitytest.NewLoop().Gate, nil)
	conns, clients := connectClients(t, hub, 1)
	hub.turn.flusher.workerCount = 1 // No worker starts.
	conns[0].SendDelivery(newPayload(0))
	hub.turn.Begin()
	conns[0].Send(newPayload(1))
	hub.turn.End()
	require.Zero(t, hub.Statistics().QueuedBytes)
	requirePayloads(t, clients[0], 2)
}

func TestUnreadOutputCountsTowardTheMemoryBudget(t *testing.T) {
	const snapshotBytes = 64 << 20
	gate := capacitytest.NewLoop().Gate
	gate.SetMemory(4*snapshotBytes, 0)
	conns, clients := connectClients(t, NewHub(Limits{WriteTimeout: time.Hour}, gate, nil), 4)
	snapshot := make([]byte, snapshotBytes)
	for _, conn := range conns[:3] {
		conn.Send(snapshot)
	}
	require.Equal(t, snapshotBytes, gate.GetReservedBytes(admission.Read), "a shared buffer counts once")

	conns[0].Send(make([]byte, snapshotBytes))
	<-conns[0].Context().Done()
	require.NoError(t, conns[1].Context().Err())
	require.True(t, conns[3].Send(newPayload(0)))
	requirePayloads(t, clients[3], 1)

	gate.SetMemory(snapshotBytes, snapshotBytes)
	require.False(t, conns[3].Send(make([]byte, reservationBytes)), "without room, a short queue pauses its senders")
	for _, conn := range conns {
		conn.closeSocket()
	}
	require.Eventually(t, func() bool { return gate.GetReservedBytes(admission.Read) == 0 }, testTimeout, time.Millisecond)
}

func TestFullQueueIsWrittenBeforeTheConnectionCloses(t *testing.T) {
	conns, clients := connectClients(t, NewHub(Limits{}, capacitytest.NewLoop().Gate, nil), 1)
	conn, page := conns[0], make([]byte, 1<<20)
	conn.hub.turn.Begin()
	conn.Send(newPayload(0))
	for range 1 + maxQueuedBytes/len(page) {
		conn.Send(page)
	}
	<-conn.Context().Done()
	conn.hub.turn.End()
	requirePayloads(t, clients[0], 1)
}
