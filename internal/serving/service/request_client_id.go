package service

import "strings"

// A request client ID has requestRandomBytes of random text, followed by requestMarker.
const (
	requestRandomBytes = 26
	requestMarker      = "#request"
)

// MakeRequestClientID returns the client ID for one wire.Append with IsAnonymous, from at least 26 bytes of
// randomText. No client can repeat such an append, so these are the only IDs that a document forgets.
func MakeRequestClientID(randomText string) string {
	return randomText[:requestRandomBytes] + requestMarker
}

// IsRequestClientID reports whether clientID has the form that MakeRequestClientID returns.
func IsRequestClientID(clientID string) bool {
	return len(clientID) == requestRandomBytes+len(requestMarker) && strings.HasSuffix(clientID, requestMarker)
}
