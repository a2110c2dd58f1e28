package replication

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/host"
)

type readCountingStore struct {
	host.Store
	readCount int
}

func (s *readCountingStore) Get(key []byte) ([]byte, bool) {
	s.readCount++
	return s.Store.Get(key)
}

func TestMetadataOfTheBootScanIsCachedUntilItExpires(t *testing.T) {
	f := newFixture(t)
	env := f.engine.env
	restarted := NewEngine(env, f.engine.links, f.host)
	store := &readCountingStore{Store: env.Disk.Store}
	env.Disk.Store = store
	require.Equal(t, f.ID(), restarted.FindState(f.key).ReplicaId)
	require.Zero(t, store.readCount)

	restarted.states.purgeTimer.Reset(0)
	env.Clock.RunTimers()
	require.Equal(t, f.ID(), restarted.FindState(f.key).ReplicaId)
	require.Equal(t, 1, store.readCount)
}
