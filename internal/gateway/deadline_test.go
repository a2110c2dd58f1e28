package gateway_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs/yjstest"
	"github.com/bivane/fabric/internal/gateway"
)

const inProgress = "503 in_progress"

// heldWrites executes the first write that has data only at release, and records all writes.
type heldWrites struct {
	fixture *fixture
	// The event loop of the fixture's service owns these fields.
	requests []*wire.Request
	resume   func()
}

func (f *fixture) holdFirstWrite() *heldWrites {
	held := &heldWrites{fixture: f}
	f.service.SetInterceptor(func(_ string, request *wire.Request, execute func() *wire.Response, done func(*wire.Response)) {
		if request.GetRead() == nil && request.GetLocate() == nil && !request.IsAttemptCommand() {
			if held.requests = append(held.requests, request); len(held.requests) == 1 {
				held.resume = func() { done(execute()) }
				return
			}
		}
		done(execute())
	})
	return held
}

func (h *heldWrites) release() { h.fixture.service.Run(func() { h.resume() }) }

func (h *heldWrites) listRequests() (requests []*wire.Request) {
	h.fixture.service.Run(func() { requests = h.requests })
	return requests
}

func (f *fixture) requireWriteOutcome(expected, methodAndPath, body string) {
	f.t.Helper()
	f.requireOutcome(expected, methodAndPath, body, fmt.Sprint("Content-Length: ", len(body)))
}

// runConcurrently is for cases that wait for the deadline. t.Parallel would run only one for each core.
func runConcurrently[Case any](t *testing.T, cases map[string]Case, run func(*testing.T, Case)) {
	t.Parallel()
	var group sync.WaitGroup
	for name, test := range cases {
		group.Go(func() { t.Run(name, func(t *testing.T) { run(t, test) }) })
	}
	group.Wait()
}

func TestRepetitionOfASlowWriteGetsItsResult(t *testing.T) {
	large := strings.Repeat("x", 2<<20)
	runConcurrently(t, map[string]struct{ methodAndPath, body string }{
		"append":           {"POST /v1/docs/notes/edits?client_id=c&client_seq=1", large},
		"anonymous append": {"POST /v1/docs/notes/edits", large},
		"snapshot":         {"PUT /v1/docs/notes/snapshot?seq=1", string(yjstest.EncodeInsertion(1, 0, large))},
		"update":           {"PATCH /yjs/notes", string(yjstest.EncodeInsertion(2, 0, large))},
		"compaction":       {"POST /yjs/notes", ""},
	}, func(t *testing.T, test struct{ methodAndPath, body string }) {
		f := startGateway(t, gateway.Config{})
		f.storeYjsEdits(yjstest.EncodeInsertion(1, 0, large))
		held := f.holdFirstWrite()
		f.requireWriteOutcome(inProgress, test.methodAndPath, test.body)
		held.release()
		f.requireWriteOutcome("200 ", test.methodAndPath, test.body)
		require.Len(t, held.listRequests(), 1)
	})
}

func TestResultOfASlowAppendAnswersOnlyOneEqualRequest(t *testing.T) {
	t.Parallel()
	const post = "POST /v1/docs/notes/edits"
	f, body := startGateway(t, gateway.Config{}), strings.Repeat("x", 1<<20)
	held := f.holdFirstWrite()
	f.requireWriteOutcome(inProgress, post, body)
	held.release()
	for index, next := range []string{strings.Repeat("y", len(body)), body, body} {
		f.requireWriteOutcome("200 ", post, next)
		require.EqualValues(t, []int{2, 2, 3}[index], f.service.ReadAll("notes").Seq)
	}
}

func TestRepetitionGetsTheRetryableFailureOfASlowAppend(t *testing.T) {
	t.Parallel()
	const post = "POST /v1/docs/notes/edits"
	f, body := startGateway(t, gateway.Config{}), strings.Repeat("x", 1<<20)
	f.requireWriteOutcome("201 ", "PUT /v1/docs/notes", "")
	var failAttempt func()
	f.service.SetInterceptor(func(_ string, request *wire.Request, execute func() *wire.Response, done func(*wire.Response)) {
		if response := execute(); request.GetAppend() != nil && !request.IsAttemptCommand() && failAttempt == nil {
			failAttempt = func() {
				done(wire.NewFailure(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "the edit is still being replicated"))
			}
		} else {
			done(response)
		}
	})
	f.requireWriteOutcome(inProgress, post, body)
	f.service.Run(func() { failAttempt() })
	f.requireWriteOutcome("503 unavailable", post, body)
	require.EqualValues(t, 1, f.service.ReadAll("notes").Seq)
}

func TestRefusalOfASlowAppendIsNotRepeated(t *testing.T) {
	t.Parallel()
	const post = "POST /v1/docs/notes/edits?client_id=c&client_seq="
	f, body := startGateway(t, gateway.Config{}), strings.Repeat("x", 1<<20)
	f.requireWriteOutcome("201 ", "PUT /v1/docs/notes", "")
	held := f.holdFirstWrite()
	f.requireWriteOutcome(inProgress, post+"2", body)
	held.release()
	f.requireWriteOutcome("200 ", post+"1", "first")
	f.requireWriteOutcome("200 ", post+"2", body)
}

