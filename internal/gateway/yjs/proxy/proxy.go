// Package proxy relays the WebSocket messages of Yjs clients to a node that has their document's residency as a label.
//
// That node has the room and queues the updates that a client leaves behind, so the client's own node holds one message at a time.
// Each client WebSocket has its own upstream WebSocket, in a tunnel between the nodes' peer ports.
package proxy

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"

	"github.com/gobwas/ws"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/gateway/capacity"
	"github.com/bivane/fabric/internal/serving/service"
)

// Network is the node's view of the labels, and its tunnels. It is safe for concurrent use.
type Network interface {
	// SatisfiesResidency reports whether this node may hold a document with label, which may be empty.
	SatisfiesResidency(label string) bool
	// HasForeignLabel reports whether that is false for some label of the cluster.
	HasForeignLabel() bool
	// FindConfiguration returns a configuration of the document that this node has already, or nil. The caller must not change it.
	FindConfiguration(ctx context.Context, documentID string) (*wire.Configuration, error)
	// ReadConfiguration is FindConfiguration at the document's home shard.
	ReadConfiguration(ctx context.Context, documentID string) (*wire.Configuration, error)
	// ListNodes returns a few available nodes with label, nearest first.
	ListNodes(ctx context.Context, label, documentID string) ([]*wire.Node, error)
	// ListNodesInOtherDomains is ListNodes without the failure domain of this node. label may be empty.
	ListNodesInOtherDomains(ctx context.Context, label, documentID string) ([]*wire.Node, error)
	// DialNode returns a tunnel, which closes by itself when node fails or is revoked.
	DialNode(ctx context.Context, node *wire.Node) (net.Conn, error)
}

// Dialer opens upstreams.
type Dialer struct {
	// Network is nil if there is no other node.
	Network Network
	Gate    *capacity.Gate

	openCount atomic.Int64
}

// Request is the handshake of an upstream.
type Request struct {
	// DocumentID selects the node within a site that has Label.
	Label, DocumentID string
	// URL has a path and a query.
	URL url.URL
	// BearerToken may be empty.
	BearerToken string
}

// IsForeign reports whether this node must not have the room of a document with label.
func (d *Dialer) IsForeign(label string) bool {
	return d.Network != nil && !d.Network.SatisfiesResidency(label)
}

// HasForeignLabel reports whether IsForeign may be true for some document.
func (d *Dialer) HasForeignLabel() bool { return d.Network != nil && d.Network.HasForeignLabel() }

// FindLabel returns the label of a document that exists, from this node's records or else, with asksHomeShard, from its home shard.
func (d *Dialer) FindLabel(ctx context.Context, documentID string, asksHomeShard bool) (label string, isKnown bool) {
	if d.Network == nil {
		return "", false
	}
	find := d.Network.FindConfiguration
	if asksHomeShard {
		find = d.Network.ReadConfiguration
	}
	configuration, _ := find(ctx, documentID) // It fails only if ctx ends.
	return configuration.GetResidency(), len(configuration.GetMembers()) > 0 && !configuration.Deleted
}

// CountUpstreams returns the number of open upstreams.
func (d *Dialer) CountUpstreams() int64 { return d.openCount.Load() }

// Dial returns an upstream to the nearest node that accepts request, or a retryable error. Upstream.Start and Upstream.Finish must follow.
func (d *Dialer) Dial(ctx context.Context, request Request) (*Upstream, *protocol.Error) {
	ctx, cancel := context.WithTimeout(ctx, service.RequestTimeout)
	defer cancel()
	nodes, err := d.Network.ListNodes(ctx, request.Label, request.DocumentID)
	for _, node := range nodes {
		upstream, nodeErr := d.dialNode(ctx, node, request)
		if nodeErr == nil {
			d.openCount.Add(1)
			return upstream, nil
		}
		err = errors.Join(err, fmt.Errorf("node %q: %w", node.Name, nodeErr))
	}
	if err == nil {
		err = errors.New("none is available")
	}
	return nil, protocol.NewError(protocol.CodeUnavailable, "a node with the label %q must serve the document: %v", request.Label, err)
}

func (d *Dialer) dialNode(ctx context.Context, node *wire.Node, request Request) (*Upstream, error) {
	tunnel, err := d.Network.DialNode(ctx, node)
	if err != nil {
		return nil, err
	}
	var handshake ws.Dialer
	if request.BearerToken != "" {
		handshake.Header = ws.HandshakeHeaderHTTP(http.Header{"Authorization": {"Bearer " + request.BearerToken}})
	}
	request.URL.Host = "tunnel"
	deadline, _ := ctx.Deadline()
	_ = tunnel.SetDeadline(deadline) // After a failure the handshake fails too.
	reader, _, err := handshake.Upgrade(tunnel, &request.URL)
	if err != nil {
		return nil, errors.Join(err, tunnel.Close())
	}
	_ = tunnel.SetDeadline(time.Time{})
	if reader == nil {
		reader = bufio.NewReader(tunnel)
	}
	return &Upstream{dialer: d, tunnel: tunnel, reader: reader, writer: bufio.NewWriter(tunnel), ended: make(chan struct{})}, nil
}
