package document

import (
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/serving/service"
)

// maxUnindexedClients is the number of active clients that are found without a map.
const maxUnindexedClients = 4

// clientTable holds the windows of a split's clients. Those that changed since the checkpoint before
// the last are in memory, and the others only in the store.
type clientTable struct {
	values Values
	// state is the split's applied state, whose ClientCounts points to counts.
	state            *wire.DocumentState
	counts           wire.ClientCounts
	unsweptEditCount int
	// absentMask is wire.DocumentState.AbsentClientMask. It saves most new clients a read of the store.
	absentMask uint64
	// active is in a deterministic order, and byID indexes all but its first maxUnindexedClients.
	active       []*client
	byID         map[string]*client
	inlineActive [2]*client
	// changes is nil unless a backup needs several responses for the windows.
	changes *clientChanges
}

type client struct {
	id string
	// subject is that of the last accepted edit, and appliedSubject that of the last applied one.
	subject, appliedSubject string
	// The client_seqs of the last accepted edit and of the last applied one, or 0 without one.
	acceptedClientSeq, appliedClientSeq uint64
	// sharedClientSeq is wire.ClientWindow.SharedClientSeq. It has no meaning without a subject.
	sharedClientSeq uint64
	// receipts holds the window, oldest first, and then the acceptedCount edits that the owner has
	// numbered and not yet applied.
	receipts      []receipt
	acceptedCount int
	isActive      bool
	// isExpirable is wire.ClientWindow.IsExpirable.
	isExpirable bool
	// isSharedUnknown is set if a subject claimed the window in disk format 3, which did not record sharedClientSeq.
	isSharedUnknown bool
	// isStored is set while the store has the window of an active client.
	isStored bool
}

// receipt is what a window has of one edit. hash is 0 if disk format 3 has dropped it.
type receipt struct {
	seq, hash uint64
}

func (t *clientTable) findClient(clientID string) *client {
	found := t.loadClient(clientID)
	t.applyRetention(found)
	return found
}

func (t *clientTable) loadClient(clientID string) *client {
	for _, candidate := range t.active[:min(len(t.active), maxUnindexedClients)] {
		if candidate.id == clientID {
			return candidate
		}
	}
	if found := t.byID[clientID]; found != nil {
		return found
	}
	loaded := &client{id: clientID}
	if t.absentMask&getClientBit(clientID) == 0 {
		stored, _ := t.values.Get(clientPrefix + clientID)
		loaded.setWindow(disk.Decode[wire.ClientWindow](stored))
	}
	return loaded
}

func getClientBit(clientID string) uint64 { return 1 << (xxhash.Sum64String(clientID) % 64) }

// activateClient keeps a client in memory, and has the next checkpoint write its window.
func (t *clientTable) activateClient(changed *client) {
	changed.isStored = false
	if changed.isActive {
		return
	}
	if t.active == nil {
		t.active = t.inlineActive[:0]
	}
	changed.isActive, t.active = true, append(t.active, changed)
	if len(t.active) > maxUnindexedClients {
		if t.byID == nil {
			t.byID = map[string]*client{}
		}
		t.byID[changed.id] = changed
	}
}

func (t *clientTable) recordAccepted(author *client, edit *wire.Edit, isLarge bool) {
	t.activateClient(author)
	author.receipts = append(author.receipts, receipt{edit.Seq, hashLoggedData(edit.Data, isLarge)})
	author.acceptedCount++
	if author.subject == "" && edit.Subject != "" {
		author.sharedClientSeq, author.isSharedUnknown = author.acceptedClientSeq, false
	}
	author.subject, author.acceptedClientSeq = edit.Subject, edit.ClientSeq
}

