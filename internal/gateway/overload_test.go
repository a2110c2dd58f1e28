package gateway_test

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/gateway"
	"github.com/bivane/fabric/internal/gateway/capacity/capacitytest"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/security/auth"
	"github.com/bivane/fabric/internal/security/auth/authtest"
	"github.com/bivane/fabric/internal/serving/service"
)

func startGatedGateway(t *testing.T) (*fixture, *capacitytest.Loop) {
	t.Parallel()
	loop := capacitytest.NewLoop()
	t.Cleanup(func() {
		for class := range admission.ClassCount {
			require.Eventually(t, func() bool { return loop.GetReservedBytes(class) == 0 }, testTimeout, time.Millisecond, "class %s", class)
		}
	})
	return startGateway(t, gateway.Config{Gate: loop.Gate}), loop
}

func TestBusyNodeRepeatsItsNoticeWhileAnAnswerIsAwaited(t *testing.T) {
	f, loop := startGatedGateway(t)
	s := f.dialSocket()
	s.sendMessages(openEditor, formatAppend(1, 1))
	for message := s.readMessage(); message.GetAppendResult() == nil; message = s.readMessage() {
		require.Nil(t, message.GetBusy())
	}

	var answer func()
	f.service.SetInterceptor(func(_ string, _ *wire.Request, execute func() *wire.Response, done func(*wire.Response)) {
		answer = func() { done(execute()) }
	})
	defer loop.Stall(admission.BusyDelay)()
	s.sendMessages(formatAppend(2, 1))
	for range 2 {
		notice := readUntil(s, (*protocol.ServerMessage).GetBusy)
		require.EqualValues(t, 700, notice.DurationMs)
		require.Positive(t, notice.MaxRequests)
	}
	f.service.Run(func() { answer() })
	require.Nil(t, s.readResult().Error)
}

func TestTypistsDoNotReduceTheRequestsOfAMultiplexedConnection(t *testing.T) {
	f, loop := startGatedGateway(t)
	var sockets []*testSocket
	for range 20 {
		sockets = append(sockets, f.dialSocket())
	}
	defer loop.Stall(admission.BusyDelay)()
	for _, s := range sockets {
		s.sendMessages(openEditor)
		require.EqualValues(t, 1024, readUntil(s, (*protocol.ServerMessage).GetBusy).MaxRequests)
	}
}

func TestBacklogOfReadsRefusesOpensAndReadsButNotEdits(t *testing.T) {
	f, loop := startGatedGateway(t)
	s := f.dialSocket()
	s.sendMessages(openEditor)
	readUntil(s, (*protocol.ServerMessage).GetOpened)

	defer loop.Stall(admission.MaxDelay)()
	s.sendMessages(`id: 2 open {document_id: "notes" client_id: "d"}`, `id: 3 request {document_id: "notes" read {}}`, formatAppend(1, 1))
	for _, refusal := range []*protocol.Error{readUntil(s, (*protocol.ServerMessage).GetClosed), readUntil(s, (*protocol.ServerMessage).GetResponse).Error} {
		require.Equal(t, protocol.CodeOverloaded, refusal.Code)
		require.True(t, refusal.Retryable)
		require.EqualValues(t, 1000, refusal.RetryAfterMs)
	}
	require.Nil(t, s.readResult().Error)
}

func TestOpenWithAnEditPassesABacklogOfReads(t *testing.T) {
	f, loop := startGatedGateway(t)
	s := f.dialSocket()
	defer loop.Stall(admission.MaxDelay)()
	s.sendMessages(`id: 1 open {document_id: "notes" client_id: "c" editor: true has_edits: true}`, formatAppend(1, 1))
	require.Nil(t, s.readResult().Error)
}

func TestFullMemoryRefusesEditsUntilTheirClientStartsAgain(t *testing.T) {
	const capacityBytes = 1 << 30
	f, loop := startGatedGateway(t)
	s := f.dialSocket()
	s.sendMessages(openEditor)
	readUntil(s, (*protocol.ServerMessage).GetOpened)

	loop.SetMemory(capacityBytes, 0)
	loop.Reserve(admission.Edit, capacityBytes)
	s.sendMessages(formatAppend(1, 1))
	require.Equal(t, protocol.CodeOverloaded, s.readResult().Error.Code)
	require.Equal(t, "1", f.requireOutcome("429 overloaded", "POST /v1/docs/notes/edits", "x", "Content-Length: 1").Get("Retry-After"))

	loop.Release(admission.Edit, capacityBytes)
	s.sendMessages(formatAppend(2, 1), formatAppend(1, 1), formatAppend(2, 1))
	for _, expectedCode := range []string{protocol.CodeOverloaded, "", ""} {
		require.Equal(t, expectedCode, s.readResult().Error.GetCode())
	}
	require.EqualValues(t, 2, f.service.ReadAll("notes").Seq)
}

func TestHTTPRequestWaitsForMemoryThatIsSoonFree(t *testing.T) {
	const capacityBytes = 1 << 30
	f, loop := startGatedGateway(t)
	loop.SetMemory(capacityBytes, 0)
	loop.Reserve(admission.Edit, capacityBytes)
	time.AfterFunc(100*time.Millisecond, func() { loop.Release(admission.Edit, capacityBytes) })
	f.requireOutcome("200 ", "POST /v1/docs/notes/edits", strings.Repeat("x", 1<<20), fmt.Sprint("Content-Length: ", 1<<20))
}

