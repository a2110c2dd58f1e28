package document

import (
	"cmp"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
)

// A backup reads the stored windows in the order of their IDs, and then those that have changed meanwhile, in the
// order of their last edits. Its last response thus leaves every window up to date, whatever snapshots have replaced.

const (
	// maxWindowBytes ends the client windows of one response.
	maxWindowBytes = 1 << 20
	// The record of changed clients ends at this size, or when no backup has read for clientChangesTimeout.
	maxChangedClientCount = 256 << 10
	clientChangesTimeout  = time.Minute
)

// clientChanges has the last seq of each client with an edit after startSeq. It is only in one replica's memory.
type clientChanges struct {
	startSeq uint64
	lastSeqs map[string]uint64
	readAt   time.Duration
}

func (t *clientTable) recordChange(clientID string, seq uint64) {
	if t.changes == nil {
		return
	}
	if t.changes.lastSeqs[clientID] = seq; len(t.changes.lastSeqs) > maxChangedClientCount {
		t.changes = nil
	}
}

func (t *clientTable) expireChanges(now time.Duration) {
	if t.changes != nil && now-t.changes.readAt > clientChangesTimeout {
		t.changes = nil
	}
}

// windowPage collects the windows of one response.
type windowPage struct {
	histories []*wire.ClientHistory
	sizeBytes int
}

func (p *windowPage) addWindow(author *client) {
	history := author.buildHistory()
	p.histories = append(p.histories, history)
	p.sizeBytes += history.SizeVT() + editOverheadBytes
}

func (p *windowPage) isFull() bool { return p.sizeBytes >= maxWindowBytes }

// addClientWindows adds the next client windows to the response to a backup's read. A client may appear more than once.
func (s *Split) addClientWindows(request *wire.Backup, response *wire.Response) {
	t, page, next := &s.clients, &windowPage{}, request.CloneVT()
	isFirst := request.AfterClientId == nil
	if isFirst {
		// The store may lack the last edits of these clients. They do not count toward the page's size.
		for _, author := range t.active {
			page.histories = append(page.histories, author.buildHistory())
		}
		next.ChangedAfterSeq = s.state.Seq
	}
	t.addStoredWindows(page, next)
	if isFirst && page.isFull() && t.changes == nil {
		t.changes = &clientChanges{startSeq: s.state.Seq, lastSeqs: map[string]uint64{}}
	}
	if t.changes != nil && t.changes.startSeq <= next.ChangedAfterSeq {
		t.changes.readAt = s.env.Clock.Now()
		t.addChangedWindows(page, next)
	} else if !isFirst {
		// A list that another owner has begun proves nothing: it lacks the clients that changed again after its position.
		next.ChangedAfterSeq = 0
	}
	response.Clients, response.MoreClients, response.NextBackup = page.histories, page.isFull(), next
	if !response.MoreClients {
		response.ParkedUpdates = s.listParkedUpdates()
	}
	response.ExpiredSeq, response.ExpiredRequestSeq = t.getExpiredSeq(), s.state.ClientRetention.GetExpiredRequests().GetSeq()
}

// addStoredWindows fills page with the windows after position.AfterClientId, and advances that.
func (t *clientTable) addStoredWindows(page *windowPage, position *wire.Backup) {
	start := clientPrefix
	if position.AfterClientId != nil {
		start += *position.AfterClientId + "\x00"
	}
	t.values.Scan(start, clientPrefix+"\xff", func(name, value []byte) bool {
		stored := decodeClient(name, value)
		page.addWindow(stored)
		position.AfterClientId = &stored.id
		return !page.isFull()
	})
}

// addChangedWindows fills page with the windows that have changed after position.ChangedAfterSeq, and advances that.
func (t *clientTable) addChangedWindows(page *windowPage, position *wire.Backup) {
	if page.isFull() {
		return
	}
	lastSeqs := t.changes.lastSeqs
	var clientIDs []string
	for clientID, lastSeq := range lastSeqs {
		if lastSeq > position.ChangedAfterSeq {
			clientIDs = append(clientIDs, clientID)
		}
	}
	slices.SortFunc(clientIDs, func(a, b string) int { return cmp.Compare(lastSeqs[a], lastSeqs[b]) })
	for _, clientID := range clientIDs {
		page.addWindow(t.findClient(clientID))
		if position.ChangedAfterSeq = lastSeqs[clientID]; page.isFull() {
			return
		}
	}
}
