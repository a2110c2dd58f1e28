package routing

import (
	"cmp"
	"slices"

	"github.com/bivane/fabric/internal/format/wire"
)

// canReplaceLostDocument reports whether the request needs nothing of the document's content.
func (p *pendingRequest) canReplaceLostDocument() bool {
	restore := p.request.GetRestore()
	return p.request.GetDelete() != nil || restore != nil && restore.PartIndex == 0
}

// resolveLoss follows a read of the home shard that found no newer record than the one that has failed.
// requests are those that are older than the read.
func (t *route) resolveLoss(registered *wire.Record, requests []*pendingRequest) {
	var replacer *wire.Request
	index := slices.IndexFunc(t.requests, (*pendingRequest).canReplaceLostDocument)
	if index >= 0 {
		replacer = t.requests[index].request
	}
	t.lookup.outstandingCount++
	t.router.handler.ResolveLoss(t.key, t.record, registered, replacer, func(record *wire.Record, failure *wire.Error) {
		t.lookup.outstandingCount--
		if code := failure.GetCode(); code == wire.ErrorCode_ERROR_CODE_HISTORY_CHANGED || code == wire.ErrorCode_ERROR_CODE_RESIDENCY_CONFLICT {
			// This refuses replacer alone. If that is newer than the read, it may name the history of a restore that the read has missed.
			t.failRequests(slices.DeleteFunc(requests, func(pending *pendingRequest) bool { return pending.request != replacer }), failure)
			failure = nil
		}
		t.failures.cause = cmp.Or(failure, t.failures.cause)
		if failure.GetIsDocumentLost() {
			t.failRequests(requests, failure)
		}
		for _, pending := range t.requests {
			// The tombstone is the success of the deletion that wrote it.
			if pending.request == replacer {
				pending.effect = max(pending.effect, effectPossible)
			}
		}
		t.router.learnRecord(t.key, record)
	})
}
