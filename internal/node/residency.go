package node

import (
	"context"
	"errors"
	"fmt"
	"net"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/transport"
	"github.com/bivane/fabric/internal/node/eventloop"
)

// proxyNetwork implements proxy.Network.
type proxyNetwork struct{ *node }

func (p proxyNetwork) SatisfiesResidency(label string) bool { return p.env.SatisfiesResidency(label) }

func (p proxyNetwork) HasForeignLabel() bool { return p.fabric.HasForeignLabel() }

func (p proxyNetwork) FindConfiguration(ctx context.Context, documentID string) (*wire.Configuration, error) {
	return eventloop.Get(ctx, p.loop, func() *wire.Configuration { return p.fabric.FindConfiguration(documentID) })
}

func (p proxyNetwork) ReadConfiguration(ctx context.Context, documentID string) (*wire.Configuration, error) {
	return eventloop.Call(ctx, p.loop, func(done func(*wire.Configuration)) { p.fabric.ReadConfiguration(documentID, done) })
}

func (p proxyNetwork) ListNodes(ctx context.Context, label, documentID string) ([]*wire.Node, error) {
	return eventloop.Get(ctx, p.loop, func() []*wire.Node { return p.fabric.ListRoomHosts(label, documentID, false) })
}

func (p proxyNetwork) ListNodesInOtherDomains(ctx context.Context, label, documentID string) ([]*wire.Node, error) {
	return eventloop.Get(ctx, p.loop, func() []*wire.Node { return p.fabric.ListRoomHosts(label, documentID, true) })
}

func (p proxyNetwork) DialNode(ctx context.Context, target *wire.Node) (net.Conn, error) {
	// The watch starts before the dial, which a paused node would not refuse.
	lifetime, end := context.WithCancelCause(context.Background())
	p.loop.Post(func() { p.fabric.WatchRoomHost(target, func() bool { return lifetime.Err() != nil }, end) })
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(lifetime, func() { cancel(context.Cause(lifetime)) })()
	tunnel, err := p.transport.DialTunnel(ctx, target.Address)
	if err == nil && tunnel.Handshake.Node != target.Name {
		err = errors.Join(fmt.Errorf("its address now belongs to node %q", tunnel.Handshake.Node), tunnel.Close())
	}
	if err == nil {
		err = p.admitTunnel(tunnel)
	}
	if err != nil {
		end(err)
		return nil, err
	}
	context.AfterFunc(lifetime, func() { tunnel.Close() })
	context.AfterFunc(tunnel.Context(), func() { end(nil) })
	return tunnel, nil
}

// acceptTunnel implements transport.Config.OnTunnel.
func (n *node) acceptTunnel(tunnel *transport.Tunnel) {
	if n.yjsQueue.Load() == nil {
		tunnel.Close() // The gateway does not exist yet.
	} else if n.admitTunnel(tunnel) == nil {
		n.gateway.ServeTunnel(tunnel)
	}
}

// admitTunnel closes tunnel if the other node is not a member of the cluster, now or later.
func (n *node) admitTunnel(tunnel *transport.Tunnel) error {
	ctx := tunnel.Context()
	refusal, err := eventloop.Get(ctx, n.loop, func() error {
		return n.fabric.WatchMember(tunnel.Handshake, func() bool { return ctx.Err() != nil }, func(error) { tunnel.Close() })
	})
	return errors.Join(err, refusal)
}
