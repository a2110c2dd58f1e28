package replication

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/consensus/raft"
	"github.com/bivane/fabric/internal/format/wire"
)

func TestOnlyTheNextLoadUsesACachedTailWithinTheLimit(t *testing.T) {
	for dataBytes, expectedTerm := range map[int]uint64{1: 2, maxCachedTailBytes: 3} {
		env := newFixture(t).engine.env
		cache, state := newTailCache(env), &wire.ReplicaState{StorageId: 9, CheckpointTerm: 1, CheckpointIndex: 1, HasTail: true}
		stored := newLogStore(env.Disk, state)
		stored.writeEntries([]*wire.Entry{{Term: 2, Index: 2, Data: make([]byte, dataBytes)}}, 1, nil)
		require.Equal(t, raft.Position{Term: 2, Index: 2}, cache.summarizeTail(state).last)
		// The changed term reveals which reads reach the store.
		stored.writeEntries([]*wire.Entry{{Term: 3, Index: 2}}, 2, nil)
		require.Equal(t, expectedTerm, cache.takeEntries(state)[0].Term)
		require.EqualValues(t, 3, cache.takeEntries(state)[0].Term)
		require.EqualValues(t, 3, cache.summarizeTail(state).last.Term)
	}
}
