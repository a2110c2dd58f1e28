package cache

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
)

func newTestDocument() *document {
	clock := host.NewClock(time.Time{})
	env := &host.Environment{Clock: clock, Admission: admission.New(admission.Config{Clock: clock, Now: clock.Now})}
	return New(env, Sources{}).acquireDocument("key")
}

func drawData(random *rand.Rand) []byte {
	data := make([]byte, random.IntN(1<<random.IntN(11)))
	for index := range data {
		data[index] = byte(random.Uint32())
	}
	return data
}

// Chunks of any size, from any position and with evictions between them, add up to the original content.
func TestChunksReassembleInAnyOrder(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		named := version{historyID: 1, snapshotIndex: 7, snapshotSeq: segmentEditCount - 1 - random.Uint64N(30)}
		expected := &wire.Page{HistoryId: 1, SnapshotIndex: 7, Snapshot: &wire.Snapshot{Seq: named.snapshotSeq, Data: drawData(random)}}
		whole := span{named.getPosition(0), named.snapshotSeq + random.Uint64N(40)}
		for seq := named.snapshotSeq + 1; seq <= whole.endSeq; seq++ {
			expected.Edits = append(expected.Edits, &wire.Edit{Seq: seq, ClientId: "a", ClientSeq: seq, Subject: "b", Data: drawData(random)})
		}
		sender, recipient := newTestDocument(), newTestDocument()
		require.Nil(t, sender.storeContent(expected, nil))

		for missing := whole; !missing.isEmpty(); missing, _ = recipient.skipCached(whole, math.MaxInt) {
			if random.IntN(3) == 0 {
				missing.Position = named.getPosition(named.snapshotSeq - 1 + random.Uint64N(40))
				missing.Offset = random.IntN(len(sender.findSegment(missing.Position).getData(missing.Position))+1) / 2
			}
			require.Nil(t, recipient.storeContent(sender.readChunk(missing, 1+random.IntN(2000))))
			recipient.removeSegments(func(*segment) bool { return random.IntN(100) == 0 })
		}
		actual, fragment := recipient.readChunk(whole, math.MaxInt)
		require.Nil(t, fragment)
		require.True(t, proto.Equal(expected, actual), "seed %d", seed)
		require.Equal(t, getMemoryBytes(expected)+overheadBytes, recipient.cache.env.Admission.GetReservedBytes(admission.Read))
		recipient.removeSegments(func(*segment) bool { return true })
		require.Zero(t, recipient.cache.env.Admission.GetReservedBytes(admission.Read))
	}
}
