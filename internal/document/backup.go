package document

import (
	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/wire"
)

// maxWindowBytes ends the client windows of one response.
const maxWindowBytes = 1 << 20

// addClientWindows adds the next client windows to the response to a backup's read.
func (s *Split) addClientWindows(request *wire.Backup, response *wire.Response) {
	response.Clients, response.MoreClients = s.clients.listHistories(request.AfterClientId)
	response.ExpiredSeq = s.clients.getExpiredSeq()
}

// listHistories returns the stored windows after afterClientID. The first call also returns those in
// memory, before the others, so a client may appear twice.
func (t *clientTable) listHistories(afterClientID *string) (histories []*wire.ClientHistory, hasMore bool) {
	addHistory := func(clientID string, window *wire.ClientWindow) {
		histories = append(histories, &wire.ClientHistory{
			ClientId: clientID, LastClientSeq: window.LastClientSeq, Seqs: window.Seqs, Hashes: window.Hashes, Subject: window.Subject,
			IsExpirable: window.IsExpirable,
		})
	}
	start := clientPrefix
	if afterClientID != nil {
		start += *afterClientID + "\x00"
	} else {
		for _, author := range t.active {
			addHistory(author.id, author.buildWindow())
		}
	}
	sizeBytes := 0
	t.values.Scan(start, clientPrefix+"\xff", func(name, value []byte) bool {
		addHistory(string(name[len(clientPrefix):]), disk.Decode[wire.ClientWindow](value))
		sizeBytes += len(name) + len(value) + editOverheadBytes
		return sizeBytes < maxWindowBytes
	})
	return histories, sizeBytes >= maxWindowBytes
}
