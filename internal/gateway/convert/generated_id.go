package convert

import (
	"crypto/rand"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
)

// DrawIDStem returns prefix and 110 random bits, which the fabric completes to the ID of a new document.
// A token that covers the stem covers that ID too, because no token can have been issued for the stem itself.
func DrawIDStem(prefix string) (string, *protocol.Error) {
	return prefix + rand.Text()[:protocol.GeneratedIDBytes-protocol.GeneratedSuffixBytes], protocol.ValidateIDPrefix(prefix)
}

// NewGeneratedCreate returns the request that creates a document from the result of DrawIDStem.
func NewGeneratedCreate() *wire.Request {
	return &wire.Request{Operation: &wire.Request_Create{Create: &wire.Create{CompletesId: true}}}
}
