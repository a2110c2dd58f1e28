package room

import (
	"bytes"
	"time"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway/capacity"
	"github.com/bivane/fabric/internal/gateway/problem"
	"github.com/bivane/fabric/internal/gateway/yjs/compaction"
	"github.com/bivane/fabric/internal/host/admission"
)

// overflowAttemptCount attempts that find the document full are spread over Limits.RefusalDelay.
const overflowAttemptCount = 10

// overflow holds a connection's changes from the first one that a full document has refused.
//
// Each later insertion of the client depends on that one, so they are stored together, as soon as the
// compacted document fits with them: after an undo, for example. Deletions wait too. One that went
// ahead could leave a node empty, which another editor would then delete with the waiting content.
type overflow struct {
	appender *appender
	edits    [][]byte
	// decodedBytes is the memory of edits during an attempt.
	decodedBytes int
	// memory covers decodedBytes until that exceeds the budget. excess covers the later edits.
	memory, excess *capacity.Reservation
}

// storeOverflow takes over the edits after document_too_large. It returns nil once they are stored.
func (a *appender) storeOverflow() (failure *protocol.Error) {
	h := a.connection.handler
	o := &overflow{appender: a, memory: h.config.Gate.NewReservation(admission.Edit), excess: h.newExcessReservation()}
	defer o.memory.Release()
	defer o.excess.Release()
	a.renewAuthor()
	for refusalCount, progressAt := 0, time.Now(); refusalCount < overflowAttemptCount; {
		edits, isFinishing := a.takeAllUpdates()
		o.addEdits(edits[len(o.edits):])
		if failure = o.storeUpdates(); failure == nil {
			a.dropUpdates(len(o.edits))
		}
		isFull := failure.GetCode() == protocol.CodeDocumentTooLarge
		if isFull {
			a.connection.sendWarning(failure)
			refusalCount, progressAt = refusalCount+1, time.Now()
		}
		if isFull && isFinishing || !isFull && !failure.GetRetryable() || time.Since(progressAt) > h.config.Limits.RetryTimeout {
			break
		}
		select {
		case <-time.After(h.config.Limits.RefusalDelay / overflowAttemptCount):
		case <-h.ctx.Done():
			return failure
		}
	}
	return failure
}

// addEdits closes the connection if the memory budget has no room, which ends its input.
func (o *overflow) addEdits(edits [][]byte) {
	for _, data := range edits {
		o.edits = append(o.edits, data)
		o.decodedBytes += yjs.ParseValidUpdate(data).MemoryBytes()
		if failure := o.memory.TryResize(o.decodedBytes); failure != nil {
			o.excess.Resize(o.excess.GetSizeBytes() + computeHeldBytes(data))
			o.appender.connection.closeWithError(failure)
		}
	}
}

func (o *overflow) storeUpdates() *protocol.Error {
	c := o.appender.connection
	release := c.handler.config.Compaction.AdmitInput(protocol.MaxDocumentBytes)
	cloned := c.room.cloneDocument()
	updates := make([]*yjs.Update, len(o.edits))
	for index, data := range o.edits {
		updates[index] = yjs.ParseValidUpdate(data)
	}
	request, failure := cloned.PlanAppend(updates...)
	release()
	if failure != nil || bytes.Equal(request.Edits[0], emptyUpdate) {
		return failure
	}
	storedBytes := cloned.StoredBytes + len(request.Edits[0])
	failure = o.appender.appendSynchronously(request)
	if failure == nil && storedBytes > protocol.MaxDocumentBytes {
		c.handler.config.Compaction.CompactFullDocument(c.room.documentID)
	}
	return failure
}

// appendSynchronously requires that no other edit is in flight.
func (a *appender) appendSynchronously(request *wire.Append) *protocol.Error {
	request.KnownSeq, request.IsFirstUnacknowledged = new(a.connection.room.inbox.knownSeq.Load()), true
	select {
	case response := <-a.sendAppend(request, a.firstClientSeq):
		a.firstClientSeq++
		if response.Error != nil {
			a.renewAuthor()
		}
		return problem.FromWire(response.Error)
	case <-a.connection.handler.ctx.Done():
		return errShuttingDown
	}
}

// renewAuthor abandons a client ID whose refused edits may still be on their way to the owner.
func (a *appender) renewAuthor() {
	a.clientID.Store(new(generateClientID()))
	a.firstClientSeq = 1
}

func (r *room) cloneDocument() *compaction.MergedDocument {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	clone := r.merged
	clone.Content = *r.merged.Content.Clone()
	return &clone
}
