package gateway_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/gateway/convert"
	"github.com/bivane/fabric/internal/host/admission"
)

const openViewer = `id: %d open {document_id: "notes" client_id: "viewer"}`

// writeLargeDocument stores a snapshot and several runs of edits, of which a few are large.
func (f *fixture) writeLargeDocument() *protocol.Page {
	edits := &wire.Append{ClientId: "c", FirstClientSeq: 1}
	for index := range 2500 {
		sizeBytes := index % 40
		if index%512 == 511 {
			sizeBytes = 150_000
		}
		edits.Edits = append(edits.Edits, bytes.Repeat([]byte{byte(index)}, sizeBytes))
	}
	f.service.Submit("notes", &wire.Request{Operation: &wire.Request_Append{Append: edits}}, func(*wire.Response) {})
	f.service.Submit("notes", &wire.Request{Operation: &wire.Request_Snapshot{Snapshot: &wire.Snapshot{Seq: 7, Data: []byte("s")}}}, func(*wire.Response) {})
	return convert.Page(f.service.ReadAll("notes"))
}

func TestLargePagesArriveWholeByEveryInterface(t *testing.T) {
	f, _ := startGatedGateway(t)
	expected, s, requestID := f.writeLargeDocument(), f.dialSocket(), 1
	readHTTP := func(transport *http.Transport) func(after uint64) *protocol.Page {
		return func(after uint64) (page *protocol.Page) {
			response, err := (&http.Client{Transport: transport}).Get(fmt.Sprint(f.URL, "/v1/docs/notes?after=", after))
			require.NoError(t, err)
			defer response.Body.Close()
			var body bytes.Buffer
			_, err = body.ReadFrom(response.Body)
			require.NoError(t, err)
			require.NoError(t, json.Unmarshal(body.Bytes(), &page))
			return page
		}
	}
	s.sendMessages(fmt.Sprintf(openViewer, requestID))
	for index, readPage := range []func(after uint64) *protocol.Page{
		func(uint64) *protocol.Page { return readUntil(s, (*protocol.ServerMessage).GetPage) },
		func(after uint64) *protocol.Page {
			requestID++
			s.sendMessages(fmt.Sprintf(`id: %d request {document_id: "notes" read {after: %d}}`, requestID, after))
			return readUntil(s, (*protocol.ServerMessage).GetResponse).Page
		},
		readHTTP(&http.Transport{DisableKeepAlives: true}),
		readHTTP(&http.Transport{DisableKeepAlives: true, DisableCompression: true}),
	} {
		actual := readPage(0)
		for actual.GetEndSeq(0) < actual.Seq {
			actual.Edits = append(actual.Edits, readPage(actual.GetEndSeq(0)).Edits...)
		}
		require.True(t, proto.Equal(&protocol.Page{Snapshot: expected.Snapshot, Edits: expected.Edits},
			&protocol.Page{Snapshot: actual.Snapshot, Edits: actual.Edits}), "reader %d", index)
	}
}

func TestLargePageWithoutMemoryIsRefusedAndTheConnectionContinues(t *testing.T) {
	f, loop := startGatedGateway(t)
	f.writeLargeDocument()
	loop.SetMemory(1<<30, 0)
	usedBytes := loop.GetFreeBytes(admission.Read) - 100_000
	loop.Reserve(admission.Read, usedBytes)
	s := f.dialSocket()
	s.sendMessages(fmt.Sprintf(openViewer, 1))
	require.Equal(t, protocol.CodeOverloaded, readUntil(s, (*protocol.ServerMessage).GetClosed).Code)
	s.sendMessages(`id: 2 request {document_id: "notes" read {}}`)
	require.Equal(t, protocol.CodeOverloaded, readUntil(s, (*protocol.ServerMessage).GetResponse).Error.Code)
	f.requireOutcome("429 overloaded", "GET /v1/docs/notes", "", "Accept-Encoding: gzip")
	f.requireOutcome("200 ", "GET /v1/docs/notes?limit=1", "")

	loop.Release(admission.Read, usedBytes)
	s.sendMessages(fmt.Sprintf(openViewer, 3))
	require.NotNil(t, readUntil(s, (*protocol.ServerMessage).GetPage).Snapshot)
}
