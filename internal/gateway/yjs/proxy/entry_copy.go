package proxy

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"

	"github.com/bivane/fabric/internal/format/wire"
)

const (
	// EntryCopyPath receives the requests of SendEntryCopy, and exists only in a tunnel.
	EntryCopyPath = "/yjs-queue"
	// UnknownLabelParameter is in the query of such a request if the sender does not know whether the document has a label.
	UnknownLabelParameter = "unknown_label"
	maxRefusalBytes       = 512
)

// EntryCopy is an entry of this node's queue, on its way to the queue of another.
type EntryCopy struct {
	// Label is empty if the document has none, or if IsLabelUnknown is set.
	Label, DocumentID string
	IsLabelUnknown    bool
	// Parts are concatenated.
	Parts [][]byte
}

// SendEntryCopy returns once a node in another failure domain has entry on its disk. That node appends nothing until
// closeTunnel is called or this node fails. Without a Network there is no other node, and it does nothing.
func (d *Dialer) SendEntryCopy(ctx context.Context, entry EntryCopy) (closeTunnel func(), err error) {
	if d.Network == nil {
		return func() {}, nil
	}
	nodes, err := d.Network.ListNodesInOtherDomains(ctx, entry.Label, entry.DocumentID)
	for _, node := range nodes {
		tunnel, nodeErr := d.sendEntryToNode(ctx, node, entry)
		if nodeErr == nil {
			return func() { tunnel.Close() }, nil
		}
		err = errors.Join(err, fmt.Errorf("node %q: %w", node.Name, nodeErr))
	}
	if err == nil {
		err = errors.New("no node in another failure domain is available")
	}
	return nil, err
}

func (d *Dialer) sendEntryToNode(ctx context.Context, node *wire.Node, entry EntryCopy) (net.Conn, error) {
	tunnel, err := d.Network.DialNode(ctx, node)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { tunnel.Close() })()
	body := net.Buffers(slices.Clone(entry.Parts))
	request := &http.Request{Method: http.MethodPost, URL: &url.URL{Host: "tunnel", Path: EntryCopyPath}, Body: io.NopCloser(&body)}
	for _, part := range entry.Parts {
		request.ContentLength += int64(len(part))
	}
	if entry.IsLabelUnknown {
		request.URL.RawQuery = UnknownLabelParameter
	}
	// A refusal may precede the end of the body. The end of the tunnel then ends the write.
	go func() {
		if request.Write(tunnel) != nil {
			tunnel.Close()
		}
	}()
	response, err := http.ReadResponse(bufio.NewReader(tunnel), request)
	if err != nil {
		return nil, errors.Join(err, tunnel.Close())
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusNoContent {
		refusal, _ := io.ReadAll(io.LimitReader(response.Body, maxRefusalBytes)) // The status suffices.
		return nil, errors.Join(fmt.Errorf("status %d: %s", response.StatusCode, refusal), tunnel.Close())
	}
	return tunnel, nil
}
