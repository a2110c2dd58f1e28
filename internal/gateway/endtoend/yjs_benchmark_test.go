package endtoend

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/format/yjs/yjstest"
)

// typistClient is above the Yjs clients of the generated states.
const typistClient = 1 << 20

// generateText has runs of runBytes at random positions, of which a third are deleted.
func generateText(runCount, runBytes, clientCount int) []byte {
	random, clocks := rand.New(rand.NewPCG(1, 0)), make([]int, clientCount)
	updates := [][]byte{yjstest.EncodeInsertion(0, 0, "x")}
	clocks[0] = 1
	for index := range runCount {
		author := index * clientCount / runCount
		origin := random.IntN(author + 1)
		if clocks[origin] == 0 {
			origin = 0
		}
		updates = append(updates, yjstest.EncodeInsertionAfter(author, clocks[author], strings.Repeat("t", runBytes), origin, random.IntN(clocks[origin])))
		if index%3 == 0 {
			updates = append(updates, yjstest.EncodeDeletion(author, clocks[author], runBytes))
		}
		clocks[author] += runBytes
	}
	return yjs.MergeValidUpdates(updates)
}

// encodeMapEntry sets a new key of the root type "map" to a string.
func encodeMapEntry(client, clock int) []byte {
	return yjstest.Encode(1, 1, client, clock, byte(0x28), 1, "map", fmt.Sprint("key-", client, "-", clock), 1, byte(119), "value", 0)
}

func generateMap(keyCount, clientCount int) []byte {
	var updates [][]byte
	for index := range keyCount {
		updates = append(updates, encodeMapEntry(index%clientCount, index/clientCount))
	}
	return yjs.MergeValidUpdates(updates)
}

// yjsConnection is a y-websocket connection, or a Hocuspocus one if it has an address.
type yjsConnection struct {
	*websocket.Conn
	address []byte
}

func (c yjsConnection) sendMessage(b *testing.B, messageType yjs.MessageType, payload []byte) {
	require.NoError(b, c.Write(b.Context(), websocket.MessageBinary, slices.Concat(c.address, yjs.EncodeMessageHeader(messageType, len(payload)), payload)))
}

func (c yjsConnection) waitForMessage(b *testing.B, messageType yjs.MessageType) {
	for ctx, prefix := newContext(b), slices.Concat(c.address, yjs.EncodeMessageHeader(messageType, 0)[:2]); ; {
		_, data, err := c.Read(ctx)
		require.NoError(b, err)
		if bytes.HasPrefix(data, prefix) {
			return
		}
	}
}

// syncYjs returns when a client with the state vector, and without offline edits or awareness, has received what it lacks.
func (r *requestTimer) syncYjs(b *testing.B, interfaceName, id string, vector yjs.StateVector) (c yjsConnection) {
	path := "/yjs/" + id
	if interfaceName == "hocuspocus" {
		path, c.address = "/hocuspocus", yjs.EncodeHocuspocusAddress(id)
	}
	var err error
	c.Conn, _, err = websocket.Dial(b.Context(), r.node.ClientURL+path, nil)
	require.NoError(b, err)
	c.SetReadLimit(-1)
	c.sendMessage(b, yjs.MessageSyncStep1, vector.Encode())
	c.waitForMessage(b, yjs.MessageSyncStep1)
	c.sendMessage(b, yjs.MessageSyncStep2, []byte{0, 0})
	c.waitForMessage(b, yjs.MessageSyncStep2)
	return c
}

// BenchmarkYjsRequests measures each request that interprets a document as Yjs updates.
func BenchmarkYjsRequests(b *testing.B) {
	r := newRequestTimer(b)
	for name, state := range map[string][]byte{
		"small": generateText(200, 8, 2), "runs=100000": generateText(100_000, 8, 200),
		"keys=50000": generateMap(50_000, 20), "bytes=16MB": generateText(240, 100_000, 2),
	} {
		b.Run(name, func(b *testing.B) { r.timeYjsRequests(b, state) })
	}
}

func (r *requestTimer) timeYjsRequests(b *testing.B, state []byte) {
	var document yjs.Document
	document.Apply(yjs.ParseValidUpdate(state))
	importState := func(b *testing.B) string {
		id := generateID(b)
		r.sendHTTP(b, "PATCH /yjs/"+id+"?gc=true", state)
		return id
	}
	r.timeRequest(b, "import/http", func(b *testing.B) { importState(b) })
	id, nextClient := importState(b), typistClient
	r.sendHTTP(b, "POST /yjs/"+id, nil)
	encodeKeystroke := func() []byte {
		nextClient++
		return yjstest.EncodeInsertion(nextClient, 0, "x")
	}
	r.timeRequest(b, "patch/http", func(b *testing.B) { r.sendHTTP(b, "PATCH /yjs/"+id, encodeKeystroke()) })
	r.timeRequest(b, "append/http", func(b *testing.B) { r.sendHTTP(b, "POST /v1/docs/"+id+"/edits", encodeKeystroke()) })
	r.timeRequest(b, "read/http", func(b *testing.B) { r.sendHTTP(b, "GET /v1/docs/"+id, nil) })
	r.timeInterfaces(b, "compact", func(b *testing.B) string {
		r.sendHTTP(b, "POST /v1/docs/"+id+"/edits", encodeKeystroke())
		return id
	}, func(b *testing.B, id string) error { return r.client.CompactYjsDocument(b.Context(), id, false) }, "POST /yjs/{id}", "compact {id}")
	for _, name := range []string{"y-websocket", "hocuspocus"} {
		r.timePrepared(b, "first-sync/"+name, func(b *testing.B) func() {
			id := importState(b)
			return func() { require.NoError(b, r.syncYjs(b, name, id, nil).CloseNow()) }
		})
		typist, viewer := r.syncYjs(b, name, id, nil), r.syncYjs(b, name, id, nil)
		typeKeystroke := func(b *testing.B) {
			typist.sendMessage(b, yjs.MessageUpdate, encodeKeystroke())
			viewer.waitForMessage(b, yjs.MessageUpdate)
		}
		r.timeRequest(b, "keystroke/"+name, typeKeystroke)
		for operation, vector := range map[string]yjs.StateVector{"join": nil, "reconnect": document.StateVector()} {
			r.timePrepared(b, operation+"/"+name, func(b *testing.B) func() {
				typeKeystroke(b)
				return func() { require.NoError(b, r.syncYjs(b, name, id, vector).CloseNow()) }
			})
		}
		require.NoError(b, typist.CloseNow())
		require.NoError(b, viewer.CloseNow())
	}
}
