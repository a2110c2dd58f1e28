package native

import (
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/gateway/socket"
	"github.com/bivane/fabric/internal/gateway/upload"
	"github.com/bivane/fabric/internal/host/admission"
)

// connection is one client connection.
type connection struct {
	*Handler
	socket *socket.Conn
	// handshake is done when ServeHTTP has returned.
	handshake sync.WaitGroup
	// lastID is the ID of the last Open or Request. The reader owns it.
	lastID uint32
	// message is the one that the reader is handling. As a local variable it would escape to the heap.
	message protocol.ClientMessage
	// upload is nil unless the reader's next message must be a Yjs update.
	upload  *announcedUpload
	busy    busyState
	spill   spillState
	credits requestCredits
	// hasTenant is set by the first valid token. The reader owns it.
	hasTenant bool
	// primary is the node for which the connection is or was a standby, or nil. The reader owns it.
	primary *primaryNode
	// isStandby is set from a Standby that names a node until an empty one. The reader owns it.
	isStandby bool

	// mutex guards sessions and orders calls to the Service. Those may block, so the event loop
	// never takes it.
	mutex    sync.Mutex
	sessions map[uint32]*session

	// fragmentMutex is held while the fragments of one frame are sent.
	fragmentMutex sync.Mutex

	pausedMutex sync.Mutex
	// paused holds the sessions that wait for the socket to drain, in the order in which they paused.
	paused   []*session
	resuming bool
}

// HandleEnd implements socket.Receiver.
func (c *connection) HandleEnd(err error) {
	c.goAway(classifyReadError(err))
	c.endStandby()

	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, session := range c.sessions {
		session.endSession(nil)
	}
}

func classifyReadError(err error) *protocol.Error {
	if failure, found := errors.AsType[*protocol.Error](err); found {
		return failure
	}
	switch _, isNetworkError := errors.AsType[net.Error](err); {
	case isNetworkError, errors.Is(err, io.EOF):
		return nil
	default:
		return newViolation("the WebSocket message is malformed: %v", err)
	}
}

// goAway closes the connection, after it has sent failure unless that is nil.
func (c *connection) goAway(failure *protocol.Error) {
	closeCode := socket.CloseGoingAway
	if failure != nil && c.socket.Context().Err() == nil {
		c.sendAnswer(&protocol.ServerMessage{Body: &protocol.ServerMessage_GoAway{GoAway: failure}}, failure)
		if failure.Code == protocol.CodeMessageTooLarge {
			closeCode = socket.CloseMessageTooLarge
		} else if !failure.Retryable {
			closeCode = socket.CloseProtocolError
		}
	}
	c.socket.Close(closeCode, failure.GetCode())
}

func (c *connection) closeIfUnhealthy() (closed bool) {
	failure := c.config.CheckHealth()
	if failure != nil {
		c.goAway(failure)
	}
	return failure != nil
}

// ReceiveMessage implements socket.Receiver.
func (c *connection) ReceiveMessage() error {
	frame, err := c.socket.NextMessage()
	for err == nil {
		size, headerErr := readMessageSize(frame)
		switch {
		case errors.Is(headerErr, io.EOF):
			c.handleLoad()
			return nil
		case headerErr != nil:
			err = headerErr
		case c.upload != nil:
			err = c.readUpload(size)
		case size > protocol.MaxMessageBytes:
			err = protocol.NewError(protocol.CodeMessageTooLarge,
				"the message has %d bytes; the limit is %d, for an edit of 4 MiB", size, protocol.MaxMessageBytes)
		case size > upload.ChunkBytes && !c.hasSessions():
			err = c.discardLargeMessage(size)
		default:
			err = c.readMessage(size)
		}
	}
	return err
}

func (c *connection) hasSessions() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.sessions) > 0
}

// discardLargeMessage keeps a client without a valid token from using the memory budget. A message for a session
// that was refused or has ended needs no answer, but an Open or a Request does.
func (c *connection) discardLargeMessage(size int64) error {
	prefix, err := c.socket.ReadPart(nil, bodyTagPrefixBytes, bodyTagPrefixBytes)
	if err != nil {
		return err
	}
	if err := c.socket.DiscardPart(size - bodyTagPrefixBytes); err != nil || isSessionMessage(prefix) {
		return err
	}
	return protocol.NewError(protocol.CodeMessageTooLarge,
		"the message has %d bytes; the limit is %d on a connection without an open session", size, upload.ChunkBytes)
}

