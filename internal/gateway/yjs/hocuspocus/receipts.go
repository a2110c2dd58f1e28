package hocuspocus

import (
	"sync"
	"time"

	"github.com/bivane/fabric/internal/gateway/socket"
)

// receiptDelay precedes the ping for an ack. A browser answers a ping before its page has handled the earlier messages.
const receiptDelay = 250 * time.Millisecond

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
		m.schedulePing()
	} else if len(r.recent) > 2*maxChannels {
		m.conn.CloseOutput(socket.CloseTryAgainLater, "the client does not answer pings")
	}
}

// schedulePing requires receipts.mutex.
func (m *multiplexer) schedulePing() {
	r := &m.receipts
	if r.pinged, r.recent = r.recent, nil; r.pinged == nil {
		return
	}
	time.AfterFunc(receiptDelay, func() {
		if m.waitUntilReceived() == nil {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			m.schedulePing()
		}
	})
}

func (m *multiplexer) waitUntilReceived() error {
	m.receiptMutex.Lock()
	defer m.receiptMutex.Unlock()
	return m.conn.WaitUntilReceived()
}
