package document

import (
	"github.com/bivane/fabric/internal/format/wire"
)

// maxWindowBytes ends the client windows of one response.
const maxWindowBytes = 1 << 20

// addClientWindows adds the next client windows to the response to a backup's read.
func (s *Split) addClientWindows(request *wire.Backup, response *wire.Response) {
	response.Clients, response.MoreClients = s.clients.listHistories(request.AfterClientId)
	response.ExpiredSeq, response.ExpiredRequestSeq = s.clients.getExpiredSeq(), s.state.ClientRetention.GetExpiredRequests().GetSeq()
}

// listHistories returns the stored windows after afterClientID. The first call also returns those in
// memory, before the others, so a client may appear twice.
func (t *clientTable) listHistories(afterClientID *string) (histories []*wire.ClientHistory, hasMore bool) {
	start := clientPrefix
	if afterClientID != nil {
		start += *afterClientID + "\x00"
	} else {
		for _, author := range t.active {
			histories = append(histories, author.buildHistory())
		}
	}
	sizeBytes := 0
	t.values.Scan(start, clientPrefix+"\xff", func(name, value []byte) bool {
		histories = append(histories, decodeClient(name, value).buildHistory())
		sizeBytes += histories[len(histories)-1].SizeVT() + editOverheadBytes
		return sizeBytes < maxWindowBytes
	})
	return histories, sizeBytes >= maxWindowBytes
}