func TestRepetitionOfASlowSnapshotExcludesItsOtherAttempts(t *testing.T) {
	t.Parallel()
	const put = "PUT /v1/docs/notes/snapshot?seq=1&fence_count=0&is_retry="
	f := startGateway(t, gateway.Config{})
	f.requireWriteOutcome("200 ", "POST /v1/docs/notes/edits", "opaque")
	held := f.holdFirstWrite()
	f.requireWriteOutcome(inProgress, put+"false", "snapshot")
	held.release()
	f.requireWriteOutcome("200 ", put+"true", "snapshot")
	requests := held.listRequests()
	require.Len(t, requests, 2)
	require.True(t, requests[1].HasAbandonedAttempt)
	require.Empty(t, requests[1].GetSnapshot().Data)
}

func TestSlowCompactionAnswersNoRequestThatFollowsALaterEdit(t *testing.T) {
	runConcurrently(t, map[string]uint64{"": 2, "?min_seq=2": 2, "?min_seq=1": 1}, func(t *testing.T, expectedSeq uint64) {
		f := startGateway(t, gateway.Config{})
		f.storeYjsEdits(yjstest.EncodeInsertion(1, 0, "first"))
		held := f.holdFirstWrite()
		f.requireWriteOutcome(inProgress, "POST /yjs/notes", "")
		held.release()
		f.requireWriteOutcome("200 ", "POST /v1/docs/notes/edits", string(yjstest.EncodeInsertion(2, 0, "second")))
		_, query, _ := strings.Cut(t.Name(), "?")
		f.requireWriteOutcome("200 ", "POST /yjs/notes?"+query, "")
		require.Equal(t, expectedSeq, f.service.ReadAll("notes").Snapshot.Seq)
	})
}

func TestSlowWorkOfAWebSocketReportsItsProgress(t *testing.T) {
	runConcurrently(t, map[string][]string{
		"append":     {openEditor, formatAppend(1, 2<<20)},
		"compaction": {`id: 1 request {document_id: "notes" compact_yjs_document {}}`},
	}, func(t *testing.T, messages []string) {
		f := startGateway(t, gateway.Config{})
		f.storeYjsEdits(yjstest.EncodeInsertion(1, 0, "first"))
		held, s := f.holdFirstWrite(), f.dialSocket()
		s.sendMessages(messages...)
		readUntil(s, (*protocol.ServerMessage).GetInProgress)
		held.release()
		for message := s.readMessage(); ; message = s.readMessage() {
			if result, response := message.GetAppendResult(), message.GetResponse(); result != nil || response != nil {
				require.Nil(t, result.GetError())
				require.Nil(t, response.GetError())
				return
			}
		}
	})
}

// sendInterims answers each read with an interim response. finish then gives the last one its page or failure.
func (f *fixture) sendInterims() (finish func(failure *wire.Error)) {
	var respond func(*wire.Error)
	f.service.SetInterceptor(func(_ string, request *wire.Request, execute func() *wire.Response, done func(*wire.Response)) {
		if request.AcceptsInterim {
			done(&wire.Response{IsInterim: true})
		}
		respond = func(failure *wire.Error) {
			response := execute()
			response.Error = failure
			done(response)
		}
	})
	return func(failure *wire.Error) { f.service.Run(func() { respond(failure) }) }
}

func TestSlowReadSendsItsFirstByteBeforeItsContent(t *testing.T) {
	f := startGateway(t, gateway.Config{})
	f.storeYjsEdits([]byte("opaque"))
	finish := f.sendInterims()
	for _, disablesCompression := range []bool{false, true} {
		client := &http.Client{Transport: &http.Transport{DisableCompression: disablesCompression}}
		for _, failure := range []*wire.Error{nil, wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "the transfer has failed")} {
			response, err := client.Get(f.URL + "/v1/docs/notes")
			require.NoError(t, err)
			require.Equal(t, http.StatusOK, response.StatusCode)
			finish(failure)
			body, err := io.ReadAll(response.Body)
			require.NoError(t, response.Body.Close())
			if failure != nil {
				require.ErrorIs(t, err, io.ErrUnexpectedEOF)
				continue
			}
			var page struct{ Edits []struct{ Data []byte } }
			require.NoError(t, json.Unmarshal(body, &page))
			require.Equal(t, "opaque", string(page.Edits[0].Data))
		}
	}

	s := f.dialSocket()
	s.sendMessages(`id: 1 request {document_id: "notes" read {}}`)
	readUntil(s, (*protocol.ServerMessage).GetInProgress)
	finish(nil)
	require.Len(t, readUntil(s, (*protocol.ServerMessage).GetResponse).Page.Edits, 1)
}
