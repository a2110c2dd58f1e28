package convert

import (
	"cmp"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/security/auth"
)

// ValidateRevocation returns nil if a token can have subject, and a document ID can start with prefix.
func ValidateRevocation(subject, prefix string) *protocol.Error {
	return cmp.Or(protocol.ValidateSubject(subject), protocol.ValidatePrefix("prefix", prefix))
}

// NewRevokeRequest returns the request with which the holder of requester revokes the tokens of subject.
func NewRevokeRequest(subject string, requester *auth.Grant) *wire.Request {
	revoke := &wire.Revoke{Subject: subject, Requester: requester.Subject()}
	return &wire.Request{Tenant: uint32(requester.Tenant()), Operation: &wire.Request_Revoke{Revoke: revoke}}
}
