package hocuspocus

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/singleflight"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway/capacity"
	"github.com/bivane/fabric/internal/gateway/httpapi"
	"github.com/bivane/fabric/internal/gateway/socket"
	"github.com/bivane/fabric/internal/gateway/upload"
	yprotocol "github.com/bivane/fabric/internal/gateway/yjs/protocol"
	"github.com/bivane/fabric/internal/gateway/yjs/room"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/security/auth"
)

const (
	maxChannels = 10_000
	// maxAddressBytes holds a document ID and a session ID.
	maxAddressBytes = 2 * protocol.MaxIDBytes
	// maxRefusedAddresses bounds the memory of a client without a valid token.
	maxRefusedAddresses = 64
)

var errNotOpen = protocol.NewError(protocol.CodeUnavailable, "its document was not open")

// multiplexer is one WebSocket. It implements socket.Receiver.
type multiplexer struct {
	config           *Config
	conn             *socket.Conn
	parameters       yprotocol.Parameters
	parameterFailure *protocol.Error
	rawQuery         string
	// isProxied is set if the WebSocket is the upstream of another node's relay.
	isProxied bool
	// relays has the *relay of each label.
	relays     sync.Map
	relayDials singleflight.Group
	// channelCount is len(channels), and writerCount counts the writers among them.
	channelCount, writerCount atomic.Int64
	// backlogBytes is the memory of the messages that wait for their channels to join a room.
	backlogBytes atomic.Int64
	replay       replayWindow
	receipts     ackReceipts
	waitlist     waitlist
	// receiptMutex is held during socket.Conn.WaitUntilReceived.
	receiptMutex sync.Mutex
	// handovers counts the channels whose updates may be neither stored nor queued.
	handovers sync.WaitGroup
	// loss is set once the client has sent an update that may be neither stored nor queued.
	loss atomic.Pointer[protocol.Error]
	// The reader owns these fields. hasClosedChannel is set once the client has closed a document.
	hasTenant, hasClosedChannel bool

	mutex sync.Mutex
	// channels is indexed by address.
	channels map[string]*channel
	// refusedAddresses ignore all messages until the next token.
	refusedAddresses []string
}

// ReceiveMessage implements socket.Receiver.
func (m *multiplexer) ReceiveMessage() error {
	data, err := m.conn.ReadMessage(m.getMessageLimit())
	if errors.Is(err, socket.ErrMessageTooLarge) {
		m.refuseWriters()
		m.recordLoss(httpapi.ErrYjsUpdateTooLarge)
		return m.conn.DiscardMessage()
	} else if err != nil {
		return err
	}
	if m.isProxied {
		return m.receiveRelayed(data)
	}
	parsed, err := yjs.ParseHocuspocusMessage(data)
	if err != nil {
		return protocol.NewError(protocol.CodeProtocolViolation, "%v", err)
	}
	if target, received := m.findChannel(parsed.Address), (message{parsed.Type, parsed.Payload}); target != nil {
		target.receiveMessage(received)
	} else {
		m.receiveBeforeOpen(string(parsed.Address), received)
	}
	return nil
}

// discardMessage takes every message that no room receives.
func (m *multiplexer) discardMessage(discarded message) {
	if discarded.hasUpdate() {
		m.recordLoss(errNotOpen)
	}
}

// recordLoss takes the result of a handover. The failure is retryable, because a terminal close code would also stop the other documents.
func (m *multiplexer) recordLoss(loss *protocol.Error) {
	if loss != nil && m.loss.Load() == nil {
		m.loss.Store(protocol.NewError(protocol.CodeUnavailable, "an update may not be stored: %v", loss))
	}
}

func (m *multiplexer) findChannel(address []byte) *channel {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.channels[string(address)]
}

func (m *multiplexer) getMessageLimit() int {
	switch {
	case m.writerCount.Load() > 0:
		return httpapi.MaxYjsUpdateBytes
	case m.channelCount.Load() > 0 || m.config.Rooms.IsValidToken(m.parameters.Token):
		return room.MaxViewerMessageBytes
	default:
		return upload.ChunkBytes - 1 // A client without a valid token cannot use the memory budget.
	}
}

// refuseWriters follows a message whose document is unknown. A reconnect would only repeat the message.
func (m *multiplexer) refuseWriters() {
	for _, open := range m.listChannels() {
		if open.isWriter {
			open.Refuse(httpapi.ErrYjsUpdateTooLarge)
		}
	}
}

