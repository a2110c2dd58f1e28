package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"

	"github.com/bivane/fabric/internal/host"
)

// tunnelServerName in a ClientHello asks for a Tunnel instead of frames.
const tunnelServerName = "tunnel"

// Tunnel is an authenticated byte stream between two nodes, which does not involve their event loops. It counts toward
// Config.MaxConnections, and is evicted like an idle connection.
type Tunnel struct {
	*tls.Conn
	Handshake  host.Handshake
	connection *connection
}

// Close does not block.
func (t *Tunnel) Close() error {
	t.connection.cancel(context.Canceled)
	return nil
}

// Context ends after Close, an eviction, or the removal of the other node's authority.
func (t *Tunnel) Context() context.Context { return t.connection.ctx }

// DialTunnel returns a tunnel that Config.OnTunnel of the node at address receives. ctx limits only the dial.
func (t *Transport) DialTunnel(ctx context.Context, address string) (*Tunnel, error) {
	var tunnel *Tunnel
	result := make(chan error, 1)
	t.startConnection(func(c *connection) error {
		stop := context.AfterFunc(ctx, func() { c.cancel(context.Canceled) })
		err := c.dialName(address, peerAttemptDelay, func([]string) {}, newTunnelClient)
		if !stop() {
			err = errors.Join(err, context.Cause(ctx))
		}
		tunnel = c.tunnel
		result <- err
		return err
	})
	if err := <-result; err != nil {
		return nil, err
	}
	return tunnel, nil
}

func newTunnelClient(socket net.Conn, config *tls.Config) *tls.Conn {
	config = config.Clone()
	config.ServerName = tunnelServerName
	return tls.Client(socket, config)
}
