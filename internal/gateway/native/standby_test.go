package native

import (
	"bufio"
	"cmp"
	"io"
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

type standbyFixture struct {
	*Handler
	t   *testing.T
	url string
}

func startStandbyHandler(t *testing.T) *standbyFixture {
	gate := capacitytest.NewLoop().Gate
	handler := New(Config{
		Hub: socket.NewHub(socket.Limits{}, gate, &socket.Turn{}), Gate: gate, Watcher: idleWatcher{}, Sites: &discovery.Catalog{},
		CheckHealth: func() *protocol.Error { return nil }, CountError: func(*protocol.Error) {}, ClusterVersion: &version.Gate{},
	})
	server := httptest.NewUnstartedServer(handler)
	server.Listener = socket.NewListener(server.Listener, socket.ListenerConfig{MaxConnections: 1000})
	server.Start()
	t.Cleanup(server.Close)
	return &standbyFixture{handler, t, strings.Replace(server.URL, "http", "ws", 1) + "?sites=0"}
}

// dialStandby returns a standby for paris-1, whose input starts with Hello.
func (f *standbyFixture) dialStandby() io.ReadWriter {
	conn, buffered, _, err := ws.Dial(f.t.Context(), f.url)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { conn.Close() })
	f.sendMessage(conn, &protocol.ClientMessage{Body: &protocol.ClientMessage_Standby{Standby: &protocol.Standby{Site: "paris", Node: "paris-1"}}})
	return struct {
		io.Reader
		io.Writer
	}{cmp.Or(buffered, bufio.NewReader(conn)), conn}
}

func (f *standbyFixture) sendMessage(conn io.Writer, message *protocol.ClientMessage) {
	frame, err := (&protocol.ClientFrame{Messages: []*protocol.ClientMessage{message}}).MarshalVT()
	require.NoError(f.t, err)
	require.NoError(f.t, wsutil.WriteClientBinary(conn, frame))
}

func (f *standbyFixture) readFirstWarning(conn io.ReadWriter) protocol.StandbyWarning {
	for {
		var frame protocol.ServerFrame
		data, err := wsutil.ReadServerBinary(conn)
		require.NoError(f.t, err)
		require.NoError(f.t, frame.UnmarshalVT(data))
		for _, message := range frame.Messages {
			if message.GetHello() == nil {
				return message.GetStandbyWarning()
			}
		}
	}
}

func TestOnlyTheFirstClientsOfACrowdAreWarnedOfASilence(t *testing.T) {
	f := startStandbyHandler(t)
	conns := make([]io.ReadWriter, 300)
	for index := range conns {
		conns[index] = f.dialStandby()
	}
	require.Eventually(t, func() bool { return f.CountStandbys() == len(conns) }, time.Minute, time.Millisecond)
	f.WarnStandbys("paris", "paris-1", false)
	f.WarnStandbys("paris", "paris-1", true)
	counts := map[protocol.StandbyWarning]int{}
	for _, conn := range conns {
		counts[f.readFirstWarning(conn)]++
	}
	require.Equal(t, map[protocol.StandbyWarning]int{protocol.StandbyWarning_STANDBY_WARNING_SILENT: 256, protocol.StandbyWarning_STANDBY_WARNING_FAILED: 44}, counts)
}

func TestStandbyIsReadLikeATypistUntilItsFirstRequest(t *testing.T) {
	f := startStandbyHandler(t)
	conn := f.dialStandby()
	f.sendMessage(conn, &protocol.ClientMessage{Body: &protocol.ClientMessage_PrimarySilenceMs{}})
	var standby *connection
	require.Eventually(t, func() bool {
		f.standbys.mutex.Lock()
		defer f.standbys.mutex.Unlock()
		for c, reportedAt := range f.standbys.listConnections(primaryNode{"paris", "paris-1"}) {
			standby = c
			return !reportedAt.IsZero()
		}
		return false
	}, time.Minute, time.Millisecond)
	require.Equal(t, admission.Edit, standby.socket.GetClass())

	f.sendMessage(conn, &protocol.ClientMessage{Id: 1, Body: &protocol.ClientMessage_Open{Open: &protocol.Open{}}})
	require.Eventually(t, func() bool { return standby.socket.GetClass() == admission.Read }, time.Minute, time.Millisecond)
}
