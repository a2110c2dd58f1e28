package host

import (
	"errors"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
)

// ErrTLSRejected is wrapped by the cause of a connection that either end's TLS has rejected, usually for a certificate.
var ErrTLSRejected = errors.New("rejected by TLS")

// MaxFrameBytes bounds an encoded frame. It holds a snapshot of the largest document.
const MaxFrameBytes = 144 << 20

// MaxQueuedBytes bounds a connection's write queue, apart from its largest frame.
const MaxQueuedBytes = 64 << 20

// ProgressInterval is the least time between two calls of HandleProgress for one frame.
const ProgressInterval = time.Second

// ConnectionID names one connection within one boot. It is not 0 and is never reused.
type ConnectionID uint64

// Network opens connections and sends frames. No method blocks or calls a ConnectionHandler.
type Network interface {
	// Dial starts to connect. Frames that are sent before the handshake ends are queued.
	Dial(address string) ConnectionID
	// DialAny is Dial for a name that may have the addresses of several nodes. It chooses one at random.
	DialAny(address string) ConnectionID
	// Send encodes frame before it returns, and returns the encoded size. A connection whose
	// bounded queue overflows fails.
	Send(connection ConnectionID, frame *wire.Frame) int
	// SetPacingRate limits the rate at which the connection's packets leave, also those that are queued.
	SetPacingRate(connection ConnectionID, bytesPerSecond int)
	// TuneForBulk prepares a new or idle connection for a transfer, which then starts at the rate of the
	// last one and keeps it when packets are lost.
	TuneForBulk(connection ConnectionID)
	// CountLostPackets returns how many packets the connection has had to send again.
	CountLostPackets(connection ConnectionID) int
	// Close discards the connection. Events for it that were already queued may still arrive.
	Close(connection ConnectionID)
}

// Handshake is what the transport has authenticated about the other end of a connection.
type Handshake struct {
	// Site and Node come from the peer's certificate.
	Site, Node  string
	Certificate Certificate
	// StartedAt is a local Clock time. The peer process was alive at some later time.
	StartedAt time.Duration
}

// ConnectionHandler receives the events of dialled and accepted connections.
type ConnectionHandler interface {
	// HandleOpen precedes the connection's frames.
	HandleOpen(connection ConnectionID, handshake Handshake)
	// HandleFrame takes ownership of frame.
	HandleFrame(connection ConnectionID, frame *wire.Frame)
	// HandleProgress reports, about once in each ProgressInterval, that more of an incomplete frame has arrived.
	HandleProgress(connection ConnectionID)
	// HandleClose reports a failed dial or a connection that ended without a local Close.
	HandleClose(connection ConnectionID, cause error)
}
