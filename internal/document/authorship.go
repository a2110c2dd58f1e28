package document

import (
	"crypto/sha256"
	"encoding/hex"
	"strings"

	"github.com/bivane/fabric/internal/format/wire"
)

// An alias is a client ID followed by aliasMarker and aliasDigestBytes of its subject's hash in hex.
const (
	aliasMarker      = "#subject-"
	aliasDigestBytes = 16
	aliasSuffixBytes = len(aliasMarker) + 2*aliasDigestBytes
)

// findAuthor returns the window that request continues.
//
// A client ID belongs to the first subject that appends with it. That may be an impostor who has seen
// the ID of a session before its first edit, so a session is not refused: it continues under an alias
// that no other subject can use. The alias is deterministic, so retries are still applied once (I4).
func (t *clientTable) findAuthor(request *wire.Append) (*client, *wire.Error) {
	if !isForeignAlias(request.ClientId, request.Subject) {
		if author := t.findClient(request.ClientId); author.subject == "" || author.subject == request.Subject {
			return author, nil
		}
	}
	if request.AllowsAlias {
		return t.findClient(request.ClientId + makeAliasSuffix(request.Subject)), nil
	}
	return nil, wire.NewError(wire.ErrorCode_ERROR_CODE_CLIENT_ID_TAKEN,
		"client_id %q does not belong to the token's subject %q", request.ClientId, request.Subject)
}

func makeAliasSuffix(subject string) string {
	digest := sha256.Sum256([]byte(subject))
	return aliasMarker + hex.EncodeToString(digest[:aliasDigestBytes])
}

func isForeignAlias(clientID, subject string) bool {
	suffix := clientID[max(0, len(clientID)-aliasSuffixBytes):]
	return len(suffix) == aliasSuffixBytes && strings.HasPrefix(suffix, aliasMarker) && suffix != makeAliasSuffix(subject)
}
