package pending

import (
	"maps"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
)

// Entry holds the unstored updates of one closed connection. Each is a valid Yjs v1 update.
type Entry struct {
	DocumentID, Subject string
	IsBot, KeepsDeleted bool
	// Residency is the document's label, or empty.
	Residency string
	// IsForeign is set if the node has found out only after the handshake that it may lack the document's label. The entry then stays in memory.
	IsForeign bool
	// HistoryID is the history against which Accepted was checked, or 0 if the client has seen none on this connection.
	HistoryID uint64
	ClosedAt  time.Time
	// Accepted precedes the backlog, and is stored without a check of its dependencies. It may have a sync step 2,
	// which also holds the structs of other clients that are pending in the sender's Y.Doc. So it is never parked.
	Accepted [][]byte
	Backlog
}

// CountBytes returns the size of the entry's updates.
func (e *Entry) CountBytes() (sizeBytes int) {
	for _, data := range slices.Concat(e.Accepted, e.Held) {
		sizeBytes += len(data)
	}
	return sizeBytes
}

func (e *Entry) getFlags() uint32 {
	if e.KeepsDeleted {
		return wire.FlagYjs | wire.FlagKeepDeleted
	}
	return wire.FlagYjs
}

// HoldAccepted makes every update wait for its dependencies, which a restore or a revival may have lost.
func (e *Entry) HoldAccepted() { e.Accepted, e.Held = nil, slices.Concat(e.Accepted, e.Held) }

// takeReady removes the updates that document has or may get now, and returns the edits for the latter.
func (e *Entry) takeReady(document Document) (edits [][]byte) {
	accepted := yjs.StateVector{}
	for _, data := range e.Accepted {
		if update := document.Subtract(yjs.ParseValidUpdate(data)); !update.IsEmpty() {
			extension, _ := document.ExtendVector(accepted, update)
			maps.Copy(accepted, extension)
			edits = append(edits, update.Encode())
		}
	}
	e.Accepted = nil
	return append(edits, e.TakeReady(document, accepted)...)
}

// isReleasedAtOnce reports whether the held updates wait only for the claim and for the dependencies of the first.
// Otherwise they must not be parked, as one update: two tabs that share their changes would each wait for the other's
// first update in order to store their second.
func (e *Entry) isReleasedAtOnce(document Document) bool {
	assumed := yjs.StateVector{}
	maps.Copy(assumed, e.Claimed)
	for client, clock := range yjs.ParseValidUpdate(e.Held[0]).GetEndClocks() {
		assumed[client] = max(assumed[client], clock)
	}
	rest := Backlog{Held: e.Held[1:]}
	count, _, _ := rest.findCompletePrefix(document, assumed)
	return count == len(rest.Held)
}
