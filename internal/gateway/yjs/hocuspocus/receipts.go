package hocuspocus

import (
	"maps"
	"sync"
	"time"

	"github.com/bivane/fabric/internal/gateway/socket"
)

const (
	// receiptDelay precedes the ping for an ack. A browser answers a ping before its page has handled the earlier messages.
	receiptDelay = 350 * time.Millisecond
	// maxPingPostponements lets the acks of a typist share a ping.
	maxPingPostponements = 8
)

// ackReceipts has the addresses whose acks the client may not have handled yet.
//
// A provider sets its count to 1 before each sync step 1. An ack that is on its way then lowers the new count, also if it
// was for a provider that this one has replaced. In version 2 the count would stay too low until the next reconnect.
type ackReceipts struct {
	mutex sync.Mutex
	// The next pong confirms pinged, which is nil while no ping is due. recent has the addresses of later acks.
	pinged, recent map[string]struct{}
}

func (r *ackReceipts) isAwaited(address string) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	_, isPinged := r.pinged[address]
	_, isRecent := r.recent[address]
	return isPinged || isRecent
}

// awaitReceipt follows each ack.
func (m *multiplexer) awaitReceipt(address string) {
	r := &m.receipts
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.recent == nil {
		r.recent = map[string]struct{}{}
	}
	r.recent[address] = struct{}{}
	if r.pinged == nil {
		m.schedulePing(0)
	} else if len(r.recent) > 2*maxChannels {
		m.conn.CloseOutput(socket.CloseTryAgainLater, "the client does not answer pings")
	}
}

// schedulePing adds the recent acks to the next ping. It requires receipts.mutex.
func (m *multiplexer) schedulePing(postponementCount int) {
	r := &m.receipts
	maps.Copy(r.recent, r.pinged)
	r.pinged, r.recent = r.recent, nil
	time.AfterFunc(receiptDelay, func() { m.sendPing(postponementCount) })
}

func (m *multiplexer) sendPing(postponementCount int) {
	r := &m.receipts
	r.mutex.Lock()
	if r.recent != nil && postponementCount < maxPingPostponements {
		defer r.mutex.Unlock()
		m.schedulePing(postponementCount + 1)
		return
	}
	r.mutex.Unlock()
	if m.waitUntilReceived() != nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.pinged = nil; r.recent != nil {
		m.schedulePing(0)
	}
}

func (m *multiplexer) waitUntilReceived() error {
	m.receiptMutex.Lock()
	defer m.receiptMutex.Unlock()
	return m.conn.WaitUntilReceived()
}
