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
		author := t.findClient(request.ClientId)
		if (author.subject == "" || author.subject == request.Subject) && (author.getNextClientSeq() > 1 || !t.hasAlias(request)) {
			return author, nil
		}
		lastClientSeq := request.FirstClientSeq + uint64(len(request.Edits)) - 1
		if !request.AllowsAlias && request.Subject == "" && lastClientSeq <= author.getSharedClientSeq() {
			return author, nil
		}
	}
	if request.AllowsAlias {
		return t.findClient(service.MakeAlias(request.ClientId, request.Subject)), nil
	}
	return nil, service.NewClientIDTakenError(request.ClientId, request.Subject)
}

// hasAlias reports whether request continues an alias that has outlived the other subject's window.
func (t *clientTable) hasAlias(request *wire.Append) bool {
	return request.AllowsAlias && t.getForgottenSeq(request.ClientId) > 0 &&
		t.findClient(service.MakeAlias(request.ClientId, request.Subject)).getNextClientSeq() > 1
}

// The edits that a client ID had before a subject claimed it are shared: any subject may have written them. A
// session that now needs an alias may still repeat them, and its alias then starts at the client_seq after them.

func (c *client) getSharedClientSeq() uint64 {
	if c.subject == "" {
		return 0
	}
	return c.sharedClientSeq
}

// findSharedSeq answers a retry of a shared edit. It returns neither a seq nor an error if the edit is one for
// the window of author.
func (t *clientTable) findSharedSeq(author *client, clientSeq uint64, data []byte, request *wire.Append) (uint64, *wire.Error) {
	if author.id == request.ClientId {
		return 0, nil
	}
	original, hasWindow := t.findClient(request.ClientId), author.getNextClientSeq() > 1
	// The alias has the receipt, or has not reached clientSeq.
	if clientSeq > original.getSharedClientSeq() || hasWindow && clientSeq+uint64(len(author.receipts)) >= author.getNextClientSeq() {
		return 0, nil
	}
	seq, failure := findRetriedSeq(original, clientSeq, data)
	// A subject with other bytes has only chosen the same ID, and numbers its edits from 1.
	if failure != nil && (hasWindow || request.Subject != "" && failure.Code == wire.ErrorCode_ERROR_CODE_CLIENT_SEQ_REUSED) {
		return 0, nil
	}
	return seq, failure
}

// continuesSharedEdits reports whether the edit clientSeq starts the alias author after the shared edits. It must not
// have overtaken the first edit of a subject that has only chosen the same ID.
func (t *clientTable) continuesSharedEdits(author *client, clientSeq uint64, request *wire.Append) bool {
	return author.id != request.ClientId && (request.IsFirstUnacknowledged || request.FirstClientSeq < clientSeq) &&
		clientSeq == t.findClient(request.ClientId).getSharedClientSeq()+1
}

// getExpectedClientSeq returns the client_seq of the next edit of author. Tokens without a subject cannot be told
// apart, so their alias always starts after the shared edits.
func (t *clientTable) getExpectedClientSeq(author *client, request *wire.Append) uint64 {
	if author.getNextClientSeq() == 1 && author.id != request.ClientId && request.Subject == "" {
		return t.findClient(request.ClientId).getSharedClientSeq() + 1
	}
	return author.getNextClientSeq()
}
