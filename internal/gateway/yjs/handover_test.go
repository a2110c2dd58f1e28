package yjs_test

import (
	"context"
	"fmt"
	"io"
	"math"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/format/yjs/yjstest"
	"github.com/bivane/fabric/internal/gateway"
	"github.com/bivane/fabric/internal/gateway/capacity/capacitytest"
	"github.com/bivane/fabric/internal/gateway/yjs/pending"
	"github.com/bivane/fabric/internal/gateway/yjs/pending/pendingtest"
	"github.com/bivane/fabric/internal/gateway/yjs/room"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/security/auth"
	"github.com/bivane/fabric/internal/security/auth/authtest"
)

// stopGateway returns what the next start finds.
func (f *fixture) stopGateway() *pendingtest.Store {
	ctx, cancel := context.WithTimeout(f.t.Context(), settleDelay)
	defer cancel()
	_ = f.Shutdown(ctx) // On a slow machine it reports the timeout.
	f.WaitForHandovers(f.t.Context())
	f.waitUntil("the entries are durable", func() bool { return f.queue.TakeSnapshot(pending.ScopeUnwritten).CountEntries() == 0 })
	return f.store.Crash(math.MaxInt)
}

// crashGateway returns what a power loss would leave now. The gateway writes nothing afterwards.
func (f *fixture) crashGateway() *pendingtest.Store {
	store := f.store.Crash(0)
	ctx, cancel := context.WithCancel(f.t.Context())
	cancel()
	require.ErrorIs(f.t, f.Shutdown(ctx), context.Canceled)
	f.waitForRooms()
	return store
}

func (f *fixture) waitUntilEmpty() {
	f.waitUntil("the queue is empty", func() bool { return f.queue.CountEntries() == 0 })
	require.Empty(f.t, f.store.ReadContent())
}

// failAppends refuses each append, the first one with firstCode, until the interceptor is removed.
func (f *fixture) failAppends(firstCode wire.ErrorCode, isExecuted bool) {
	code := firstCode
	f.service.SetInterceptor(func(_ string, request *wire.Request, execute func() *wire.Response, done func(*wire.Response)) {
		if len(request.GetAppend().GetEdits()) == 0 {
			done(execute())
			return
		}
		if isExecuted {
			execute()
		}
		done(wire.NewFailure(code, "injected"))
		code = wire.ErrorCode_ERROR_CODE_UNAVAILABLE
	})
}

func (f *fixture) syncSendAndLeave(updates ...[]byte) {
	author := f.connectClient()
	for _, update := range updates {
		author.sendMessage(yjs.MessageUpdate, update)
	}
	author.closeSocket()
}

func TestUnacknowledgedUpdatesAreStoredAfterARestart(t *testing.T) {
	for _, code := range []wire.ErrorCode{wire.ErrorCode_ERROR_CODE_UNAVAILABLE, wire.ErrorCode_ERROR_CODE_DOCUMENT_TOO_LARGE} {
		for name, end := range map[string]func(*fixture) *pendingtest.Store{"stop": (*fixture).stopGateway, "crash": (*fixture).crashGateway} {
			t.Run(fmt.Sprint(code, " ", name), func(t *testing.T) {
				f := startFixture(t, gateway.Config{})
				f.postEdits(storedEdit)
				f.failAppends(code, false)
				f.syncSendAndLeave(offlineEdit, laterChanges["replacement"])
				store := end(f)
				f.service.SetInterceptor(nil)
				f = f.startOnStore(store, gateway.Config{})
				f.requireStored(storedEdit, offlineEdit, laterChanges["replacement"])
				f.waitUntilEmpty()
			})
		}
	}
}

func TestUpdateWhoseAckWasLostIsNotStoredAgainAfterARestart(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	f.failAppends(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, true)
	f.syncSendAndLeave(storedEdit)
	store := f.stopGateway()
	f.service.SetInterceptor(nil)
	f.startOnStore(store, gateway.Config{}).waitUntilEmpty()
	require.EqualValues(t, 1, f.service.ReadAll(documentID).Seq)
}

func TestUpdateWhoseAckIsLateIsStoredOnce(t *testing.T) {
	f, appends := startFixture(t, gateway.Config{}), make(chan func(), 2)
	f.service.SetInterceptor(func(_ string, request *wire.Request, execute func() *wire.Response, done func(*wire.Response)) {
		if len(request.GetAppend().GetEdits()) == 0 {
			done(execute())
		} else {
			appends <- func() { done(execute()) }
		}
	})
	f.syncSendAndLeave(storedEdit)
	require.Equal(t, 1, f.queue.CountEntries())
	time.Sleep(settleDelay)
	require.Len(t, appends, 1)
	f.service.Run(<-appends)
	f.waitUntilEmpty()
	require.EqualValues(t, 1, f.service.ReadAll(documentID).Seq)
}

