package socket

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"syscall"
	"time"
)

const plaintextRefusal = "HTTP/1.0 400 Bad Request\r\n\r\nClient sent an HTTP request to an HTTPS server.\n"

// TLSConfig describes the TLS of a listener.
type TLSConfig struct {
	// Config must offer no protocol but HTTP/1.1.
	Config *tls.Config
	// HandshakeTimeout starts when net/http starts to serve the connection.
	HandshakeTimeout time.Duration
	Logger           *slog.Logger
}

// NewTLSListener adds TLS to the result of NewListener. Unlike tls.NewListener, it applies
// maskStrayPercents to the decrypted input.
func NewTLSListener(plain net.Listener, config TLSConfig) net.Listener {
	return &tlsListener{Listener: plain, config: config}
}

type tlsListener struct {
	net.Listener
	config TLSConfig
}

func (l *tlsListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &encryptedConn{Conn: tls.Server(conn, l.config.Config), config: &l.config}, nil
}

// encryptedConn runs its own handshake, because net/http does that only for a *tls.Conn.
type encryptedConn struct {
	*tls.Conn
	config   *TLSConfig
	hasInput bool
	// isReleased is set from releaseBuffers until borrowBuffer, which sets borrowed. The reader owns both.
	isReleased bool
	borrowed   *bytes.Buffer
}

// ConnectionState completes the handshake, and closes the connection if that fails. net/http calls it once,
// before it sets the deadline of the first request.
func (c *encryptedConn) ConnectionState() tls.ConnectionState {
	_ = c.SetDeadline(time.Now().Add(c.config.HandshakeTimeout)) // After a failure the handshake fails too.
	if err := c.Handshake(); err != nil {
		// An HTTP method starts with a capital letter, and a TLS record does not.
		if header, found := errors.AsType[tls.RecordHeaderError](err); found && header.Conn != nil &&
			header.RecordHeader[0] >= 'A' && header.RecordHeader[0] <= 'Z' {
			_, _ = io.WriteString(header.Conn, plaintextRefusal) // The connection closes either way.
		}
		// The client libraries race several dials, and close the ones that lose.
		if !errors.Is(err, io.EOF) && !errors.Is(err, syscall.ECONNRESET) {
			c.config.Logger.Warn("TLS handshake error", "address", c.RemoteAddr().String(), "error", err)
		}
		c.Close()
	}
	_ = c.SetDeadline(time.Time{})
	return c.Conn.ConnectionState()
}

func (c *encryptedConn) Read(buffer []byte) (int, error) {
	if c.isReleased {
		c.borrowBuffer()
	}
	count, err := c.Conn.Read(buffer)
	if count == 0 && errors.Is(err, errNoInput) {
		c.releaseBuffers()
	}
	if count > 0 && !c.hasInput {
		c.hasInput = true
		maskStrayPercents(buffer[:count])
	}
	return count, err
}