// openChannel returns one of its results.
func (m *multiplexer) openChannel(address, token string) (*channel, *protocol.Error) {
	options := room.ClientOptions{Parameters: m.parameters}
	options.DocumentID, _, _ = strings.Cut(address, "\x00")
	options.Token = cmp.Or(token, options.Token)
	failure := cmp.Or(m.parameterFailure, protocol.ValidateDocumentID(options.DocumentID))
	if failure == nil && len(address) > maxAddressBytes {
		failure = protocol.NewError(protocol.CodeInvalidDocumentID, "the name and session ID have %d bytes; the limit is %d", len(address), maxAddressBytes)
	}
	var grant *auth.Grant
	if failure == nil {
		grant, failure = m.config.Rooms.AdmitClient(m.conn.InputContext(), options)
	}
	if failure == nil {
		failure = m.admitChannel(grant)
	}
	if failure != nil {
		return nil, failure
	}
	opened := newChannel(m, address, grant.Allows(options.DocumentID, auth.Write))
	m.handovers.Add(1)
	m.mutex.Lock()
	m.channels[address] = opened
	m.mutex.Unlock()
	m.countChannel(opened, 1)
	go opened.joinRoom(grant, options)
	return opened, nil
}

// refuseAddress follows a failure of openChannel.
func (m *multiplexer) refuseAddress(address string, failure *protocol.Error) {
	m.conn.WaitForDrain()
	m.recordRefusal(address)
	m.discardWaiting(address)
	m.sendRefusal(address, failure)
}

// sendRefusal makes the provider emit authenticationFailed, or reconnect if failure is retryable.
func (m *multiplexer) sendRefusal(address string, failure *protocol.Error) {
	m.config.CountError(failure)
	if failure.Retryable {
		m.conn.CloseOutput(socket.CloseTryAgainLater, failure.Error())
		return
	}
	m.replay.begin()
	m.conn.Send(yjs.EncodeHocuspocusAddress(address), yjs.EncodeHocuspocusHeader(yjs.MessageDenied, len(failure.Error())), []byte(failure.Error()))
}

// admitChannel treats a document as the node treats a new connection.
func (m *multiplexer) admitChannel(grant *auth.Grant) *protocol.Error {
	if m.channelCount.Load() >= maxChannels {
		return protocol.NewError(protocol.CodeTooManySessions, "the connection has reached its limit of %d documents", maxChannels)
	}
	if m.hasTenant {
		return m.config.Gate.WaitForAdmission(m.conn.InputContext(), capacity.Arrival{}, admission.Read, 0)
	}
	failure := m.config.Hub.CheckConnectionShare(grant.Tenant())
	if m.hasTenant = failure == nil; m.hasTenant {
		m.conn.SetTenant(grant.Tenant())
	}
	return failure
}

func (m *multiplexer) countChannel(changed *channel, delta int64) {
	m.conn.SetSessionCount(int(m.channelCount.Add(delta)))
	if changed.isWriter {
		m.writerCount.Add(delta)
	}
}

func (m *multiplexer) removeChannel(removed *channel) {
	m.mutex.Lock()
	delete(m.channels, removed.address)
	m.mutex.Unlock()
	m.countChannel(removed, -1)
}

func (m *multiplexer) recordRefusal(address string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(address) <= maxAddressBytes && !slices.Contains(m.refusedAddresses, address) {
		m.refusedAddresses = append(m.refusedAddresses[max(0, len(m.refusedAddresses)+1-maxRefusedAddresses):], address)
	}
}

func (m *multiplexer) isRefused(address string) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return len(address) > maxAddressBytes || slices.Contains(m.refusedAddresses, address)
}

func (m *multiplexer) listChannels() []*channel {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Collect(maps.Values(m.channels))
}

func (m *multiplexer) handleDrain() {
	for _, open := range m.listChannels() {
		if client := open.client.Load(); client != nil {
			client.HandleDrain()
		}
	}
}

// HandleEnd implements socket.Receiver. It answers a client's close frame only after every handover.
func (m *multiplexer) HandleEnd(err error) {
	m.replay.finish()
	for _, address := range m.waitlist.listAddresses() {
		m.discardWaiting(address)
	}
	for _, open := range m.listChannels() {
		open.inputMutex.Lock()
		open.leaveRoom()
		open.inputMutex.Unlock()
	}
	m.handovers.Wait()
	m.finishRelays()
	yprotocol.CloseAfterHandover(m.conn, err, m.loss.Load(), m.config.CountError)
}