func TestSpilledClientIsAskedOnceToUseAnotherSite(t *testing.T) {
	s := startGateway(t, gateway.Config{IsSpilled: func(uint64) bool { return true }}).dialSocket()
	var durations []uint32
	for index := range 3 {
		s.sendMessages(fmt.Sprintf(`id: %d open {document_id: "notes" client_id: "viewer"}`, index+1), `ping {nonce: 1}`)
		for message := s.readMessage(); message.GetPong() == nil; message = s.readMessage() {
			if message.Id == 0 {
				durations = append(durations, message.GetAvoidSiteMs())
			} else {
				require.Contains(t, message.String(), "the site stays busy")
			}
		}
	}
	require.Len(t, durations, 1)
	require.GreaterOrEqual(t, durations[0], uint32(60_000))
}

// requestCredits is Limits.MaxRequests, within which the client libraries stay.
const requestCredits = 1000

// sendStalledReads sends requestCount reads that the fabric answers only once the returned function has been called.
func sendStalledReads(f *fixture, s *testSocket, requestCount int, token string) (resume func()) {
	var answers []func()
	f.service.SetInterceptor(func(documentID string, _ *wire.Request, execute func() *wire.Response, done func(*wire.Response)) {
		if documentID != "stalled" {
			done(execute())
		} else {
			answers = append(answers, func() { done(execute()) })
		}
	})
	for index := range requestCount {
		s.sendMessages(fmt.Sprintf(`id: %d request { document_id: "stalled" token: %q read {} }`, 100+index, token))
	}
	return func() {
		f.service.SetInterceptor(nil)
		f.service.Run(func() {
			for _, answer := range answers {
				answer()
			}
		})
	}
}

// resumeAfterTimeout calls resume after service.RequestTimeout. From then on, the returned function returns an error.
func resumeAfterTimeout(resume func()) (checkTimeout func() error) {
	var isLate atomic.Bool
	time.AfterFunc(service.RequestTimeout, func() {
		isLate.Store(true)
		resume()
	})
	return func() error {
		if isLate.Load() {
			return fmt.Errorf("the message has had no answer for %v", service.RequestTimeout)
		}
		return nil
	}
}

func TestUnansweredRequestsDoNotStopTheEditsOfTheirConnection(t *testing.T) {
	const requestCount = 1500
	f, _ := startGatedGateway(t)
	s := f.dialSocket()
	s.sendMessages(openEditor)
	readUntil(s, (*protocol.ServerMessage).GetOpened)
	checkTimeout := resumeAfterTimeout(sendStalledReads(f, s, requestCount, ""))
	s.sendMessages(formatAppend(1, 40_000))
	for answerCount := 0; answerCount <= requestCount; {
		if message := s.readMessage(); message.GetAppendResult() != nil {
			require.NoError(t, checkTimeout())
			answerCount++
		} else if failure := message.GetResponse().GetError(); failure.GetCode() == protocol.CodeOverloaded {
			require.GreaterOrEqual(t, message.Id-100, uint32(requestCredits), "a refused request would lose its turn")
			require.Positive(t, failure.RetryAfterMs)
			answerCount++
		} else if failure != nil {
			require.Equal(t, protocol.CodeNotFound, failure.Code)
			answerCount++
		}
	}
}

func readResponseWithID(s *testSocket, id uint32) *protocol.Response {
	for {
		if message := s.readMessage(); message.Id == id {
			return message.GetResponse()
		}
	}
}

func TestRequestBehindHundredsOfOthersIsAnsweredWithinTheRequestTimeout(t *testing.T) {
	f, _ := startGatedGateway(t)
	s := f.dialSocket()
	resume := sync.OnceFunc(sendStalledReads(f, s, 600, ""))
	defer resume()
	checkTimeout := resumeAfterTimeout(resume)
	s.sendMessages(`id: 9000 request { document_id: "healthy" read {} }`)
	readResponseWithID(s, 9000)
	require.NoError(t, checkTimeout())
}

// A request that waited for a credit could run after its token has expired.
func TestRequestBeyondTheCreditsIsRefusedAndNeverRuns(t *testing.T) {
	t.Parallel()
	issuer := authtest.NewIssuer(t)
	f := startGateway(t, gateway.Config{Verifier: issuer.Verifier})
	s, token := f.dialSocket(), issuer.IssueToken("notes", time.Hour, auth.Admin)
	s.sendMessages(fmt.Sprintf(`id: 1 request { document_id: "notes" token: %q create {} }`, token))
	require.Nil(t, readResponseWithID(s, 1).Error)
	resume := sendStalledReads(f, s, requestCredits+100, issuer.IssueToken("stalled", time.Hour, auth.Read))
	s.sendMessages(fmt.Sprintf(`id: 9000 request { document_id: "notes" token: %q delete {} }`, token))
	require.Equal(t, protocol.CodeOverloaded, readResponseWithID(s, 9000).Error.GetCode())
	resume()
	s.sendMessages(fmt.Sprintf(`id: 9001 request { document_id: "notes" token: %q read {} }`, token))
	require.Nil(t, readResponseWithID(s, 9001).Error)
}

func TestWaitingRequestsHoldLittleOfTheMemoryBudget(t *testing.T) {
	const requestCount = 1500
	f, loop := startGatedGateway(t)
	s := f.dialSocket()
	resume := sendStalledReads(f, s, requestCount, "")
	s.sendMessages(`ping { nonce: 1 }`)
	answerCount := 0
	for message := s.readMessage(); message.GetPong() == nil; message = s.readMessage() {
		if message.GetResponse() != nil {
			answerCount++
		}
	}
	reservedBytes := loop.GetReservedBytes(admission.Read)
	resume()
	for range requestCount - answerCount {
		readUntil(s, (*protocol.ServerMessage).GetResponse)
	}
	require.Less(t, reservedBytes, 2<<20)
}
