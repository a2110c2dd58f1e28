package client

import (
	"context"
	"fmt"

	"github.com/bivane/fabric/client/protocol"
)

// Version is an edit after which editing paused, with the subjects of the edits since the previous version.
type Version = protocol.Version

// VersionOptions selects a page of versions.
type VersionOptions struct {
	// Before, unless it is 0, is the Seq of the last version of the previous page.
	Before uint64
	// Limit is the most versions to return. 0 means 100.
	Limit uint32
}

// ListVersions returns a document's versions, newest first. It needs the permission "history".
func (c *Client) ListVersions(ctx context.Context, documentID string, options VersionOptions) (versions []*Version, hasMore bool, err error) {
	list := &protocol.Request_ListVersions{ListVersions: &protocol.ListVersions{Before: options.Before, Limit: options.Limit}}
	response, _, err := c.sendRequest(ctx, &protocol.Request{DocumentId: documentID, Operation: list})
	return response.GetVersionPage().GetVersions(), response.GetVersionPage().GetMore(), err
}

// ReadVersion returns, as one page, the document as it was at seq. It needs the permission "history".
func (c *Client) ReadVersion(ctx context.Context, documentID string, seq uint64) (ReadResult, error) {
	return c.readPages(ctx, documentID, ReadOptions{AtSeq: &seq})
}

// CopyOptions selects the content of a copy.
type CopyOptions struct {
	// AtSeq is nil for the present content. An earlier version needs the permission "history".
	AtSeq *uint64
	// Residency is the label of WithResidency. The copy of a document with a label has that label.
	Residency string
}

// Copy creates documentID with the content of sourceID, atomically. created is false if an earlier attempt or call has
// made the same copy. If documentID has other content, the error has the code "already_exists".
func (c *Client) Copy(ctx context.Context, sourceID, documentID string, options CopyOptions) (created bool, err error) {
	if failure := protocol.ValidateDocumentID(sourceID); failure != nil {
		return false, failure
	}
	err = c.retryOperation(ctx, documentID, func(conn *connection, token string) (err error) {
		operation := &protocol.Copy{SourceId: sourceID, AtSeq: options.AtSeq}
		if c.config.Token != nil {
			if operation.SourceToken, err = c.config.Token(ctx, sourceID); err != nil {
				return fmt.Errorf("get a token: %w", err)
			}
		}
		if failure := protocol.ValidateTokenSize(operation.SourceToken); failure != nil {
			return failure
		}
		response, err := conn.exchangeRequest(ctx, &protocol.Request{
			DocumentId: documentID, Token: token, Residency: encodeResidency(options.Residency), Operation: &protocol.Request_Copy{Copy: operation},
		})
		created = response.GetCreated()
		return err
	})
	return created, err
}