func TestUpdatesAreStoredAfterTheirConnectionHasGivenUp(t *testing.T) {
	f := startFixture(t, gateway.Config{YjsLimits: room.Limits{RetryTimeout: settleDelay}})
	f.postEdits(storedEdit)
	f.failAppends(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, false)
	author := f.connectClient()
	author.sendMessage(yjs.MessageUpdate, offlineEdit)
	author.sendMessage(yjs.MessageUpdate, laterChanges["replacement"])
	author.expectClose(websocket.StatusTryAgainLater, "unavailable")
	f.waitForRooms()
	f.service.SetInterceptor(nil)
	f.requireStored(storedEdit, offlineEdit, laterChanges["replacement"])
}

func TestUpdateThatCrossesTheCloseFrameOfItsNodeIsStored(t *testing.T) {
	for name, closeConnection := range map[string]func(*fixture){
		"isolation": func(f *fixture) {
			f.service.FailSessions(documentID, wire.NewError(wire.ErrorCode_ERROR_CODE_SITE_ISOLATED, "injected"))
		},
		"stop": func(f *fixture) { go func() { _ = f.Shutdown(f.t.Context()) }() }, // It may report the end of the test.
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, gateway.Config{})
			f.postEdits(storedEdit)
			// A WebSocket library would answer the close frame as it reads it.
			stream, buffered, _, err := ws.Dial(t.Context(), strings.Replace(f.URL, "http", "ws", 1)+"/yjs/notes")
			require.NoError(t, err)
			defer stream.Close()
			send := func(messageType yjs.MessageType, payload []byte) {
				require.NoError(t, wsutil.WriteClientBinary(stream, append(yjs.EncodeMessageHeader(messageType, len(payload)), payload...)))
			}
			input := io.Reader(stream)
			if buffered != nil {
				input = buffered
			}
			readUntil := func(opCode ws.OpCode) {
				for header := (ws.Header{}); header.OpCode != opCode; {
					header, err = ws.ReadHeader(input)
					require.NoError(t, err)
					_, err = io.CopyN(io.Discard, input, header.Length)
					require.NoError(t, err)
				}
			}
			send(yjs.MessageSyncStep1, yjs.StateVector{1: 3}.Encode())
			readUntil(ws.OpBinary)
			closeConnection(f)
			readUntil(ws.OpClose)
			send(yjs.MessageUpdate, offlineEdit)
			f.waitForSeq(2)
		})
	}
}

func TestQueuedUpdateIsStoredInAnotherHistoryOnlyWithItsDependencies(t *testing.T) {
	for name, change := range laterChanges {
		for _, keptSeq := range []uint64{1, 2} {
			t.Run(fmt.Sprintf("%s,keptSeq=%d", name, keptSeq), func(t *testing.T) {
				f := startFixture(t, gateway.Config{})
				f.postEdits(storedEdit)
				author := f.connectClient()
				author.sendMessage(yjs.MessageSyncStep2, offlineEdit)
				author.expectMessage(yjs.MessageUpdate, offlineEdit)
				f.failAppends(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, false)
				author.sendMessage(yjs.MessageUpdate, change)
				author.closeSocket()
				store := f.stopGateway()
				f.service.SetInterceptor(nil)
				f.service.ReplaceHistory(documentID, keptSeq)
				f = f.startOnStore(store, gateway.Config{})
				if keptSeq == 1 {
					f.requireStored(storedEdit)
					f.appendWithoutGateway(offlineEdit)
					f.queue.RetryNow()
				}
				f.requireStored(storedEdit, offlineEdit, change)
			})
		}
	}
}

func TestHeldChangeWaitsForTheOfflineEditsAcrossRestarts(t *testing.T) {
	for name, change := range laterChanges {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, gateway.Config{})
			f.postEdits(storedEdit)
			f.sendAndLeave(yjs.StateVector{1: 4}, change)
			f = f.startOnStore(f.crashGateway(), gateway.Config{})
			f.waitForRelease()
			isolation := wire.NewError(wire.ErrorCode_ERROR_CODE_SITE_ISOLATED, "injected")
			f = f.startOnStore(f.stopGateway(), gateway.Config{CheckHealth: func() *wire.Error { return isolation }})
			time.Sleep(settleDelay)
			f = f.startOnStore(f.stopGateway(), gateway.Config{})
			f.waitForRelease()
			require.EqualValues(t, 1, f.service.ReadAll(documentID).Seq)
			f.appendWithoutGateway(offlineEdit)
			f.requireStored(storedEdit, offlineEdit, change)
		})
	}
}

