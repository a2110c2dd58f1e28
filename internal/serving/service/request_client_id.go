package service

import (
	"crypto/rand"
	"strings"
)

// A request client ID has requestRandomBytes of random text, followed by requestMarker.
const (
	requestRandomBytes = 26
	requestMarker      = "#request"
)

// GenerateRequestClientID returns the client ID for one wire.Append with IsAnonymous. No client can repeat
// such an append, so these are the only IDs that a document forgets.
func GenerateRequestClientID() string { return rand.Text()[:requestRandomBytes] + requestMarker }

// IsRequestClientID reports whether clientID has the form that GenerateRequestClientID returns.
func IsRequestClientID(clientID string) bool {
	return len(clientID) == requestRandomBytes+len(requestMarker) && strings.HasSuffix(clientID, requestMarker)
}
