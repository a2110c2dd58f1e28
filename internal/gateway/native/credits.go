package native

import (
	"sync"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/host/admission"
)

const (
	// maxRequests is announced in Hello, and the client libraries queue the rest.
	maxRequests = 1000
	// maxUpdateBytes bounds the unanswered Yjs updates of a connection, unless there is only one.
	maxUpdateBytes = 32 << 20
)

// requestCredits bounds the unanswered Requests of a connection. The excess is refused, because waiting
// for a credit would stop the reader, and with it the edits behind the Request. It is safe for concurrent use.
type requestCredits struct {
	mutex                     sync.Mutex
	requestCount, updateBytes int
}

// take admits a Request with an update of updateBytes, which may be 0. Unless it refuses, release must follow.
func (r *requestCredits) take(updateBytes int) *protocol.Error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	// A client may use a credit as soon as it has read an answer, which precedes release.
	const marginCount = 16
	if r.requestCount >= maxRequests+marginCount || updateBytes > 0 && r.updateBytes > 0 && r.updateBytes+updateBytes > maxUpdateBytes {
		refusal := protocol.NewError(protocol.CodeOverloaded,
			"the connection has %d unanswered requests with %d bytes of updates; the limits are %d and %d", r.requestCount, r.updateBytes, maxRequests, maxUpdateBytes)
		refusal.RetryAfterMs = uint32(admission.MaxDelay.Milliseconds() / 2)
		return refusal
	}
	r.requestCount, r.updateBytes = r.requestCount+1, r.updateBytes+updateBytes
	return nil
}

func (r *requestCredits) release(updateBytes int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.requestCount, r.updateBytes = r.requestCount-1, r.updateBytes-updateBytes
}
