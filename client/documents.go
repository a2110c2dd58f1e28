package client

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/bivane/fabric/client/protocol"
)

// ReadOptions selects a page.
type ReadOptions struct {
	// After is the last seq that the application already has.
	After uint64
	// Limit is the most edits to return. Nil means as many as fit a page.
	Limit *uint32
	// HistoryID is that of the page from which After comes. If it is set and the document has another,
	// the read fails with ErrHistoryLost.
	HistoryID uint64
	// AtSeq or AtTime selects the document as it was then, whose last seq is the page's Seq. They need the permission "history".
	AtSeq  *uint64
	AtTime time.Time
}

// ReadResult is the answer to a read.
type ReadResult struct {
	*Page
	Route
	// EntrySite is the site that the client was connected to.
	EntrySite string
}

// Read returns one page of a document. It is linearizable. Like every method of Client that takes a
// context, it retries across failures until ctx ends.
func (c *Client) Read(ctx context.Context, documentID string, options ReadOptions) (ReadResult, error) {
	read := &protocol.Request_Read{Read: &protocol.Read{After: options.After, Limit: options.Limit, HistoryId: options.HistoryID, AtSeq: options.AtSeq}}
	if !options.AtTime.IsZero() {
		read.Read.AtTimeMs = new(options.AtTime.UnixMilli())
	}
	response, entrySite, err := c.sendRequest(ctx, &protocol.Request{DocumentId: documentID, Operation: read})
	return ReadResult{Page: response.GetPage(), Route: convertRoute(response.GetRoute()), EntrySite: entrySite}, err
}

// ReadAll returns, as one page, everything after the seq after that was committed before the call.
func (c *Client) ReadAll(ctx context.Context, documentID string, after uint64) (ReadResult, error) {
	return c.readPages(ctx, documentID, ReadOptions{After: after})
}

func (c *Client) readPages(ctx context.Context, documentID string, options ReadOptions) (ReadResult, error) {
	after := options.After
	all, err := c.Read(ctx, documentID, options)
	if err != nil {
		return ReadResult{}, err
	}
	for endSeq := all.Seq; all.GetEndSeq(after) < endSeq; {
		next, err := c.Read(ctx, documentID, ReadOptions{After: all.GetEndSeq(after), HistoryID: all.HistoryId, AtSeq: options.AtSeq})
		if err != nil {
			return ReadResult{}, err
		}
		if next.Snapshot != nil {
			all.Snapshot, all.Edits = next.Snapshot, nil
		}
		all.Edits = append(all.Edits, next.Edits...)
		all.Seq = all.GetEndSeq(after)
		all.Epoch = next.Epoch
		all.Owner = next.Owner
		endSeq = min(endSeq, next.Seq)
	}
	return all, nil
}

// Create creates a document if it does not exist, and reports whether this call created it.
func (c *Client) Create(ctx context.Context, documentID string, options ...CreateOption) (created bool, err error) {
	create := &protocol.Request_Create{Create: &protocol.Create{CreationId: new(rand.Uint64())}}
	response, _, err := c.sendRequest(ctx, applyCreateOptions(&protocol.Request{DocumentId: documentID, Operation: create}, options))
	return response.GetCreated(), err
}

// CreateWithPrefix creates a document whose generated ID starts with prefix, which is faster than Create.
// Config.Token is called with prefix. A retry may leave an empty document behind.
func (c *Client) CreateWithPrefix(ctx context.Context, prefix string, options ...CreateOption) (documentID string, err error) {
	if failure := protocol.ValidateIDPrefix(prefix); failure != nil {
		return "", failure
	}
	create := &protocol.Request_Create{Create: &protocol.Create{GeneratesId: new(true)}}
	err = c.retryAttempts(ctx, prefix, func(conn *connection, token string) error {
		response, err := conn.exchangeRequest(ctx, applyCreateOptions(&protocol.Request{DocumentId: prefix, Token: token, Operation: create}, options))
		documentID = response.GetDocumentId()
		return err
	})
	return documentID, err
}

// Locate returns the location of a document, confirmed by its owner.
func (c *Client) Locate(ctx context.Context, documentID string) (*Location, error) {
	response, _, err := c.sendRequest(ctx, newLocateRequest(documentID))
	return response.GetLocation(), err
}

// Move moves a document to site.
func (c *Client) Move(ctx context.Context, documentID, site string) (*Location, error) {
	if failure := protocol.ValidateSiteName(site); failure != nil {
		return nil, failure
	}
	var response *protocol.Response
	attempts := fencer{documentID: documentID}
	err := c.retryOperation(ctx, documentID, func(conn *connection, token string) error {
		fence, err := attempts.fetchFence(ctx, conn, token)
		if err != nil {
			return err
		}
		move := &protocol.Request_Move{Move: &protocol.Move{Site: site, Fence: fence}}
		response, err = conn.exchangeRequest(ctx, &protocol.Request{DocumentId: documentID, Token: token, Operation: move})
		return err
	})
	return response.GetLocation(), err
}

// Delete erases a document, and succeeds if it is already deleted. Its ID can never be used again.
func (c *Client) Delete(ctx context.Context, documentID string) error {
	deletion := &protocol.Request_Delete{Delete: &protocol.Delete{}}
	_, _, err := c.sendRequest(ctx, &protocol.Request{DocumentId: documentID, Operation: deletion})
	if GetErrorCode(err) == protocol.CodeDeleted {
		return nil
	}
	return err
}
