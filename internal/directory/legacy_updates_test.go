package directory

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

// The expected groups are those of release 0.3.0 even where it is wrong, because the replicas of a shard must agree.
func TestUpdateWithoutLineageRegistersTheGroupThatRelease030Does(t *testing.T) {
	newRestore := func(groupID uint64, lost *wire.Record, generation uint64) *wire.Record {
		record := location.NewReplacement(groupID, []*wire.Member{{}}, lost, generation)
		record.Configuration.CreatedByRestore = true
		return record
	}
	first, unrelated := location.NewRecord(1, []*wire.Member{{}}), location.NewRecord(5, []*wire.Member{{}})
	unnamed := newRestore(2, nil, 1) // Release 0.2.0 did not name the group that a restore replaced.
	for name, test := range map[string]struct {
		registered, update *wire.Record
		expectedGroupID    uint64
	}{
		"a second restore": {first, newRestore(3, unnamed, 2), 3},
		"a second restore against one after a revival":   {newRestore(4, nil, generationsPerRevival), newRestore(3, unnamed, 2), 4},
		"a second restore after a revival":               {first, newRestore(3, unnamed, generationsPerRevival), 1},
		"a restore after a revival that names its group": {first, newRestore(3, first, generationsPerRevival), 3},
		"a restore of another document":                  {unrelated, unnamed, 2},
		"another creation":                               {first, unrelated, 1},
	} {
		shard, key := newFollowerShard(t), location.DocumentKey("notes")
		shard.applyCommand(&wire.ShardCommand{Create: &wire.KeyedRecord{Key: key, Record: test.registered}})
		shard.applyCommand(&wire.ShardCommand{Updates: []*wire.KeyedRecord{{Key: key, Record: test.update}}})
		require.Equal(t, test.expectedGroupID, shard.FindRecord(key).Configuration.GroupId, name)
	}
}