func (c *connection) readMessage(size int64) error {
	buffer := scratchPool.Get().(*scratch)
	defer scratchPool.Put(buffer)
	data, err := c.socket.ReadPart(buffer[:], size, protocol.MaxMessageBytes)
	if err != nil {
		return err
	}
	defer c.message.Reset()
	if err := decodeMessage(data, &c.message); err != nil {
		return err
	}
	return c.handleMessage(&c.message, len(data))
}

func (c *connection) handleMessage(message *protocol.ClientMessage, size int) error {
	if message.GetOpen() != nil || message.GetRequest() != nil {
		if message.Id <= c.lastID {
			return newViolation("the ID %d of an Open or Request is not above the previous one, %d", message.Id, c.lastID)
		}
		c.lastID = message.Id
		c.countRequest(admission.Read)
		c.socket.WaitForDrain() // Their answers are large.
	} else if !isAboutConnection(message) && (message.Id == 0 || message.Id > c.lastID) {
		return newViolation("no Open has had the ID %d", message.Id)
	}
	switch body := message.Body.(type) {
	case *protocol.ClientMessage_Append:
		c.countRequest(admission.Edit)
		c.busy.editedAt = time.Now()
		return c.handleAppend(message.Id, body.Append, size)
	case *protocol.ClientMessage_Request:
		c.handleRequest(message.Id, body.Request)
	case *protocol.ClientMessage_Open:
		c.handleOpen(message.Id, body.Open)
	case *protocol.ClientMessage_SetPresence:
		c.withSession(message.Id, func(s *session) { s.setPresence(body.SetPresence) })
	case *protocol.ClientMessage_Broadcast:
		c.withSession(message.Id, func(s *session) { s.sendBroadcast(body.Broadcast) })
	case *protocol.ClientMessage_SetHidden:
		c.withSession(message.Id, func(s *session) { s.handle.SetHidden(body.SetHidden) })
	case *protocol.ClientMessage_RefreshToken:
		c.withSession(message.Id, func(s *session) { s.refreshToken(body.RefreshToken) })
	case *protocol.ClientMessage_Close:
		c.withSession(message.Id, func(s *session) { s.endSession(nil) })
	case *protocol.ClientMessage_Ping:
		c.handlePing(body.Ping.Nonce)
	case *protocol.ClientMessage_Standby:
		return c.handleStandby(body.Standby)
	case *protocol.ClientMessage_PrimarySilenceMs:
		c.handleSilenceReport(body.PrimarySilenceMs)
	default:
		return newViolation("the message with ID %d has no known body", message.Id)
	}
	return nil
}

// checkTenant refuses work of class beyond the share of tenant. The connection counts toward the tenant of its first valid token.
func (c *connection) checkTenant(tenant admission.Tenant, class admission.Class) *protocol.Error {
	if !c.hasTenant {
		c.hasTenant = true
		if refusal := c.config.Hub.CheckConnectionShare(tenant); refusal != nil {
			c.goAway(refusal)
			return refusal
		}
		c.socket.SetTenant(tenant)
	}
	refusal := c.config.Gate.CheckTenant(tenant, class)
	if refusal != nil {
		c.socket.RecordClass(admission.Read) // Other tenants' edits are read first.
	}
	return refusal
}

func isAboutConnection(message *protocol.ClientMessage) bool {
	switch message.Body.(type) {
	case *protocol.ClientMessage_Ping, *protocol.ClientMessage_Standby, *protocol.ClientMessage_PrimarySilenceMs:
		return true
	default:
		return false
	}
}

func (c *connection) countRequest(class admission.Class) {
	c.busy.requestCounts[class]++
	c.socket.RecordClass(class)
}

// withSession runs action with c.mutex held, if the session is open.
func (c *connection) withSession(id uint32, action func(*session)) (found bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	s, found := c.sessions[id]
	if found {
		action(s)
	}
	return found
}
