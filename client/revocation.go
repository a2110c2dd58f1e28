package client

import (
	"context"

	"github.com/bivane/fabric/client/protocol"
)

// Revoke ends the sessions of subject on the documents that prefix covers, and makes nodes refuse there every token that
// subject has been issued so far. Config.Token is called with prefix, and must grant "admin" on it.
func (c *Client) Revoke(ctx context.Context, subject, prefix string) error {
	if failure := protocol.ValidateSubject(subject); failure != nil {
		return failure
	}
	revoke := &protocol.Request_Revoke{Revoke: &protocol.Revoke{Subject: subject}}
	_, err := c.sendPrefixRequest(ctx, &protocol.Request{DocumentId: prefix, Operation: revoke})
	return err
}
