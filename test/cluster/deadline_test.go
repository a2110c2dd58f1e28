package cluster_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/harness/emulation"
	"github.com/bivane/fabric/internal/harness/knownbug"
	"github.com/bivane/fabric/internal/harness/launcher"
	"github.com/bivane/fabric/internal/harness/launcher/launchertest"
)

// The log of slow requests shows the time that the node has deducted from the deadline.
func TestPauseBeforeARequestIsReadCountsTowardItsDeadline(t *testing.T) {
	const pause = 1200 * time.Millisecond
	for name, connect := range map[string]func(t *testing.T, url string) (locate func(context.Context) error){
		"http": func(_ *testing.T, url string) func(context.Context) error {
			return func(ctx context.Context) error {
				return sendRequest(ctx, http.MethodGet, url+"/v1/docs/notes/location", "", nil)
			}
		},
		"native": connectSilentSocket,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			node := launchertest.Start(t, launcher.Config{}).Nodes()[0]
			(&document{id: "notes"}).appendEdit(t, node.ClientURL)
			locate := connect(t, node.ClientURL)
			require.NoError(t, locate(t.Context()))
			require.NoError(t, node.Pause())
			time.Sleep(100 * time.Millisecond) // The signal is asynchronous.
			time.AfterFunc(pause, func() { assert.NoError(t, node.Resume()) })
			_ = locate(t.Context()) // On a busy machine it may be refused, which is logged too.
			waitUntil(t, func(c *assert.CollectT) {
				log, err := os.ReadFile(node.LogFile)
				require.NoError(c, err)
				match := regexp.MustCompile(`slow request.*locate.*entry_queue_ms\D+(\d+)`).FindSubmatch(log)
				require.NotNil(c, match)
				waitMs, _ := strconv.Atoi(string(match[1]))
				assert.Greater(c, waitMs, int(pause.Milliseconds()/2))
			})
		})
	}
}

// connectSilentSocket opens a WebSocket that sends no pings, unlike a client library, which would leave a paused node.
func connectSilentSocket(t *testing.T, url string) (locate func(context.Context) error) {
	socket := dialSilentSocket(t, url)
	return func(context.Context) error {
		return socket.waitForAnswer(socket.sendRequest(&protocol.Request{DocumentId: "notes", Operation: &protocol.Request_Locate{Locate: &protocol.Locate{}}}))
	}
}

type silentSocket struct {
	io.Reader
	io.Writer
	t      *testing.T
	lastID uint32
}

func dialSilentSocket(t *testing.T, url string) *silentSocket {
	conn, buffered, _, err := ws.Dial(t.Context(), strings.Replace(url, "http", "ws", 1)+"/v1/ws")
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	socket := &silentSocket{Reader: conn, Writer: conn, t: t}
	if buffered != nil {
		socket.Reader = buffered
	}
	return socket
}

func (s *silentSocket) sendRequest(request *protocol.Request) (id uint32) {
	s.lastID++
	message := &protocol.ClientMessage{Id: s.lastID, Body: &protocol.ClientMessage_Request{Request: request}}
	require.NoError(s.t, wsutil.WriteClientBinary(s, protocol.AppendToFrame(nil, message)))
	return s.lastID
}

func (s *silentSocket) waitForAnswer(id uint32) (err error) {
	for err == nil {
		var encoded []byte
		var frame protocol.ServerFrame
		if encoded, err = wsutil.ReadServerBinary(s); err == nil {
			err = frame.UnmarshalVT(encoded)
		}
		for _, message := range frame.Messages {
			if message.Id == id {
				return nil
			}
		}
	}
	return err
}

// journal/bugs/late-answers-in-the-audit.md
func TestPauseCountsTowardTheDeadlineOfARequestThatAnotherFollows(t *testing.T) {
	t.Parallel()
	cluster := launchertest.Start(t, launcher.Config{Map: launchertest.SelectSites(t, 3)})
	node := cluster.Nodes()[0]
	socket := dialSilentSocket(t, node.ClientURL)
	// No creation can commit, so each runs into its deadline.
	for _, hung := range cluster.Nodes() {
		require.NoError(t, cluster.AddFault(t.Context(), hung.Name, emulation.Fault{Nodes: []string{hung.Name}, SyncDelay: 15 * time.Second}))
	}
	require.NoError(t, node.Pause())
	time.Sleep(100 * time.Millisecond) // The signal is asynchronous.
	creation := &protocol.Request{DocumentId: "notes", Operation: &protocol.Request_Create{Create: &protocol.Create{}}}
	sentAt, id := time.Now(), socket.sendRequest(creation)
	time.Sleep(2 * time.Second)
	socket.sendRequest(creation)
	require.NoError(t, node.Resume())
	require.NoError(t, socket.waitForAnswer(id))
	var symptom error
	if delay := time.Since(sentAt); delay > 5*time.Second {
		symptom = fmt.Errorf("the answer took %v", delay)
	}
	knownbug.ExpectFailure(t, symptom)
}
