package yjs_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway"
	"github.com/bivane/fabric/internal/gateway/yjs/room"
	"github.com/bivane/fabric/internal/harness/knownbug"
	"github.com/bivane/fabric/internal/security/auth"
	"github.com/bivane/fabric/internal/security/auth/authtest"
)

const largeTextBytes = 1 << 20

var largeInsertion = encodeInsertion(1, 0, strings.Repeat("x", largeTextBytes))

// startDownload connects Yjs client 9 with vector, and returns its first update. It reads no further, so
// the node gets no receipt.
func (f *fixture) startDownload(vector yjs.StateVector) (reader *client, messageType yjs.MessageType, update []byte) {
	reader = f.dialClient()
	reader.sendMessage(yjs.MessageAwareness, encodeState(9, 0, "{}"))
	reader.sendMessage(yjs.MessageSyncStep1, vector.Encode())
	messageType, update = reader.readUpdate()
	return reader, messageType, update
}

func (c *client) readUpdate() (yjs.MessageType, []byte) {
	for {
		if messageType, payload := c.readMessage(); messageType == yjs.MessageUpdate || messageType == yjs.MessageSyncStep2 {
			return messageType, payload
		}
	}
}

// startAfterFailedDownload returns a fixture with largeInsertion, whose download by Yjs client 9 has failed.
func startAfterFailedDownload(t *testing.T) *fixture {
	f := startFixture(t, gateway.Config{YjsLimits: room.Limits{DownloadTimeout: time.Nanosecond}})
	f.postEdits(largeInsertion)
	reader, messageType, update := f.startDownload(nil)
	require.Equal(t, yjs.MessageSyncStep2, messageType)
	require.Len(t, update, len(largeInsertion))
	require.NoError(t, reader.socket.CloseNow())
	return f
}

func TestLargeChangeIsOneMessage(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	observer := f.connectClient()
	f.postEdits(largeInsertion)
	_, update := observer.readUpdate()
	require.Len(t, update, len(largeInsertion))

	// A client that returns within DownloadTimeout may still be loading its cache.
	for range 2 {
		reader, _, update := f.startDownload(nil)
		require.Len(t, update, len(largeInsertion))
		require.NoError(t, reader.socket.CloseNow())
	}
}

func TestFailedDownloadIsRepeatedInPartsThatAResyncDoesNotRestart(t *testing.T) {
	const knownBytes = 1000
	f := startAfterFailedDownload(t)
	observer := f.connectClient()
	var received yjs.Document
	received.Apply(yjs.ParseValidUpdate(encodeInsertion(1, 0, strings.Repeat("x", knownBytes))))
	reader, messageType, payload := f.startDownload(received.StateVector())
	require.Less(t, len(payload), 100_000)
	reader.sendMessage(yjs.MessageSyncStep1, received.StateVector().Encode())
	f.postEdits(encodeInsertion(2, 0, "meanwhile"))
	_, update := observer.readUpdate()
	require.Equal(t, encodeInsertion(2, 0, "meanwhile"), update)
	receivedBytes := len(payload)
	for ; messageType == yjs.MessageUpdate; receivedBytes += len(payload) {
		received.Apply(yjs.ParseValidUpdate(payload))
		require.EqualValues(t, knownBytes, received.StateVector()[1])
		messageType, payload = reader.readUpdate()
	}
	received.Apply(yjs.ParseValidUpdate(payload))
	require.EqualValues(t, largeTextBytes, received.StateVector()[1])
	require.Less(t, receivedBytes, largeTextBytes+10_000)

	messageType, payload = reader.readUpdate()
	require.Equal(t, yjs.MessageSyncStep2, messageType)
	require.Equal(t, encodeInsertion(2, 0, "meanwhile"), payload)
	reader.closeSocket()
	observer.closeSocket()
	f.waitForRelease()
}

func TestDownloadOutlastsItsTokenAndTheClientGetsNothingElse(t *testing.T) {
	issuer := authtest.NewIssuer(t)
	f := startFixture(t, gateway.Config{Verifier: issuer.Verifier, YjsLimits: room.Limits{DownloadTimeout: time.Nanosecond}})
	lastingToken := issuer.IssueToken(documentID, time.Hour, auth.Write)
	f.token = lastingToken
	f.postEdits(largeInsertion)
	failed, _, _ := f.startDownload(nil)
	require.NoError(t, failed.socket.CloseNow())

	f.token = issuer.IssueToken(documentID, 4*time.Second, auth.Write)
	reader, messageType, payload := f.startDownload(nil)
	f.dialClient().waitForClose()
	f.token = lastingToken
	f.postEdits(encodeInsertion(2, 0, "after the expiry"))
	var received yjs.Document
	for ; messageType == yjs.MessageUpdate; messageType, payload = reader.readUpdate() {
		received.Apply(yjs.ParseValidUpdate(payload))
	}
	received.Apply(yjs.ParseValidUpdate(payload))
	require.Equal(t, yjs.StateVector{1: largeTextBytes}, received.StateVector())
	reader.expectClose(1013, "token_expired")
}

