package directory

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

func drawCommand(random *rand.Rand) *wire.ShardCommand {
	drawGroup := func() *wire.KeyedRecord {
		group := newGroup(location.DocumentKey(string(rune('a'+random.IntN(4)))), 10+random.Uint64N(5)/4, 1+random.Uint64N(40))
		group.Record.Configuration.Deleted = random.IntN(40) == 0
		return group
	}
	switch random.IntN(10) {
	case 0, 1:
		return &wire.ShardCommand{Create: drawGroup(), TimeMs: 1}
	case 2:
		return &wire.ShardCommand{Abort: drawGroup()}
	case 3, 4, 5:
		command := &wire.ShardCommand{}
		for range 1 + random.IntN(2) {
			group, logIndex := drawGroup(), 1+random.Uint64N(40)
			command.Summaries = append(command.Summaries, &wire.Summary{
				DocumentId: location.DocumentID(group.Key), HistoryId: location.GetHistoryID(group.Record.Configuration), LogIndex: logIndex, Seq: logIndex,
			})
		}
		return command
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
			command := disk.Decode[wire.ShardCommand](entry.Data)
			s.applying = stamp{position: entry.Index, timeMs: command.TimeMs}
			s.applyCommand(command)
		}
	}
}

func (s *Shard) listValues() map[string]string {
	values := map[string]string{}
	s.replica.Values().Scan("", "\xff", func(name, value []byte) bool {
		values[string(name)] = string(value)
		return true
	})
	return values
}

func TestVerifiedCommandsGiveTheValuesOfUnverifiedOnes(t *testing.T) {
	verifiedCount, resolvedCount := 0, 0
	for seed := range uint64(200) {
		random, reference, owner := rand.New(rand.NewPCG(seed, 0)), newFollowerShard(t), newFollowerShard(t)
		var log []*wire.Entry
		for range 10 {
			// The owner proposes several commands before it applies the first.
			var commands []*wire.ShardCommand
			for range 1 + random.IntN(3) {
				command := drawCommand(random)
				proposed := owner.verifyCommand(command)
				commands, log = append(commands, command), append(log, &wire.Entry{Index: uint64(len(log) + 2), Data: disk.Encode(proposed)})
				reference.applyEntries([]*wire.Entry{{Index: uint64(len(log) + 1), Data: disk.Encode(command)}})
				if proposed.IsVerified {
					verifiedCount++
				} else if proposed.IsResolved {
					resolvedCount++
				}
			}
			owner.applyEntries(log[len(log)-len(commands):])
			for _, command := range commands {
				visitKeys(command, owner.releaseKey)
			}
			require.Equal(t, reference.listValues(), owner.listValues())
		}
	}
	require.Greater(t, verifiedCount, 100)
	require.Greater(t, resolvedCount, 100)
}
