package host

import (
	"errors"
	"time"
)

// ErrNoObject is wrapped by the error for a key that an ObjectStore lacks.
var ErrNoObject = errors.New("no such object")

// StoredAtFunc returns the time of an object's last write, by its store's clock and rounded up. It may block.
type StoredAtFunc func() time.Time

// ObjectStore holds the objects of the archive. Its methods block, and are safe for concurrent use, so the event loop
// calls them through Environment.RunBlocking. A write that has failed may still take effect, also later.
type ObjectStore interface {
	// PutObject replaces the object at key atomically and durably.
	PutObject(key string, data []byte) error
	// GetObjects reads several objects at once.
	GetObjects(keys []string) ([][]byte, error)
	// ScanKeys visits, in order, the keys that have prefix and follow afterKey, until visit returns false.
	ScanKeys(prefix, afterKey string, visit func(key string, getStoredAt StoredAtFunc) bool) error
	// DeleteObjects ignores the keys that have no object.
	DeleteObjects(keys []string) error
}
