package yjs_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway"
)

// The tests with real providers are in hocuspocus/test.

func (f *fixture) dialHocuspocus() *websocket.Conn {
	conn, _, err := websocket.Dial(f.t.Context(), f.URL+"/hocuspocus?"+f.query, nil)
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

func TestUnavailableDocumentDoesNotDelayTheOthersOfItsHocuspocusSocket(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	var isAvailable atomic.Bool
	f.service.SetInterceptor(func(id string, _ *wire.Request, execute func() *wire.Response, done func(*wire.Response)) {
		if id == documentID && !isAvailable.Load() {
			done(wire.NewFailure(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "no quorum"))
		} else {
			response := execute()
			response.Residency = "europe"
			done(response)
		}
	})
	f.query = "residency=europe" // Each open then waits for the document's owner.
	conn, update := f.dialHocuspocus(), encodeInsertion(1, 0, "typed while waiting")
	sendMessage := func(address string, messageType yjs.MessageType, payload []byte) {
		require.NoError(t, conn.Write(t.Context(), websocket.MessageBinary, encodeHocuspocus(address, messageType, payload)))
	}
	waitForAck := func(address string) {
		for expected := encodeHocuspocus(address, yjs.MessageSyncStatus, nil); ; {
			_, data, err := conn.Read(t.Context())
			require.NoError(t, err)
			if bytes.Equal(data, expected) {
				return
			}
		}
	}
	for _, address := range []string{"available", documentID} {
		sendMessage(address, yjs.MessageSyncStep1, yjs.StateVector{}.Encode())
	}
	sendMessage(documentID, yjs.MessageUpdate, update)
	sendMessage("available", yjs.MessageUpdate, update)
	waitForAck("available")
	isAvailable.Store(true)
	waitForAck(documentID)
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
