package yjs_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway"
)

var secretPaste, secretDeletion = encodeInsertion(1, 0, "secret, final"), encodeDeletion(1, 0, len("secret"))

func (c *client) readUntilText(text string) (received []byte) {
	for !bytes.Contains(received, []byte(text)) {
		_, payload := c.readMessage()
		received = append(received, payload...)
	}
	return received
}

func TestOfflineUpdateGivesALaterClientNoDeletedText(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	reader, author := f.connectClient(), f.connectClient()
	// A Y.UndoManager keeps the deleted content in the author's state.
	author.sendMessage(yjs.MessageSyncStep2, mergeUpdates(secretPaste, secretDeletion))
	require.NotContains(t, string(reader.readUntilText("final")), "secret")
}

func TestOfflineUpdateKeepsItsDeletedTextIfAnyWriterHasAskedForThat(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	f.query = "&gc=false"
	reader := f.connectClient()
	f.query = ""
	f.connectClient().sendMessage(yjs.MessageSyncStep2, mergeUpdates(secretPaste, secretDeletion))
	require.Contains(t, string(reader.readUntilText("final")), "secret")
}

func TestQueuedUpdatesGiveALaterClientNoDeletedText(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	crashed := f.startGateway(gateway.Config{})
	f.failAppends(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, false)
	crashed.syncSendAndLeave(secretPaste, secretDeletion)
	store := crashed.crashGateway()
	f.service.SetInterceptor(nil)
	reader := f.connectClient()
	f.startOnStore(store, gateway.Config{})
	require.NotContains(t, string(reader.readUntilText("final")), "secret")
}
