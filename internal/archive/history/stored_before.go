package history

import (
	"time"

	"github.com/bivane/fabric/internal/host"
)

// HideLaterObjects returns store without the keys that it has received at or after limit. Any node may upload an object with
// any time in its name, so only the store's own clock can exclude those of a stolen one.
func HideLaterObjects(store host.ObjectStore, limit time.Time) host.ObjectStore {
	return earlierStore{store, limit}
}

type earlierStore struct {
	host.ObjectStore
	limit time.Time
}

func (s earlierStore) ScanKeys(prefix, afterKey string, visit func(string, host.StoredAtFunc) bool) error {
	return s.ObjectStore.ScanKeys(prefix, afterKey, func(key string, getStoredAt host.StoredAtFunc) bool {
		return !getStoredAt().Before(s.limit) || visit(key, getStoredAt)
	})
}
