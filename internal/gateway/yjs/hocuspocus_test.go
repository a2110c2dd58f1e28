package yjs_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway"
	"github.com/bivane/fabric/internal/gateway/httpapi"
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
		header = binary.AppendUvarint(header, uint64(len(payload)))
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
	foreign, _ := f.startForeignGateway()
	var clients sync.WaitGroup
	for seed := range uint64(80) {
		conn, random := []*fixture{f, foreign}[seed%2].dialHocuspocus(), rand.New(rand.NewPCG(seed, 0))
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
	f.waitUntil("the upstreams have ended", func() bool { return foreign.getMetric("bivane_yjs_proxied_connections") == 0 })
	require.NotZero(t, f.service.ReadAll("document-0").GetSeq())
}

// readHocuspocus returns the next message for which isSelected is true.
func readHocuspocus(t *testing.T, conn *websocket.Conn, isSelected func(data []byte) bool) []byte {
	for {
		_, data, err := conn.Read(t.Context())
		require.NoError(t, err)
		if isSelected(data) {
			return data
		}
	}
}

func readDenial(t *testing.T, conn *websocket.Conn) (address, reason string) {
	addressBytes, _, denial := yjs.SplitHocuspocusOutput(readHocuspocus(t, conn, func(data []byte) bool {
		_, _, denial := yjs.SplitHocuspocusOutput(data)
		return denial != nil
	}))
	return string(addressBytes), string(denial)
}

func openHocuspocus(t *testing.T, conn *websocket.Conn, address string) {
	require.NoError(t, conn.Write(t.Context(), websocket.MessageBinary, encodeHocuspocus(address, yjs.MessageToken, nil)))
	authenticated := encodeHocuspocus(address, yjs.MessageAuthenticated, []byte("read-write"))
	readHocuspocus(t, conn, func(data []byte) bool { return bytes.Equal(data, authenticated) })
}

func TestHocuspocusSocketRefusesOnlyTheDocumentBeyondItsLimit(t *testing.T) {
	const maxDocumentCount = 10_000
	conn := startFixture(t, gateway.Config{}).dialHocuspocus()
	go func() {
		for index := range maxDocumentCount + 1 {
			_ = conn.Write(t.Context(), websocket.MessageBinary, encodeHocuspocus(fmt.Sprint(index), yjs.MessageToken, nil)) // The reader fails too.
		}
	}()
	address, reason := readDenial(t, conn)
	require.Equal(t, fmt.Sprint(maxDocumentCount), address)
	require.Regexp(t, "^too_many_sessions: .*10000", reason)
	// A close before the socket's first sync step 2 would make the client reconnect.
	for _, message := range [][]byte{encodeHocuspocus("0", yjs.MessageSyncStep2, new(yjs.Update).Encode()), encodeHocuspocus("0", yjs.MessageClose, nil)} {
		require.NoError(t, conn.Write(t.Context(), websocket.MessageBinary, message))
	}
	openHocuspocus(t, conn, address)
}

func TestHocuspocusNameBeyondItsLimitIsRefused(t *testing.T) {
	conn := startFixture(t, gateway.Config{}).dialHocuspocus()
	longest := strings.Repeat("a", protocol.MaxIDBytes)
	for _, name := range []string{"", "..", longest + "a", "notes\x00" + longest + longest} {
		require.NoError(t, conn.Write(t.Context(), websocket.MessageBinary, encodeHocuspocus(name, yjs.MessageToken, nil)))
		address, reason := readDenial(t, conn)
		require.Equal(t, name, address)
		require.Regexp(t, "^invalid_document_id: ", reason)
	}
	openHocuspocus(t, conn, longest+"\x00session")
}

func TestOversizedHocuspocusMessageEndsEveryWriterOfItsSocket(t *testing.T) {
	conn := startFixture(t, gateway.Config{}).dialHocuspocus()
	openHocuspocus(t, conn, "first")
	openHocuspocus(t, conn, "second")
	require.NoError(t, conn.Write(t.Context(), websocket.MessageBinary, make([]byte, httpapi.MaxYjsUpdateBytes+1)))
	var addresses []string
	for range 2 {
		address, reason := readDenial(t, conn)
		require.Equal(t, httpapi.ErrYjsUpdateTooLarge.Error(), reason)
		addresses = append(addresses, address)
	}
	require.ElementsMatch(t, []string{"first", "second"}, addresses)
	openHocuspocus(t, conn, "third")
}

func TestOversizedStatelessMessageIsDropped(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	sender, receiver := f.dialHocuspocus(), f.dialHocuspocus()
	receiver.SetReadLimit(-1)
	openHocuspocus(t, sender, documentID)
	openHocuspocus(t, receiver, documentID)
	largest := bytes.Repeat([]byte("a"), 64<<10)
	for _, payload := range [][]byte{append(largest, 'a'), largest} {
		require.NoError(t, sender.Write(t.Context(), websocket.MessageBinary, encodeHocuspocus(documentID, yjs.MessageStateless, payload)))
	}
	received := readHocuspocus(t, receiver, func(data []byte) bool { return len(data) > len(largest) })
	require.True(t, bytes.Equal(encodeHocuspocus(documentID, yjs.MessageStateless, largest), received))
}
