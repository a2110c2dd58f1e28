package room

import (
	"context"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/host/admission"
)

// dialect is the protocol of a client.
type dialect uint8

const (
	dialectWebsocket dialect = iota
	dialectHocuspocus
)

// Socket has the methods of socket.Conn that a room uses. A protocol with several documents on one
// WebSocket limits the contexts and EndInput to one document.
type Socket interface {
	Context() context.Context
	InputContext() context.Context
	EndInput()
	DrainInput()
	Close(code int, reason string)
	CloseOutput(code int, reason string)
	AcquireWithContext(ctx context.Context, sizeBytes int) error
	Release(sizeBytes int)
	RecordClass(class admission.Class)
	IsCongested() bool
	HasBacklog() bool
	WaitForDrain()
	WaitUntilReceived() error
}

// Transport connects one client of one document to its room. Its own methods run on any goroutine, also with a
// lock of the room held, so they neither block nor call the Client.
type Transport interface {
	Socket
	// SendMessage is socket.Conn.SendDelivery for a message whose y-websocket encoding is header and payload.
	SendMessage(messageType yjs.MessageType, header, payload []byte) (isWritable bool)
	// SendBroadcast passes on a message of another client, if the protocol can.
	SendBroadcast(message *wire.Broadcast)
	// RequestToken precedes the expiry of the client's token.
	RequestToken()
	// Refuse ends the client after a terminal failure. It is called at most once.
	Refuse(failure *protocol.Error)
	// IsShared reports whether closing the socket would interrupt other documents.
	IsShared() bool
	// HandleAccepted reports that the updates received so far are stored once HandleStored has reached position.
	HandleAccepted(position uint64)
	// HandleStored reports that the updates up to position are stored in two failure domains.
	HandleStored(position uint64)
}
