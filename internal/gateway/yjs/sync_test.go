package yjs_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway"
	"github.com/bivane/fabric/internal/gateway/socket"
	"github.com/bivane/fabric/internal/gateway/yjs/room"
	"github.com/bivane/fabric/internal/serving/service"
)

func TestUpdateReachesOtherClientsAndIsOneEdit(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	author := f.connectClient()
	neighbour := f.connectClient()
	remote := f.startGateway(gateway.Config{}).connectClient()
	update, reply := encodeInsertion(1, 0, "hello"), encodeInsertion(2, 0, "from HTTP")
	author.sendMessage(yjs.MessageUpdate, update)
	neighbour.expectMessage(yjs.MessageUpdate, update)
	remote.expectMessage(yjs.MessageUpdate, update)
	author.expectMessage(yjs.MessageUpdate, update) // @y/websocket 4 takes this for its ack.
	require.Equal(t, update, f.service.ReadAll(documentID).Edits[0].Data)

	f.postEdits(reply)
	author.expectMessage(yjs.MessageUpdate, reply)
}

func TestServerRequestsOfflineEditsAndStoresOnlyWhatIsNew(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	f.postEdits(encodeInsertion(1, 0, "ab"), encodeDeletion(1, 0, 1), encodeInsertion(1, 4, "e"))
	returning := f.dialClient()
	returning.expectMessage(yjs.MessageSyncStep1, yjs.StateVector{1: 2}.Encode())
	returning.sendMessage(yjs.MessageSyncStep2, f.mergeStored())
	returning.sendMessage(yjs.MessageSyncStep2, compactUpdates([][]byte{encodeInsertion(1, 0, "abcde"), encodeDeletion(1, 0, 1)}))
	f.waitForSeq(4)
	require.Equal(t, encodeInsertion(1, 2, "cd"), f.service.ReadAll(documentID).Edits[3].Data)
}

// refuseAppends answers appends with a retryable error, and returns after sendUpdates caused one.
func (f *fixture) refuseAppends(sendUpdates func()) {
	isRefused := false
	f.service.SetInterceptor(func(_ string, _ *wire.Request, _ func() *wire.Response, done func(*wire.Response)) {
		isRefused = true
		done(wire.NewFailure(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "no owner answered"))
	})
	sendUpdates()
	f.waitUntil("an append is refused", func() (result bool) {
		f.service.Run(func() { result = isRefused })
		return result
	})
}

func TestUncommittedUpdateIsInvisibleAndOutlivesItsClient(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	author, update := f.connectClient(), encodeInsertion(1, 0, "pending")
	f.refuseAppends(func() { author.sendMessage(yjs.MessageUpdate, update) })
	author.closeSocket()

	other := f.dialClient()
	other.expectMessage(yjs.MessageSyncStep1, yjs.StateVector{}.Encode())
	other.sendMessage(yjs.MessageSyncStep1, yjs.StateVector{}.Encode())
	other.expectMessage(yjs.MessageSyncStep2, new(yjs.Update).Encode())
	f.service.SetInterceptor(nil)
	other.expectMessage(yjs.MessageUpdate, update)
}

func TestNoUpdatePrecedesTheFirstSyncStep2(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	f.postEdits(encodeInsertion(1, 0, "a"))
	late := f.dialClient()
	late.expectMessage(yjs.MessageSyncStep1, yjs.StateVector{1: 1}.Encode())

	observer := f.connectClient()
	f.postEdits(encodeInsertion(1, 1, "b"))
	observer.expectMessage(yjs.MessageUpdate, encodeInsertion(1, 1, "b"))

	late.sendMessage(yjs.MessageSyncStep1, yjs.StateVector{}.Encode())
	late.expectMessage(yjs.MessageSyncStep2, encodeInsertion(1, 0, "ab"))
}

func TestBacklogIsMergedAndStoredOnceDespiteLostAcks(t *testing.T) {
	const updateCount = 3000
	f := startFixture(t, gateway.Config{})
	author := f.connectClient()
	f.refuseAppends(func() {
		for clock := range updateCount {
			author.sendMessage(yjs.MessageUpdate, encodeInsertion(1, clock, "x"))
		}
		author.closeSocket()
	})
	requestCount := 0
	f.service.SetInterceptor(func(_ string, _ *wire.Request, execute func() *wire.Response, done func(*wire.Response)) {
		response := execute()
		// A session reports the gap behind a failed append as that append's error.
		requestCount++
		if requestCount%100 == 0 || response.Error != nil {
			response = wire.NewFailure(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "the reply was lost")
		}
		done(response)
	})
	f.waitForRelease()
	require.Equal(t, encodeInsertion(1, 0, strings.Repeat("x", updateCount)), f.mergeStored())
	require.Less(t, f.service.ReadAll(documentID).Seq, uint64(service.ClientWindowSize+5))
}

