package mailbox_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/serving/mailbox"
	"github.com/bivane/fabric/internal/serving/service"
)

// fixture records the calls that reach the fabric, and the errors that reach clients.
type fixture struct {
	service.Listener
	t       *testing.T
	mailbox *mailbox.Service
	now     time.Duration
	calls   []string
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t}
	now := func() time.Duration { return f.now }
	controller := admission.New(admission.Config{Clock: host.NewClock(time.Time{}), Now: now, Wake: func() {}})
	f.mailbox = &mailbox.Service{Fabric: f, Admission: controller, Now: now}
	return f
}

func (f *fixture) recordCall(format string, arguments ...any) {
	f.calls = append(f.calls, fmt.Sprintf(format, arguments...))
}

func (f *fixture) Submit(documentID string, request *wire.Request, _ func(*wire.Response)) {
	f.recordCall("submit %s after %d ms", documentID, request.ElapsedMs)
}

func (f *fixture) Open(options service.OpenOptions, _ service.Listener) service.Session {
	f.recordCall("open %s after %d ms", options.DocumentID, options.Elapsed.Milliseconds())
	return recordedSession{fixture: f}
}

func (f *fixture) HandleError(failure *wire.Error) { f.recordCall("%s", failure.Code) }

func (f *fixture) handleResponse(response *wire.Response) { f.HandleError(response.Error) }

type recordedSession struct {
	service.Session
	*fixture
}

func (s recordedSession) Append(edits *wire.Append, _ func(*wire.Response)) {
	s.recordCall("append %d after %d ms", edits.FirstClientSeq, edits.ElapsedMs)
}
func (s recordedSession) SetPresence(data []byte) { s.recordCall("presence %s", data) }
func (s recordedSession) Close()                  { s.recordCall("close") }

func (s recordedSession) Broadcast(message *wire.Broadcast) {
	s.recordCall("broadcast %s", message.Data)
}

func (s recordedSession) RequireHistory(historyID uint64) { s.recordCall("history %d", historyID) }

func (f *fixture) openSession(documentID string) service.Session {
	return f.mailbox.Open(service.OpenOptions{DocumentID: documentID}, f)
}

func (f *fixture) appendEdit(session service.Session, clientSeq uint64) {
	session.Append(&wire.Append{FirstClientSeq: clientSeq, Edits: [][]byte{nil}}, f.handleResponse)
}

// requireCalls runs the queued events after delay.
func (f *fixture) requireCalls(delay time.Duration, expected ...string) {
	f.t.Helper()
	f.now, f.calls = f.now+delay, nil
	require.False(f.t, f.mailbox.Admission.RunTurn(func() {}))
	require.Equal(f.t, expected, f.calls)
}

const refusal = "ERROR_CODE_OVERLOADED"

func TestEditsPassReadsAndTakeTheirOwnOpenAlong(t *testing.T) {
	f := newFixture(t)
	f.mailbox.Submit("read", wire.NewLocateRequest(), f.handleResponse)
	f.openSession("viewed").SetPresence([]byte("viewer"))
	editor := f.openSession("edited")
	f.appendEdit(editor, 1)
	f.mailbox.Submit("posted", &wire.Request{ElapsedMs: 5, Operation: &wire.Request_Append{Append: &wire.Append{}}}, f.handleResponse)
	f.now += 10 * time.Millisecond
	editor.SetPresence([]byte("old"))
	f.appendEdit(editor, 2)
	editor.SetPresence([]byte("new"))
	editor.Close()
	f.requireCalls(0, "open edited after 10 ms", "append 1 after 10 ms", "append 2 after 0 ms", "presence new", "close",
		"submit posted after 15 ms", "submit read after 10 ms", "open viewed after 10 ms", "presence viewer")
}

func TestRequiredHistoryPrecedesTheAppendOfASessionThatClosedBeforeItsOpen(t *testing.T) {
	f := newFixture(t)
	editor := f.openSession("edited")
	editor.Close()
	editor.RequireHistory(7)
	f.requireCalls(0)
	f.appendEdit(editor, 1)
	f.requireCalls(0, "open edited after 0 ms", "history 7", "append 1 after 0 ms", "close")
}

func TestExpiredWorkIsRefusedAndNotStarted(t *testing.T) {
	f := newFixture(t)
	editor := f.openSession("edited")
	f.requireCalls(0, "open edited after 0 ms")
	f.appendEdit(editor, 1)
	f.mailbox.Submit("read", wire.NewLocateRequest(), f.handleResponse)
	f.openSession("viewed")
	f.now += service.RequestTimeout
	f.appendEdit(editor, 2)
	f.appendEdit(editor, 1)
	f.requireCalls(0, refusal, refusal, "append 1 after 0 ms", refusal, refusal, "open viewed after 0 ms")
}

func TestBusyNodeDropsTheWorkOfClosedSessions(t *testing.T) {
	f := newFixture(t)
	editor := f.openSession("edited")
	f.requireCalls(0, "open edited after 0 ms")
	f.appendEdit(editor, 1)
	editor.Close()
	unopened := f.openSession("unopened")
	unopened.Close()
	f.requireCalls(admission.BusyDelay, refusal, "close")

	f.appendEdit(unopened, 1)
	f.requireCalls(admission.BusyDelay, "open unopened after 200 ms", "append 1 after 100 ms", "close")
}

func TestBroadcastWaitsForTheShareOfItsTenant(t *testing.T) {
	const greedyTenant, otherTenant admission.Tenant = 1, 2
	f := newFixture(t)
	greedy := f.mailbox.Open(service.OpenOptions{DocumentID: "greedy", Tenant: greedyTenant}, f)
	other := f.mailbox.Open(service.OpenOptions{DocumentID: "other", Tenant: otherTenant}, f)
	f.requireCalls(0, "open greedy after 0 ms", "open other after 0 ms")
	f.mailbox.Admission.AwaitShare(greedyTenant, admission.Read, time.Second, func() {})
	greedy.Broadcast(&wire.Broadcast{Data: []byte("greedy")})
	other.Broadcast(&wire.Broadcast{Data: []byte("other")})
	f.requireCalls(0, "broadcast other")
}

func TestOpenOfAnEditorCostsNoMoreThanThatOfAViewer(t *testing.T) {
	const tenant admission.Tenant = 1
	countOpensInOneTurn := func(isEditor bool) int {
		f := newFixture(t)
		f.mailbox.Admission.AwaitShare(tenant, admission.Read, 0, func() {})
		for range 100 {
			f.mailbox.Open(service.OpenOptions{Tenant: tenant, Editor: isEditor}, f)
		}
		f.requireCalls(0)
		f.now += time.Millisecond
		f.mailbox.Admission.RunTurn(func() {})
		return len(f.calls)
	}
	require.Equal(t, 40, countOpensInOneTurn(false))
	require.Equal(t, 40, countOpensInOneTurn(true))
}