// recordApplied returns an error if edit does not continue its client's window (I4). The edit is committed, so the
// window then starts again with it. A panic would stop every replica, and again at each start.
func (t *clientTable) recordApplied(edit *wire.Edit, isExpirable, isLarge bool) (violation error) {
	author := t.findClient(edit.ClientId)
	isStart, previousBytes := author.appliedClientSeq == 0, author.getPermanentBytes()
	if edit.ClientSeq != author.appliedClientSeq+1 && (!isStart || !t.canStartAnywhere(author.id) && !t.isCopied(edit.Seq)) {
		violation = fmt.Errorf("edit %d violates I4: it has client_seq %d, but the last applied one is %d", edit.Seq, edit.ClientSeq, author.appliedClientSeq)
		author.clearWindow()
		isStart = true
	}
	if author.acceptedCount == 0 {
		t.recordAccepted(author, edit, isLarge)
	}
	author.acceptedCount--
	author.appliedClientSeq, author.appliedSubject = edit.ClientSeq, edit.Subject
	author.isExpirable = isExpirable && (isStart || author.isExpirable)
	switch appliedCount := len(author.getApplied()); {
	case appliedCount > service.ClientWindowSize:
		author.receipts = author.receipts[appliedCount-service.ClientWindowSize:]
	case appliedCount > trimmedWindowSize && author.isExpirable:
		t.counts.UntrimmedCount++
	}
	t.counts.PermanentBytes += max(author.getPermanentBytes(), previousBytes) - previousBytes
	t.unsweptEditCount++
	t.recordChange(author.id, edit.Seq)
	return violation
}

// canStartAnywhere reports whether a window of clientID may start above client_seq 1, because it continues
// an expired window or the shared edits of another.
func (t *clientTable) canStartAnywhere(clientID string) bool {
	return t.getForgottenSeq(clientID) > 0 || service.IsAlias(clientID)
}

func (t *clientTable) discardAccepted() {
	for _, author := range t.active {
		author.receipts, author.acceptedCount = author.getApplied(), 0
		author.subject, author.acceptedClientSeq = author.appliedSubject, author.appliedClientSeq
	}
}

// writeWindows stores the changed windows, and removes the others from memory.
func (t *clientTable) writeWindows() {
	active := slices.Clone(t.active)
	t.active, t.byID = nil, nil
	clear(t.inlineActive[:])
	for _, author := range active {
		author.isActive = false
		if !author.isStored {
			t.applyRetention(author)
			t.storeWindow(author)
			t.activateClient(author)
			author.isStored = author.acceptedCount == 0
		}
	}
}

func (t *clientTable) storeWindow(author *client) {
	if author.appliedClientSeq == 0 {
		t.values.Delete(clientPrefix + author.id)
		return
	}
	t.values.Set(clientPrefix+author.id, disk.Encode(author.buildWindow()))
	t.absentMask &^= getClientBit(author.id)
}

// getLastSeq returns the seq of the last applied edit, or 0 without one.
func (c *client) getLastSeq() uint64 {
	if applied := c.getApplied(); len(applied) > 0 {
		return applied[len(applied)-1].seq
	}
	return 0
}

// clearWindow forgets the applied edits.
func (c *client) clearWindow() {
	c.receipts = c.receipts[len(c.getApplied()):]
	c.appliedClientSeq, c.appliedSubject, c.isExpirable = 0, "", false
	if c.acceptedCount == 0 {
		c.acceptedClientSeq, c.subject = 0, ""
	}
}

func (c *client) getApplied() []receipt { return c.receipts[:len(c.receipts)-c.acceptedCount] }

func (c *client) getNextClientSeq() uint64 { return c.acceptedClientSeq + 1 }

// findReceipt returns the receipt of an earlier edit, or false if it has left the window or has no hash.
func (c *client) findReceipt(clientSeq uint64) (receipt, bool) {
	age := c.getNextClientSeq() - clientSeq
	if age > uint64(len(c.receipts)) {
		return receipt{}, false
	}
	found := c.receipts[len(c.receipts)-int(age)]
	return found, found.hash != 0
}

// matchesData also accepts the plain hash of the logged data, which disk format 3 and a rebuilt window have.
func (r receipt) matchesData(data []byte) bool {
	logged := getLoggedData(data)
	return r.hash == hashLoggedData(logged, isLargeEdit(data)) || r.hash == xxhash.Sum64(logged)
}
