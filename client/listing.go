package client

import (
	"context"
	"iter"
	"unicode/utf8"

	"github.com/bivane/fabric/client/protocol"
)

type (
	// DocumentList is one page of a listing.
	DocumentList = protocol.DocumentList
	// ChangePage is one page of the change feed.
	ChangePage = protocol.ChangePage
)

// ListOptions selects a page of a listing.
type ListOptions struct {
	// After is the last ID that the application already has.
	After string
	// Limit is the most documents to return, up to 1,000. 0 means 1,000.
	Limit uint32
}

// List returns the next documents that prefix covers, in ID order. Config.Token is called with prefix.
func (c *Client) List(ctx context.Context, prefix string, options ListOptions) (*DocumentList, error) {
	if failure := protocol.ValidatePrefix("value of After", options.After); failure != nil {
		return nil, failure
	}
	list := &protocol.Request_ListDocuments{ListDocuments: &protocol.ListDocuments{After: options.After, Limit: options.Limit}}
	response, err := c.sendPrefixRequest(ctx, &protocol.Request{DocumentId: prefix, Operation: list})
	return response.GetDocumentList(), err
}

// ReadChanges returns documents that prefix covers and that have changed since cursor, without waiting for any. An empty
// cursor selects every document. Config.Token is called with prefix.
func (c *Client) ReadChanges(ctx context.Context, prefix, cursor string) (*ChangePage, error) {
	if len(cursor) > protocol.MaxCursorBytes || !utf8.ValidString(cursor) {
		return nil, protocol.NewError(protocol.CodeInvalidCursor, "the cursor is damaged; start again without one")
	}
	read := &protocol.Request_ReadChanges{ReadChanges: &protocol.ReadChanges{Cursor: cursor}}
	response, err := c.sendPrefixRequest(ctx, &protocol.Request{DocumentId: prefix, Operation: read})
	return response.GetChangePage(), err
}

// WatchChanges yields each page of ReadChanges that has changes, until an error or the end of ctx. Store a page's
// cursor after its changes have been handled.
func (c *Client) WatchChanges(ctx context.Context, prefix, cursor string) iter.Seq2[*ChangePage, error] {
	return func(yield func(*ChangePage, error) bool) {
		for {
			page, err := c.ReadChanges(ctx, prefix, cursor)
			if (err != nil || len(page.Changes) > 0) && !yield(page, err) || err != nil {
				return
			}
			if cursor = page.Cursor; !page.More {
				waitFor(ctx, protocol.ChangePollInterval, nil)
			}
		}
	}
}

func (c *Client) sendPrefixRequest(ctx context.Context, request *protocol.Request) (response *protocol.Response, err error) {
	if failure := protocol.ValidatePrefix("prefix", request.DocumentId); failure != nil {
		return nil, failure
	}
	err = c.retryAttempts(ctx, request.DocumentId, func(conn *connection, token string) (err error) {
		request.Token = token
		response, err = conn.exchangeRequest(ctx, request)
		return err
	})
	return response, err
}
