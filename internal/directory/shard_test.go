package directory

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/network/link"
	"github.com/bivane/fabric/internal/storage/memory"
)

// newFollowerShard returns a shard on a real replica that nothing else drives.
func newFollowerShard(t *testing.T) *Shard {
	clock, self := host.NewClock(time.Time{}), &wire.Node{Name: "node", Site: "site", FailureDomain: "site"}
	env := &host.Environment{
		Signer:    world.Signer{Self: &wire.Node{}},
		Admission: admission.New(admission.Config{Clock: clock, Now: clock.Now, Wake: func() {}}),
		Self:      self, BootID: 1, Clock: clock, Random: rand.New(rand.NewPCG(1, 1)),
		Disk: host.NewDisk(memory.New(func(uint64) {}), clock), Logger: slog.New(slog.DiscardHandler),
	}
	engine := replication.NewEngine(env, link.NewManager(env, nil), nil, nil)
	key, member := location.ShardKey(0), &wire.Member{ReplicaId: 1, Role: wire.Role_ROLE_VOTER, BootId: 1, Node: self}
	configuration := &wire.Configuration{GroupId: 1, Term: 1, Index: 1, NextReplicaId: 2, Members: []*wire.Member{member}}
	require.NoError(t, engine.Prepare(&wire.KeyedRecord{Key: key, Record: &wire.Record{Epoch: 1, OwnerId: 1, Configuration: configuration}}))
	return NewShard(engine.LoadGroup(key, 1))
}

func newGroup(documentID string, groupID, configurationIndex uint64) *wire.KeyedRecord {
	configuration := &wire.Configuration{GroupId: groupID, Term: 1, Index: configurationIndex}
	return &wire.KeyedRecord{Key: location.DocumentKey(documentID), Record: &wire.Record{Epoch: 1, Configuration: configuration}}
}

func newUpdate(group *wire.KeyedRecord) *wire.ShardCommand {
	return &wire.ShardCommand{Updates: []*wire.KeyedRecord{group}, UsesLineage: true}
}

func TestOnlyTheFirstCreationOfAKeyIsRegistered(t *testing.T) {
	shard := newFollowerShard(t)
	for groupID := uint64(10); groupID < 13; groupID++ {
		require.EqualValues(t, 10, shard.applyCommand(&wire.ShardCommand{Create: newGroup("notes", groupID, 1)}).Configuration.GroupId)
	}
	require.EqualValues(t, 1, shard.RecordCount())
	require.EqualValues(t, 1, NewShard(shard.replica).RecordCount())
}

func TestAbortExcludesALateCreationOfItsGroupOnly(t *testing.T) {
	shard, aborted, chosen := newFollowerShard(t), newGroup("notes", 10, 1), newGroup("notes", 11, 1)
	require.Nil(t, shard.applyCommand(&wire.ShardCommand{Abort: aborted}))
	require.Nil(t, shard.applyCommand(&wire.ShardCommand{Create: aborted}))
	require.NotNil(t, shard.applyCommand(&wire.ShardCommand{Create: chosen}))
	require.EqualValues(t, 11, shard.applyCommand(&wire.ShardCommand{Abort: chosen}).Configuration.GroupId)
}

func TestUpdatesInAnyOrderLeaveTheNewestRecordOfTheRegisteredGroup(t *testing.T) {
	shard := newFollowerShard(t)
	shard.applyCommand(&wire.ShardCommand{Create: newGroup("notes", 10, 1)})
	for _, index := range rand.New(rand.NewPCG(1, 2)).Perm(20) {
		shard.applyCommand(newUpdate(newGroup("notes", 10, uint64(index+1))))
	}
	shard.applyCommand(newUpdate(newGroup("notes", 11, 99)))
	require.Equal(t, disk.Encode(newGroup("notes", 10, 20).Record), disk.Encode(shard.FindRecord(location.DocumentKey("notes"))))
}

func TestReplayAfterARestartChangesNothing(t *testing.T) {
	for seed := range uint64(50) {
		shard, random := newFollowerShard(t), rand.New(rand.NewPCG(seed, 1))
		var commands []*wire.ShardCommand
		for range 40 {
			group := newGroup(fmt.Sprint(random.IntN(5)), 10+random.Uint64N(3), 1)
			command := []*wire.ShardCommand{{Create: group}, {Abort: group}}[random.IntN(2)]
			if registered := shard.FindRecord(group.Key); registered != nil && random.IntN(2) == 0 {
				group.Record.Configuration.GroupId, group.Record.Configuration.Index = registered.Configuration.GroupId, 1+random.Uint64N(9)
				command = newUpdate(group)
			}
			commands = append(commands, command)
			shard.applyCommand(command)
		}
		expected := disk.Encode(&wire.ShardListing{Records: shard.scanRecords("", 10)})
		restarted := NewShard(shard.replica)
		for _, command := range commands[random.IntN(len(commands)):] {
			restarted.applyCommand(command)
		}
		require.Equal(t, expected, disk.Encode(&wire.ShardListing{Records: restarted.scanRecords("", 10)}), "seed %d", seed)
		require.Equal(t, shard.RecordCount(), restarted.RecordCount(), "seed %d", seed)
	}
}

func TestBatchFindsTheSameRecordsByReadsAndByAScan(t *testing.T) {
	const recordCount = 10 * scannedPerRead
	shard := newFollowerShard(t)
	for index := range uint64(recordCount) {
		shard.applyCommand(&wire.ShardCommand{Create: newGroup(fmt.Sprint(2*index), index+1, 1)})
	}
	for _, itemCount := range []int{5, 2 * recordCount} {
		var items []*wire.KnownConfiguration
		for index := range itemCount {
			items = append(items, &wire.KnownConfiguration{Key: location.DocumentKey(fmt.Sprint(index))})
		}
		records := shard.findRecords(items)
		for index, item := range items {
			require.EqualValues(t, (1-index%2)*(index/2+1), records[item.Key].GetConfiguration().GetGroupId(), item.Key)
		}
	}
}
