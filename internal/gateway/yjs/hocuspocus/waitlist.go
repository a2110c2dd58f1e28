package hocuspocus

import (
	"bytes"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway/capacity"
	"github.com/bivane/fabric/internal/gateway/socket"
	"github.com/bivane/fabric/internal/gateway/upload"
)

// maxWaitlistBytes is what a client without a valid token may upload.
const maxWaitlistBytes = upload.ChunkBytes

// waitlist has the documents that a provider uses while it is still fetching their token. It sends a sync step 1 after
// that token, and its answer to the node's has every update that has not fit here.
type waitlist struct {
	mutex     sync.Mutex
	documents map[string]*waitingDocument
	sizeBytes int
}

type waitingDocument struct {
	// messages has the updates and the stateless messages.
	messages  []message
	sizeBytes int
	// refusalTimer is nil unless the document has been opened without an acceptable token.
	refusalTimer *time.Timer
}

// updateDocument calls update if addedBytes fit, and reports whether they did.
func (w *waitlist) updateDocument(address string, addedBytes int, update func(*waitingDocument)) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	document := w.documents[address]
	if document == nil {
		document, addedBytes = &waitingDocument{}, addedBytes+len(address)+capacity.OperationBytes
	}
	if w.sizeBytes+addedBytes > maxWaitlistBytes {
		return false
	}
	if w.documents == nil {
		w.documents = map[string]*waitingDocument{}
	}
	w.documents[address], w.sizeBytes, document.sizeBytes = document, w.sizeBytes+addedBytes, document.sizeBytes+addedBytes
	update(document)
	return true
}

// takeMessages removes a document, and cancels its refusal.
func (w *waitlist) takeMessages(address string) []message {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	document := w.documents[address]
	if document == nil {
		return nil
	}
	if document.refusalTimer != nil {
		document.refusalTimer.Stop()
	}
	delete(w.documents, address)
	w.sizeBytes -= document.sizeBytes
	return document.messages
}

func (w *waitlist) listAddresses() []string {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return slices.Collect(maps.Keys(w.documents))
}

// receiveBeforeOpen takes a message whose address has no channel.
func (m *multiplexer) receiveBeforeOpen(address string, received message) {
	switch messageType := received.messageType; {
	case messageType == yjs.MessageToken:
		m.receiveFirstToken(address, received)
	case m.isRefused(address):
		m.discardMessage(received)
	case messageType == yjs.MessageSyncStep1:
		m.receiveFirstStep1(address, received)
	case messageType == yjs.MessageClose:
		m.discardWaiting(address)
	case messageType != yjs.MessageUpdate && messageType != yjs.MessageStateless || !m.keepMessage(address, received):
		m.discardMessage(received)
	}
}

// receiveFirstToken delays the refusal of a token that may be from the provider's offline queue, because a new one would follow it.
func (m *multiplexer) receiveFirstToken(address string, token message) {
	opened, failure := m.openChannel(address, string(token.payload))
	mayBeStale := m.replay.isOpen() && (failure.GetCode() == protocol.CodeTokenExpired || failure.GetCode() == protocol.CodeTokenRevoked)
	if failure == nil {
		m.releaseWaiting(opened)
	} else if !mayBeStale || !m.delayRefusal(address, failure) {
		m.refuseAddress(address, failure)
	}
}

// receiveFirstStep1 opens a document with the token in the URL, because version 2 sends none unless it has its own.
// But forceSync sends the same message while a provider is fetching its token.
func (m *multiplexer) receiveFirstStep1(address string, step1 message) {
	switch opened, failure := m.openChannel(address, ""); {
	case failure == nil:
		m.releaseWaiting(opened)
		opened.receiveMessage(step1)
	case failure.Code == protocol.CodeTokenMissing && m.hasClosedChannel:
		// Version 2 omits its token if the "authenticated" for its predecessor has arrived while it was fetching it.
		m.conn.CloseOutput(socket.CloseTryAgainLater, "reconnect to send the token")
	case failure.Code == protocol.CodeTokenMissing:
		m.delayRefusal(address, failure) // Without room, the provider only waits.
	default:
		m.refuseAddress(address, failure)
	}
}

func (m *multiplexer) keepMessage(address string, received message) (isKept bool) {
	return m.waitlist.updateDocument(address, len(received.payload)+capacity.OperationBytes, func(document *waitingDocument) {
		document.messages = append(document.messages, message{received.messageType, bytes.Clone(received.payload)})
	})
}

// delayRefusal refuses address unless it gets a channel within room.Limits.TokenTimeout.
func (m *multiplexer) delayRefusal(address string, failure *protocol.Error) (isDelayed bool) {
	return m.waitlist.updateDocument(address, 0, func(document *waitingDocument) {
		if document.refusalTimer == nil {
			document.refusalTimer = time.AfterFunc(m.config.Rooms.GetTokenTimeout(), func() {
				if m.findChannel([]byte(address)) == nil {
					m.refuseAddress(address, failure)
				}
			})
		}
	})
}

// releaseWaiting gives the messages no ack, because they precede the reset of the provider's count.
func (m *multiplexer) releaseWaiting(opened *channel) {
	for _, waiting := range m.waitlist.takeMessages(opened.address) {
		opened.receiveInput(input{message: waiting})
	}
}

func (m *multiplexer) discardWaiting(address string) {
	for _, waiting := range m.waitlist.takeMessages(address) {
		m.discardMessage(waiting)
	}
}
