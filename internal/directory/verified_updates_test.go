package directory

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/wire"
)

func drawCommand(random *rand.Rand) *wire.ShardCommand {
	drawGroup := func() *wire.KeyedRecord {
		group := newGroup(string(rune('a'+random.IntN(4))), 10+random.Uint64N(5)/4, 1+random.Uint64N(40))
		group.Record.Configuration.Deleted = random.IntN(40) == 0
		return group
	}
	if random.IntN(5) == 0 {
		return &wire.ShardCommand{Create: drawGroup()}
	}
	command := newUpdate(drawGroup())
	if random.IntN(2) == 0 {
		command.Updates = append(command.Updates, drawGroup())
	}
	return command
}

func (s *Shard) applyEntries(entries []*wire.Entry) {
	for _, entry := range entries {
		if !s.applyIfVerified(entry) {
			s.applyCommand(disk.Decode[wire.ShardCommand](entry.Data))
		}
	}
}

func requireEqualRecords(t *testing.T, expected, actual *Shard) {
	t.Helper()
	require.True(t, slices.EqualFunc(expected.scanRecords("", 10), actual.scanRecords("", 10), func(a, b *wire.KeyedRecord) bool { return proto.Equal(a, b) }))
	require.Equal(t, expected.RecordCount(), actual.RecordCount())
}

func TestVerifiedCommandsGiveTheRecordsOfUnverifiedOnes(t *testing.T) {
	verifiedCount := 0
	for seed := range uint64(200) {
		random, reference, owner := rand.New(rand.NewPCG(seed, 0)), newFollowerShard(t), newFollowerShard(t)
		var log []*wire.Entry
		for range 10 {
			// The owner proposes several commands before it applies the first.
			var commands []*wire.ShardCommand
			for range 1 + random.IntN(3) {
				command := drawCommand(random)
				proposed := owner.verifyCommand(command)
				commands, log = append(commands, command), append(log, &wire.Entry{Data: disk.Encode(proposed)})
				reference.applyCommand(command)
				if proposed.IsVerified {
					verifiedCount++
				}
			}
			owner.applyEntries(log[len(log)-len(commands):])
			for _, command := range commands {
				visitKeys(command, owner.releaseKey)
			}
			requireEqualRecords(t, reference, owner)
		}
	}
	require.Greater(t, verifiedCount, 100)
}
