package replication

import (
	"slices"

	"github.com/bivane/fabric/internal/consensus/raft"
	"github.com/bivane/fabric/internal/format/prefetch"
	"github.com/bivane/fabric/internal/host"
)

// The delivery of prefetchDistance responses takes longer than a cache miss.
const prefetchDistance = 2

// responseQueue holds the votes and the answers to appends of all replicas until the writes that they
// promise are durable (I2). The responses of one turn share one sync.
type responseQueue struct {
	disk *host.Disk
	// A sync has been requested for the first syncingCount responses.
	responses    []queuedResponse
	syncingCount int
}

type queuedResponse struct {
	raft.Response
	replica *Replica
}

// addResponse merges the consecutive acknowledgements of one replica and turn.
func (q *responseQueue) addResponse(r *Replica, response *raft.Response) {
	if unsynced := q.responses[q.syncingCount:]; r.responseIndex < len(unsynced) && response.IsAcknowledgement() {
		if last := &unsynced[r.responseIndex]; last.replica == r && last.To == response.To && last.Term == response.Term && last.IsAcknowledgement() {
			last.Index = max(last.Index, response.Index)
			return
		}
	}
	r.responseIndex = len(q.responses) - q.syncingCount
	q.responses = append(q.responses, queuedResponse{*response, r})
}

// requestSync runs at the end of each turn.
func (q *responseQueue) requestSync() {
	count := len(q.responses) - q.syncingCount
	if count == 0 {
		return
	}
	q.syncingCount += count
	q.disk.AfterSync(func() {
		// A delivery may add responses, and so move the array.
		for index := range count {
			if next := index + prefetchDistance; next < count {
				prefetch.Object(q.responses[next].replica)
			}
			q.responses[index].deliverResponse()
		}
		q.responses = slices.Delete(q.responses, 0, count)
		q.syncingCount -= count
	})
}

// deliverResponse may follow the unloading of the replica, because a sync can take arbitrarily long. A
// promise to another replica still holds then. The replica's own campaign or leadership has ended.
func (q *queuedResponse) deliverResponse() {
	switch r := q.replica; {
	case q.To != r.ID():
		r.sender.sendResponse(&q.Response)
	case !r.isUnloaded:
		r.core.HandleOwnResponse(&q.Response)
		r.finishStep()
	}
}
