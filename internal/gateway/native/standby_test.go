package native

import (
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/version"
	"github.com/bivane/fabric/internal/gateway/capacity/capacitytest"
	"github.com/bivane/fabric/internal/gateway/discovery"
	"github.com/bivane/fabric/internal/gateway/socket"
	"github.com/bivane/fabric/internal/host/admission"
)

type idleWatcher struct{}

func (idleWatcher) SetWatched(string, string, bool) {}

func (idleWatcher) HandleClientReport(string, string, time.Duration) {}

func TestStandbyIsReadLikeATypistUntilItsFirstRequest(t *testing.T) {
	gate := capacitytest.NewLoop().Gate
	handler := New(Config{
		Hub: socket.NewHub(socket.Limits{}, gate, &socket.Turn{}), Gate: gate, Watcher: idleWatcher{}, Sites: &discovery.Catalog{},
		CheckHealth: func() *protocol.Error { return nil }, CountError: func(*protocol.Error) {}, ClusterVersion: &version.Gate{},
	})
	server := httptest.NewUnstartedServer(handler)
	server.Listener = socket.NewListener(server.Listener, socket.ListenerConfig{MaxConnections: 1})
	server.Start()
	defer server.Close()
	conn, _, _, err := ws.Dial(t.Context(), strings.Replace(server.URL, "http", "ws", 1)+"?sites=0")
	require.NoError(t, err)
	defer conn.Close()
	sendMessage := func(message *protocol.ClientMessage) {
		frame, err := (&protocol.ClientFrame{Messages: []*protocol.ClientMessage{message}}).MarshalVT()
		require.NoError(t, err)
		require.NoError(t, wsutil.WriteClientBinary(conn, frame))
	}

	sendMessage(&protocol.ClientMessage{Body: &protocol.ClientMessage_Standby{Standby: &protocol.Standby{Site: "paris", Node: "paris-1"}}})
	sendMessage(&protocol.ClientMessage{Body: &protocol.ClientMessage_PrimarySilenceMs{}})
	var standby *connection
	require.Eventually(t, func() bool {
		handler.standbys.mutex.Lock()
		defer handler.standbys.mutex.Unlock()
		for c, reportedAt := range handler.standbys.listConnections(primaryNode{"paris", "paris-1"}) {
			standby = c
			return !reportedAt.IsZero()
		}
		return false
	}, time.Minute, time.Millisecond)
	require.Equal(t, admission.Edit, standby.socket.GetClass())

	sendMessage(&protocol.ClientMessage{Id: 1, Body: &protocol.ClientMessage_Open{Open: &protocol.Open{}}})
	require.Eventually(t, func() bool { return standby.socket.GetClass() == admission.Read }, time.Minute, time.Millisecond)
}
