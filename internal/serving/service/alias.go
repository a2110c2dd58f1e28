package service

import (
	"crypto/sha256"
	"encoding/hex"
	"strings"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
)

// An alias is a client ID followed by protocol.AliasMarker and aliasDigestBytes of its subject's hash in hex.
const (
	aliasDigestBytes = 16
	aliasSuffixBytes = len(protocol.AliasMarker) + 2*aliasDigestBytes
)

// MakeAlias returns the ID under which subject writes if clientID belongs to another subject.
func MakeAlias(clientID, subject string) string {
	digest := sha256.Sum256([]byte(subject))
	return clientID + protocol.AliasMarker + hex.EncodeToString(digest[:aliasDigestBytes])
}

// IsAlias reports whether clientID has the form of an alias.
func IsAlias(clientID string) bool {
	return len(clientID) >= aliasSuffixBytes && strings.HasPrefix(clientID[len(clientID)-aliasSuffixBytes:], protocol.AliasMarker)
}

// IsForeignAlias reports whether clientID has the form of an alias, and is not one of subject.
func IsForeignAlias(clientID, subject string) bool {
	return IsAlias(clientID) && !strings.HasSuffix(clientID, MakeAlias("", subject))
}

// NewClientIDTakenError refuses an append of subject that can use neither clientID nor an alias.
func NewClientIDTakenError(clientID, subject string) *wire.Error {
	return wire.NewError(wire.ErrorCode_ERROR_CODE_CLIENT_ID_TAKEN, "client_id %q does not belong to the token's subject %q", clientID, subject)
}