func (c *client) waitForClose() {
	for {
		if _, _, err := c.socket.Read(c.ctx); err != nil {
			return
		}
	}
}

func TestInterruptedDownloadInPartsContinues(t *testing.T) {
	f := startAfterFailedDownload(t)
	reader, _, firstPart := f.startDownload(nil)
	reader.readUpdate()
	require.NoError(t, reader.socket.CloseNow())
	var received yjs.Document
	received.Apply(yjs.ParseValidUpdate(firstPart))
	var symptom error
	if _, _, next := f.startDownload(nil); received.Subtract(yjs.ParseValidUpdate(next)).IsEmpty() {
		symptom = fmt.Errorf("the download started again with the %d bytes that the client had confirmed", len(next))
	}
	knownbug.ExpectFailure(t, symptom)
}

func TestFailedDownloadIsRepeatedInPartsWithoutAnAwarenessState(t *testing.T) {
	f := startFixture(t, gateway.Config{YjsLimits: room.Limits{DownloadTimeout: time.Nanosecond}})
	f.postEdits(largeInsertion)
	for _, expectedType := range []yjs.MessageType{yjs.MessageSyncStep2, yjs.MessageUpdate} {
		reader := f.dialClient()
		reader.sendMessage(yjs.MessageSyncStep1, yjs.StateVector{}.Encode())
		messageType, _ := reader.readUpdate()
		require.Equal(t, expectedType, messageType)
		require.NoError(t, reader.socket.CloseNow())
	}
}

// additions each turn largeInsertion into a document that has no safe division for every receiver.
var additions = map[string][]byte{"deletion": encodeDeletion(1, 0, 1), "second author": encodeInsertion(2, 0, "other")}

func TestRepeatedDownloadIsWholeWhenAnotherProviderAddsContent(t *testing.T) {
	for name, addition := range additions {
		t.Run(name, func(t *testing.T) {
			f := startAfterFailedDownload(t)
			f.postEdits(addition)
			_, _, first := f.startDownload(nil)
			var received yjs.Document
			received.Apply(yjs.ParseValidUpdate(encodeInsertion(1, 0, strings.Repeat("x", largeTextBytes-1))))
			received.Apply(yjs.ParseValidUpdate(first))
			require.EqualValues(t, largeTextBytes, received.StateVector()[1])
			require.True(t, received.Subtract(yjs.ParseValidUpdate(addition)).IsEmpty(), "a part took effect without the rest")
		})
	}
}

func TestSingleProviderRepeatsEveryDownloadInParts(t *testing.T) {
	for name, addition := range additions {
		t.Run(name, func(t *testing.T) {
			f := startAfterFailedDownload(t)
			f.postEdits(addition)
			f.query = "&single_provider=true"
			_, messageType, first := f.startDownload(nil)
			require.Equal(t, yjs.MessageUpdate, messageType)
			require.Less(t, len(first), 100_000)
		})
	}
}

func TestSlowClientWithDefaultParametersGetsMessagesThatFitItsTimeout(t *testing.T) {
	f := startAfterFailedDownload(t)
	f.postEdits(additions["deletion"])
	var symptom error
	if _, _, first := f.startDownload(nil); len(first) >= largeTextBytes {
		symptom = fmt.Errorf("the message of %d bytes that the client had failed to receive was sent again", len(first))
	}
	knownbug.ExpectFailure(t, symptom)
}

func TestFailedDownloadIsRecognizedByAnAwarenessMessageThatPrecedesThePong(t *testing.T) {
	reader := startAfterFailedDownload(t).dialClient()
	reader.sendMessage(yjs.MessageSyncStep1, yjs.StateVector{}.Encode())
	time.Sleep(100 * time.Millisecond) // The client answers a ping only when it reads.
	reader.sendMessage(yjs.MessageAwareness, encodeState(9, 0, "{}"))
	messageType, part := reader.readUpdate()
	require.Equal(t, yjs.MessageUpdate, messageType)
	require.Less(t, len(part), 100_000)
}
