package document

import (
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/serving/service"
)

// findAuthor returns the window that request continues.
//
// A client ID belongs to the first subject that appends with it. That may be an impostor who has seen
// the ID of a session before its first edit, so a session is not refused: it continues under an alias
// that no other subject can use. The alias is deterministic, so retries are still applied once (I4).
func (t *clientTable) findAuthor(request *wire.Append) (*client, *wire.Error) {
	if !service.IsForeignAlias(request.ClientId, request.Subject) {
		if author := t.findClient(request.ClientId); (author.subject == "" || author.subject == request.Subject) &&
			(author.getNextClientSeq() > 1 || !t.hasAlias(request)) {
			return author, nil
		}
	}
	if request.AllowsAlias {
		return t.findClient(service.MakeAlias(request.ClientId, request.Subject)), nil
	}
	return nil, wire.NewError(wire.ErrorCode_ERROR_CODE_CLIENT_ID_TAKEN,
		"client_id %q does not belong to the token's subject %q", request.ClientId, request.Subject)
}

// hasAlias reports whether request continues an alias that has outlived the other subject's window.
func (t *clientTable) hasAlias(request *wire.Append) bool {
	return request.AllowsAlias && t.getExpiredSeq() > 0 && t.findClient(service.MakeAlias(request.ClientId, request.Subject)).getNextClientSeq() > 1
}
