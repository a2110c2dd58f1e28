package document

import (
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
)

const (
	// partBytes is the largest snapshot or edit that one log entry holds. A larger entry would delay the
	// turns and the syncs of every document on the replicas' nodes. It is a power of two.
	partBytes = 128 << 10
	// partInterval is the time that a document takes to propose partBytes, which leaves the replicas'
	// disks free for other documents between two parts. journal/decisions/large-writes.md has the figures.
	partInterval = 2 * time.Millisecond
	// maxPacingCredit is how much of a late timer the next proposals make up for.
	maxPacingCredit = 4 * partInterval
)

// addParts adds a batch for each part of data. The parts mean nothing until a later command lists their indexes.
func (p *pipeline) addParts(data []byte) (parts []*batch) {
	for part := range slices.Chunk(data, partBytes) {
		p.reserveBatch(max(len(part), maxBatchBytes+1)).SnapshotPart = part
		parts = append(parts, p.getLastBatch())
	}
	return parts
}

// appendIndexes appends the log indexes of parts, which are proposed.
func appendIndexes(indexes []uint64, parts []*batch) []uint64 {
	for _, part := range parts {
		indexes = append(indexes, part.index)
	}
	return indexes
}

// GetPartBytes derives the size of stored parts, because disk format 2 has larger ones. Only one power of
// two divides totalBytes into partCount parts, which are at least two.
func GetPartBytes(totalBytes uint64, partCount int) int {
	return 1 << bits.Len64((totalBytes-1)/uint64(partCount))
}

// readPart returns the part with the byte at offset.
func (c *Content) readPart(partIndexes []uint64, totalBytes uint64, offset int) ([]byte, *wire.Fragment) {
	sizeBytes := GetPartBytes(totalBytes, len(partIndexes))
	expectedIndex := partIndexes[offset/sizeBytes]
	index, part := c.readCommand(expectedIndex)
	if index != expectedIndex {
		panic(fmt.Sprintf("the part at log index %d is missing", expectedIndex))
	}
	return part.SnapshotPart, &wire.Fragment{Offset: uint64(offset - offset%sizeBytes), TotalBytes: totalBytes}
}

// proposalPacer spreads a document's large writes over turns. Small ones never reach its rate.
type proposalPacer struct {
	// idleAt is when the proposals so far have used up their time.
	idleAt time.Duration
	// timer is not nil from the first batch that had to wait until none is left.
	timer *host.Timer
}

// admitProposal reports whether a batch of sizeBytes may be proposed now. If not, it schedules a flush.
func (p *pipeline) admitProposal(sizeBytes int) bool {
	pacer, now := &p.pacer, p.split.env.Clock.Now()
	if pacer.idleAt >= now+partInterval {
		if pacer.timer == nil {
			pacer.timer = p.split.env.Clock.NewTimer(p.split.log.ScheduleFlush)
		}
		pacer.timer.RunWithin(pacer.idleAt - now)
		return false
	}
	if pacer.timer != nil {
		now -= maxPacingCredit
	}
	pacer.idleAt = max(pacer.idleAt, now) + partInterval*time.Duration(sizeBytes)/partBytes
	return true
}

func (p *proposalPacer) stop() {
	p.timer.Stop()
	p.timer = nil
}
