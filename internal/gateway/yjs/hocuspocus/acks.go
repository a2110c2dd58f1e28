package hocuspocus

// ackRun is the acks of consecutive messages.
type ackRun struct {
	count int
	// completesSync is set if they include the sync step 2 that ends a handshake, which has the client's offline edits.
	completesSync bool
	// position is the argument of room.Transport.HandleAccepted.
	position uint64
}

func (r *ackRun) add(other ackRun) {
	r.count, r.completesSync = r.count+other.count, r.completesSync || other.completesSync
}

// ackQueue holds the acks that a channel owes. Each lowers the provider's count of unsynced changes by one.
type ackQueue struct {
	// unaccepted follows accepted, whose positions ascend.
	unaccepted     ackRun
	accepted       []ackRun
	storedPosition uint64
	// hasDownload is set once the client has been sent the document in its last handshake. A count of 0 sets "synced", so no ack precedes that.
	hasDownload bool
	// defersSync is set while "synced" waits for the run with completesSync.
	defersSync bool
	// hasUnstorable is set once a viewer has changed its document.
	hasUnstorable bool
	// isCountUnknown is set if an ack may have crossed the provider's last reset of its count. Each further one could lower it too far.
	isCountUnknown bool
}

func (q *ackQueue) accept(position uint64) {
	switch last := len(q.accepted) - 1; {
	case q.unaccepted == ackRun{}:
	case last >= 0 && q.accepted[last].position == position:
		q.accepted[last].add(q.unaccepted)
	default:
		q.unaccepted.position = position
		q.accepted = append(q.accepted, q.unaccepted)
	}
	q.unaccepted = ackRun{}
}

// takeDue removes the acks of stored updates. The result has completesSync if "synced" has waited for them.
func (q *ackQueue) takeDue() (due ackRun) {
	for q.hasDownload && len(q.accepted) > 0 && q.accepted[0].position <= q.storedPosition {
		due.add(q.accepted[0])
		q.accepted = q.accepted[1:]
	}
	due.completesSync = due.completesSync && q.defersSync
	q.defersSync = q.defersSync && !due.completesSync
	return due
}

// restart follows a sync step 1. It forgets the acks that the provider no longer counts.
func (q *ackQueue) restart(defersSync, isCountUnknown bool) (droppedCount int) {
	droppedCount = q.unaccepted.count
	for _, run := range q.accepted {
		droppedCount += run.count
	}
	*q = ackQueue{storedPosition: q.storedPosition, defersSync: q.defersSync || defersSync, isCountUnknown: isCountUnknown}
	return droppedCount
}

func (q *ackQueue) isEmpty() bool { return len(q.accepted) == 0 && q.unaccepted == ackRun{} }
