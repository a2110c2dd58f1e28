package world

import (
	"time"

	"github.com/bivane/fabric/internal/host"
)

// The CPU time of each operation on one core of a server. journal/decisions/simulated-overload.md compares their
// sums with real nodes. A timer costs only what it reads, writes and sends.
const (
	// wakeUpCost includes the system call that reads a socket.
	wakeUpCost = 15 * time.Microsecond
	eventCost  = 2 * time.Microsecond
	// MessageCost is that of handling one message of a peer or a client.
	MessageCost     = 8 * time.Microsecond
	sentMessageCost = 3 * time.Microsecond
	// WriteCost is that of one write to a socket.
	WriteCost = 15 * time.Microsecond
	// HandshakeCost is what each end spends on a new TLS connection.
	HandshakeCost  = 500 * time.Microsecond
	keyCost        = 2 * time.Microsecond
	scannedKeyCost = 300 * time.Nanosecond
	syncCost       = 25 * time.Microsecond
)

// GetBytesCost returns the cost of encoding and encrypting bytes, of the reverse, or of storing them.
func GetBytesCost(byteCount int) time.Duration { return time.Duration(byteCount) * time.Nanosecond }

// meteredStore charges the event loop for its use of the store.
type meteredStore struct {
	host.Store
	loop *eventLoop
}

func (s meteredStore) Get(key []byte) ([]byte, bool) {
	value, found := s.Store.Get(key)
	s.loop.addCost(keyCost + GetBytesCost(len(value)))
	return value, found
}

func (s meteredStore) Scan(start, end []byte, visit func(key, value []byte) bool) {
	s.loop.addCost(keyCost)
	s.Store.Scan(start, end, func(key, value []byte) bool {
		s.loop.addCost(scannedKeyCost + GetBytesCost(len(value)))
		return visit(key, value)
	})
}

func (s meteredStore) Set(key, value []byte) {
	s.loop.addCost(keyCost + GetBytesCost(len(value)))
	s.Store.Set(key, value)
}

func (s meteredStore) Delete(key []byte) {
	s.loop.addCost(keyCost)
	s.Store.Delete(key)
}

func (s meteredStore) Commit(syncID uint64) {
	if syncID != 0 {
		s.loop.addCost(syncCost)
	}
	s.Store.Commit(syncID)
}
