package document

import (
	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/wire"
)

// Backup replies with the next client windows, and after the last ones with the first page.
func (s *Split) Backup(request *wire.Backup, reply func(*wire.Response)) {
	s.confirmRead(&wire.Read{}, reply, func(assembled *assembly) *wire.Response {
		clients, hasMore := s.clients.listHistories(request.AfterClientId)
		read := &wire.Read{}
		if hasMore {
			read.Limit = new(uint32(0))
		}
		page := s.readPage(read, assembled)
		if shared := page.Snapshot; shared != nil {
			page.Snapshot = &wire.Snapshot{Seq: shared.Seq, Data: shared.Data, IsOpaque: s.state.IsSnapshotOpaque}
		}
		return &wire.Response{Clients: clients, MoreClients: hasMore, Page: page}
	})
}

// listHistories returns the stored windows after afterClientID. The first call also returns those in
// memory, before the others, so a client may appear twice.
func (t *clientTable) listHistories(afterClientID *string) (histories []*wire.ClientHistory, hasMore bool) {
	addHistory := func(clientID string, window *wire.ClientWindow) {
		histories = append(histories, &wire.ClientHistory{
			ClientId: clientID, LastClientSeq: window.LastClientSeq, Seqs: window.Seqs, Hashes: window.Hashes, Subject: window.Subject,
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
		return sizeBytes < maxPageBytes
	})
	return histories, sizeBytes >= maxPageBytes
}