// gatedService delays the pages of every subscription until the test delivers them.
type gatedService struct {
	service.Service
	deliveries chan func()
}

type gatedListener struct {
	service.Listener
	deliveries chan func()
}

func (s gatedService) Open(options service.OpenOptions, listener service.Listener) service.Session {
	if !options.SkipHistory {
		listener = gatedListener{listener, s.deliveries}
	}
	return s.Service.Open(options, listener)
}

func (l gatedListener) HandlePage(page *wire.Page) bool {
	l.deliveries <- func() { l.Listener.HandlePage(page) }
	return true
}

func TestStep2WaitsForEveryAcknowledgedEdit(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	gated := gatedService{f.service, make(chan func(), 1)}
	lagging := f.startGateway(gateway.Config{Service: gated})
	lagging.connectClient()
	update := encodeInsertion(1, 0, "acknowledged")
	f.postEdits(update)

	late := lagging.dialClient()
	late.sendMessage(yjs.MessageSyncStep1, yjs.StateVector{}.Encode())
	late.expectAwarenessStates()
	f.service.Run(<-gated.deliveries)
	late.expectMessage(yjs.MessageSyncStep1, yjs.StateVector{1: 12}.Encode())
	late.expectMessage(yjs.MessageSyncStep2, update)
}

func TestIdleClientReceivesEmptyAwarenessMessages(t *testing.T) {
	idle := startFixture(t, gateway.Config{YjsLimits: room.Limits{KeepaliveInterval: 10 * time.Millisecond}}).connectClient()
	idle.expectMessage(yjs.MessageAwareness, []byte{0})
	idle.expectMessage(yjs.MessageAwareness, []byte{0})
}

func TestSlowReaderUsesBoundedMemoryAndMissesNothing(t *testing.T) {
	t.Run("whole updates", func(t *testing.T) { testSlowReader(t, 512, 64<<10) })
	t.Run("transfers", func(t *testing.T) { testSlowReader(t, 32, 1<<20) })
}

func testSlowReader(t *testing.T, editCount, editBytes int) {
	f := startFixture(t, gateway.Config{Limits: socket.Limits{WriteTimeout: testTimeout}})
	slow, fast := f.connectClient(), f.connectClient()
	var fastDocument, slowDocument yjs.Document
	for index := range editCount {
		f.postEdits(encodeInsertion(1, index*editBytes, strings.Repeat("x", editBytes)))
		fast.receiveUpdates(&fastDocument, (index+1)*editBytes)
	}
	require.Less(t, f.getMetric("bivane_gateway_queued_bytes"), 6.0*(1<<20))

	slow.receiveUpdates(&slowDocument, editCount*editBytes)
	require.Equal(t, f.mergeStored(), fastDocument.EncodeDifference(nil))
	require.Equal(t, f.mergeStored(), slowDocument.EncodeDifference(nil))
}

func TestReconnectsReuseOneClientIDAndReleaseEverything(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	for clock := range 5 {
		author := f.connectClient()
		author.sendMessage(yjs.MessageUpdate, encodeInsertion(1, clock, "x"))
		author.closeSocket()
		f.waitForRelease()
	}
	require.EqualValues(t, 5, f.service.ReadAll(documentID).Edits[4].ClientSeq)
	f.waitUntil("the sessions are closed", func() bool { return f.service.CountSessions() == 0 })
}

func TestDeletionIsTerminal(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	open := f.connectClient()
	f.sendRequest(http.MethodDelete, "/v1/docs/notes", nil, http.StatusNoContent)
	open.expectClose(4410, "deleted")
	f.dialClient().expectClose(4410, "deleted")
}

func TestIsolatedSiteClosesClientsForAReconnect(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	f.postEdits(encodeInsertion(1, 0, "a"))
	open := f.connectClient()
	f.service.FailSessions(documentID, wire.NewError(wire.ErrorCode_ERROR_CODE_SITE_ISOLATED, "no other site answers"))
	open.expectClose(1013, "site_isolated")
	_, update := f.syncClient()
	require.Equal(t, encodeInsertion(1, 0, "a"), update)
}