func TestStopSavesTheUpdatesBehindAFullWindow(t *testing.T) {
	const pasteBytes, keystrokeCount = 40 << 20, 10
	f, hasAppend := startFixture(t, gateway.Config{}), &atomic.Bool{}
	f.service.SetInterceptor(func(_ string, request *wire.Request, execute func() *wire.Response, done func(*wire.Response)) {
		if len(request.GetAppend().GetEdits()) == 0 {
			done(execute())
		} else {
			hasAppend.Store(true)
		}
	})
	author, updates := f.connectClient(), [][]byte{encodeInsertion(1, 0, strings.Repeat("x", pasteBytes))}
	for index := range keystrokeCount {
		updates = append(updates, encodeInsertion(1, pasteBytes+index, "y"))
	}
	for _, update := range updates {
		author.sendMessage(yjs.MessageUpdate, update)
	}
	f.waitUntil("the paste is being appended", hasAppend.Load)
	store := f.stopGateway()
	f.service.SetInterceptor(nil)
	f.startOnStore(store, gateway.Config{}).waitUntilEmpty()
	require.Equal(t, compactUpdates(updates), f.mergeStored())
}

func TestStopDuringTheReleaseOfManyEntriesKeepsTheRest(t *testing.T) {
	const entryCount, storedCount, textBytes = 64, 3, 32 << 10
	f, appendCount := startFixture(t, gateway.Config{}), &atomic.Int64{}
	f.postEdits(storedEdit)
	f.service.SetInterceptor(func(_ string, request *wire.Request, execute func() *wire.Response, done func(*wire.Response)) {
		if len(request.GetAppend().GetEdits()) > 0 && appendCount.Add(1) > storedCount {
			done(wire.NewFailure(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "injected"))
		} else {
			done(execute())
		}
	})
	expected := [][]byte{storedEdit}
	for index := range entryCount {
		update := encodeInsertion(1, 3+index*textBytes, strings.Repeat("x", textBytes))
		expected = append(expected, update)
		require.NoError(t, f.queue.Import(t.Context(), &pending.Entry{DocumentID: documentID, Backlog: pending.Backlog{Held: [][]byte{update}}}))
	}
	f.waitUntil("an append fails", func() bool { return appendCount.Load() > storedCount })
	store := f.stopGateway()
	f.service.SetInterceptor(nil)
	f.startOnStore(store, gateway.Config{}).waitUntilEmpty()
	require.Equal(t, compactUpdates(expected), f.mergeStored())
}

// fillDocument refuses each edit of at least limitBytes, and as an owner does the later ones of its client ID.
func (f *fixture) fillDocument(limitBytes int) {
	f.service.SetInterceptor(func(_ string, request *wire.Request, execute func() *wire.Response, done func(*wire.Response)) {
		if request.GetAppend().SizeVT() >= limitBytes || request.GetAppend().GetFirstClientSeq() > 1 {
			done(wire.NewFailure(wire.ErrorCode_ERROR_CODE_DOCUMENT_TOO_LARGE, "the document is full"))
		} else {
			done(execute())
		}
	})
}

func TestQueuedPasteIsStoredInAFullDocumentWithItsUndo(t *testing.T) {
	const pasteCount, pasteBytes = 6, 32 << 10
	var updates [][]byte
	for index := range pasteCount {
		updates = append(updates, encodeInsertion(2+index, 0, strings.Repeat("x", pasteBytes)))
	}
	for index := range pasteCount {
		updates = append(updates, encodeDeletion(2+index, 0, pasteBytes))
	}
	updates = append(updates, offlineEdit)
	for name, acceptedCount := range map[string]int{"accepted undo": len(updates), "held undo": 1} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, gateway.Config{})
			f.postEdits(storedEdit)
			f.fillDocument(pasteBytes)
			require.NoError(t, f.queue.Import(t.Context(), &pending.Entry{
				DocumentID: documentID, Accepted: updates[:acceptedCount], Backlog: pending.Backlog{IsOrdered: true, Held: updates[acceptedCount:]},
			}))
			f.requireStored(append([][]byte{storedEdit}, updates...)...)
		})
	}
}

