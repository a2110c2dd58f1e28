package service

import (
	"crypto/sha256"
	"encoding/hex"
	"strings"
)

// An alias is a client ID followed by aliasMarker and aliasDigestBytes of its subject's hash in hex.
const (
	aliasMarker      = "#subject-"
	aliasDigestBytes = 16
	aliasSuffixBytes = len(aliasMarker) + 2*aliasDigestBytes
)

// MakeAlias returns the ID under which subject writes if clientID belongs to another subject.
func MakeAlias(clientID, subject string) string {
	digest := sha256.Sum256([]byte(subject))
	return clientID + aliasMarker + hex.EncodeToString(digest[:aliasDigestBytes])
}

// IsForeignAlias reports whether clientID has the form of an alias, and is not one of subject.
func IsForeignAlias(clientID, subject string) bool {
	suffix := clientID[max(0, len(clientID)-aliasSuffixBytes):]
	return len(suffix) == aliasSuffixBytes && strings.HasPrefix(suffix, aliasMarker) && suffix != MakeAlias("", subject)
}
