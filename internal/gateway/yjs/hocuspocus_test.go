package yjs_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway"
)

// The tests with real providers are in hocuspocus/test.

func (f *fixture) dialHocuspocus() *websocket.Conn {
	conn, _, err := websocket.Dial(f.t.Context(), f.URL+"/hocuspocus", nil)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = conn.CloseNow() })
	return conn
}

func encodeHocuspocus(address string, messageType yjs.MessageType, payload []byte) []byte {
	header := yjs.EncodeHocuspocusHeader(messageType, len(payload))
	if messageType == yjs.MessageToken {
		header = append(header, byte(len(payload)))
	}
	return slices.Concat(yjs.EncodeHocuspocusAddress(address), header, payload)
}

func TestHocuspocusClientThatLeavesBeforeItsSyncLosesNoUpdate(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	conn, update := f.dialHocuspocus(), encodeInsertion(1, 0, "typed at once")
	for _, message := range [][]byte{
		encodeHocuspocus(documentID, yjs.MessageToken, nil), encodeHocuspocus(documentID, yjs.MessageSyncStep1, yjs.StateVector{}.Encode()),
		encodeHocuspocus(documentID, yjs.MessageUpdate, update),
	} {
		require.NoError(t, conn.Write(t.Context(), websocket.MessageBinary, message))
	}
	require.NoError(t, conn.Close(websocket.StatusNormalClosure, ""))
	f.waitForRelease()
	require.Equal(t, update, f.mergeStored())
}

func TestMalformedHocuspocusMessageClosesItsSocket(t *testing.T) {
	conn := startFixture(t, gateway.Config{}).dialHocuspocus()
	require.NoError(t, conn.Write(t.Context(), websocket.MessageBinary, []byte{200}))
	_, _, err := conn.Read(t.Context())
	require.EqualValues(t, 4400, websocket.CloseStatus(err))
}

func TestHocuspocusMessagesInAnyOrderLeaveNoRoomOpen(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	var clients sync.WaitGroup
	for seed := range uint64(40) {
		conn, random := f.dialHocuspocus(), rand.New(rand.NewPCG(seed, 0))
		clients.Go(func() {
			for err := error(nil); err == nil; {
				_, _, err = conn.Read(context.Background())
			}
		})
		clients.Go(func() {
			defer conn.Close(websocket.StatusNormalClosure, "")
			for clock := range uint64(200) {
				address, update := fmt.Sprint("document-", random.IntN(3)), encodeInsertion(int(seed*1000+clock), 0, "x")
				messages := [][]byte{
					encodeHocuspocus(address, yjs.MessageToken, []byte(fmt.Sprint(clock))), encodeHocuspocus(address, yjs.MessageClose, nil),
					encodeHocuspocus(address, yjs.MessageSyncStep1, yjs.StateVector{}.Encode()), encodeHocuspocus(address, yjs.MessageSyncStep2, update),
					encodeHocuspocus(address, yjs.MessageUpdate, update), encodeHocuspocus(address, yjs.MessageUpdate, update[1:]),
					encodeHocuspocus(address, yjs.MessageStateless, []byte("text")), encodeHocuspocus(address, yjs.MessageQueryAwareness, nil),
					encodeHocuspocus(address, yjs.MessageAwareness, yjs.EncodeAwareness([]yjs.AwarenessEntry{{Client: seed, Clock: clock, State: []byte("{}")}})),
				}
				if conn.Write(t.Context(), websocket.MessageBinary, messages[random.IntN(len(messages))]) != nil {
					return
				}
			}
		})
	}
	clients.Wait()
	f.waitForRelease()
	require.NotZero(t, f.service.ReadAll("document-0").GetSeq())
}