func TestFullDocumentLeavesAChangeQueuedOnlyIfItsClientHasLeft(t *testing.T) {
	f := startFixture(t, gateway.Config{YjsLimits: room.Limits{RefusalDelay: 2 * time.Second}})
	f.postEdits(storedEdit)
	f.fillDocument(len(pasteEdit) / 2)
	refused := f.connectClient()
	refused.sendMessage(yjs.MessageUpdate, pasteEdit)
	refused.expectWarning("document_too_large")
	refused.expectClose(websocket.StatusTryAgainLater, "document_too_large")
	f.waitForRelease()
	require.Zero(t, f.queue.CountEntries())

	f.sendAndLeave(yjs.StateVector{1: 4}, keystrokeEdit, pasteEdit)
	f.appendWithoutGateway(offlineEdit)
	f.waitForRelease()
	require.Equal(t, 1, f.queue.CountEntries())
	f.service.SetInterceptor(nil)
	f.postEdits(laterChanges["deletion"])
	f.requireStored(storedEdit, offlineEdit, laterChanges["deletion"], keystrokeEdit, pasteEdit)
}

func TestQueuedChangeOfADeletedDocumentIsErased(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	f.postEdits(storedEdit)
	f.sendAndLeave(yjs.StateVector{1: 4}, keystrokeEdit)
	require.NoError(t, f.queue.Import(t.Context(), &pending.Entry{DocumentID: "other", Backlog: pending.Backlog{Held: [][]byte{offlineEdit}}}))
	f = f.startOnStore(f.stopGateway(), gateway.Config{})
	require.Contains(t, string(f.store.ReadContent()), "keystroke")
	f.sendRequest(http.MethodDelete, "/v1/docs/notes", nil, http.StatusNoContent)
	f.waitUntil("the entry is erased", func() bool { return f.queue.CountEntries() == 1 })
	require.NotContains(t, string(f.store.ReadContent()), "keystroke")
}

func TestChangesWithoutDiskSpaceAreNotEvicted(t *testing.T) {
	f, loop := startFixture(t, gateway.Config{}), capacitytest.NewLoop()
	f.postEdits(storedEdit)
	loop.SetMemory(smallBudgetBytes, 0)
	f = f.startGateway(gateway.Config{Gate: loop.Gate})
	text := strings.Repeat("x", 32<<10)
	changes := [][]byte{encodeInsertion(2, 0, text), encodeInsertion(3, 0, text)}
	f.store.FailAfter(0)
	for _, change := range changes {
		author := f.dialClient()
		author.sendMessage(yjs.MessageSyncStep1, yjs.StateVector{1: 4}.Encode())
		author.sendMessage(yjs.MessageUpdate, change)
		author.expectUnconfirmedClose(websocket.StatusTryAgainLater)
	}
	f.waitForRooms()
	require.Greater(t, loop.GetReservedBytes(admission.Read), 2*len(text))
	f.store.FailAfter(math.MaxInt)
	f.waitUntil("the entries have left the memory", func() bool { return loop.GetReservedBytes(admission.Read) == 0 })
	f = f.startOnStore(f.crashGateway(), gateway.Config{})
	f.appendWithoutGateway(offlineEdit)
	f.requireStored(storedEdit, offlineEdit, changes[0], changes[1])
}

func TestNodeWithoutSpaceForItsQueueServesOnlyViewers(t *testing.T) {
	issuer := authtest.NewIssuer(t)
	f := startFixture(t, gateway.Config{Verifier: issuer.Verifier})
	f.token = issuer.IssueToken(documentID, time.Hour, auth.Read, auth.Write)
	f.postEdits(storedEdit)
	f.store.SetSpace(1 << 20)
	f.expectHandshakeRefusal("no disk space")
	f.token = issuer.IssueToken(documentID, time.Hour, auth.Read)
	_, update := f.syncClient()
	require.Equal(t, storedEdit, update)
}

func TestPendingStructsOfASyncStep2PrecedeItsDeletions(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	f.postEdits(storedEdit)
	// Client 2 has inserted after an element of client 5, which the author lacks.
	foreign, own := yjstest.Encode(1, 1, 2, 0, byte(0x84), 5, 0, "x", 0), yjs.MergeValidUpdates([][]byte{offlineEdit, laterChanges["deletion"]})
	author := f.connectClient()
	author.sendMessage(yjs.MessageSyncStep2, yjs.MergeValidUpdates([][]byte{foreign, own}))
	f.waitForSeq(3)
	edits := f.service.ReadAll(documentID).Edits
	require.Equal(t, [][]byte{foreign, own}, [][]byte{edits[1].Data, edits[2].Data})
}

func TestOpenConnectionCountsAsUnstoredWhileItsAppendFails(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	f.postEdits(storedEdit)
	f.failAppends(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, false)
	f.connectClient().sendMessage(yjs.MessageUpdate, offlineEdit)
	f.waitUntil("the connection is counted", func() bool { return f.CountUnstoredConnections() == 1 })
	require.Zero(t, f.queue.CountEntries())
	f.service.SetInterceptor(nil)
	f.waitUntil("the connection is no longer counted", func() bool { return f.CountUnstoredConnections() == 0 })
}
