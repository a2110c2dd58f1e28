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
	if !request.AllowsAlias {
		return nil, service.NewClientIDTakenError(request.ClientId, request.Subject)
	}
	alias := t.findClient(service.MakeAlias(request.ClientId, request.Subject))
	if alias.getNextClientSeq() == 1 && request.Subject != "" && omitsRetryFields(request) && len(request.ClientId) == unsupportedIDBytes {
		return nil, wire.NewError(wire.ErrorCode_ERROR_CODE_CLIENT_ID_TAKEN, "client_id %q belongs to another subject, and the library of "+
			"release 0.1.0 gets no alias: upgrade the library, or send is_first_unacknowledged", request.ClientId)
	}
	return alias, nil
}

// unsupportedIDBytes is the length of the IDs of release 0.1.0's browser library, which resends stored edits with the token
// of any user. An alias would apply them twice. The library keeps them after this refusal, and deletes them after a gap.
const unsupportedIDBytes = 16

// omitsRetryFields reports whether request does not say if its client may have sent it before.
func omitsRetryFields(request *wire.Append) bool {
	return request.KnownSeq == nil && !request.IsFirstUnacknowledged
}

// hasAlias reports whether request continues an alias that has outlived the other subject's window.
func (t *clientTable) hasAlias(request *wire.Append) bool {
	return request.AllowsAlias && t.getForgottenSeq(request.ClientId) > 0 &&
		t.findClient(service.MakeAlias(request.ClientId, request.Subject)).getNextClientSeq() > 1
}

// The edits that a client ID had before a subject claimed it are shared, because they name no author. A session
// that now needs an alias may still repeat them, and its alias then starts at the client_seq after them.

// canRepeatSharedEdits reports whether request, whose author is an alias, continues the numbering of the shared edits.
// A subject does so only if it has the ack of an earlier edit. Otherwise it numbers its own edits from 1.
func canRepeatSharedEdits(author *client, request *wire.Append) bool {
	return author.id != request.ClientId && (request.Subject == "" || request.IsFirstUnacknowledged && request.FirstClientSeq > 1)
}

func (c *client) getSharedClientSeq() uint64 {
	if c.subject == "" {
		return 0
	}
	return c.sharedClientSeq
}

// findSharedReceipt answers a retry of a shared edit. It returns neither a receipt nor an error if the edit is one for
// the window of author.
func (t *clientTable) findSharedReceipt(author *client, clientSeq uint64, data []byte, request *wire.Append) (receipt, *wire.Error) {
	if !canRepeatSharedEdits(author, request) {
		return receipt{}, nil
	}
	original := t.findClient(request.ClientId)
	sharedClientSeq := original.getSharedClientSeq()
	// An alias whose receipts do not follow the shared edits may have an edit of its own under clientSeq.
	if nextClientSeq := author.getNextClientSeq(); clientSeq > sharedClientSeq ||
		nextClientSeq > 1 && nextClientSeq-uint64(len(author.receipts)) != sharedClientSeq+1 {
		return receipt{}, nil
	}
	return findRetriedReceipt(original, clientSeq, data)
}

// continuesSharedEdits reports whether the edit clientSeq starts the alias author after the shared edits.
func (t *clientTable) continuesSharedEdits(author *client, clientSeq uint64, request *wire.Append) bool {
	return canRepeatSharedEdits(author, request) && clientSeq == t.findClient(request.ClientId).getSharedClientSeq()+1
}

// checkAliasStart refuses the first edit of the alias author if it may be either a new edit or the retry of a shared one.
// That depends on what is not stored: any subject in disk format 2, and sharedClientSeq in disk format 3.
func (t *clientTable) checkAliasStart(author *client, clientSeq uint64, data []byte, request *wire.Append) *wire.Error {
	if author.id == request.ClientId || author.getNextClientSeq() > 1 || request.Subject != "" && !omitsRetryFields(request) {
		return nil
	}
	original := t.findClient(request.ClientId)
	if clientSeq > original.getSharedClientSeq() && (!original.isSharedUnknown || clientSeq >= original.appliedClientSeq) {
		return nil
	}
	if _, failure := findRetriedReceipt(original, clientSeq, data); failure.GetCode() == wire.ErrorCode_ERROR_CODE_CLIENT_SEQ_REUSED {
		return nil
	}
	return wire.NewError(wire.ErrorCode_ERROR_CODE_CLIENT_EXPIRED,
		"client_id %q belongs to another subject, and the author of its client_seq %d is unknown; the edit may have been applied",
		request.ClientId, clientSeq)
}

// getExpectedClientSeq returns the client_seq of the next edit of author. Tokens without a subject cannot be told
// apart, so their alias always starts after the shared edits.
func (t *clientTable) getExpectedClientSeq(author *client, request *wire.Append) uint64 {
	if author.getNextClientSeq() == 1 && author.id != request.ClientId && request.Subject == "" {
		return t.findClient(request.ClientId).getSharedClientSeq() + 1
	}
	return author.getNextClientSeq()
}
