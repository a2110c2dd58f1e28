package invariant

import (
	"bytes"
	"fmt"

	"github.com/bivane/fabric/internal/format/wire"
)

// snapshotPrefixBytes at the start of a snapshot's data identify it.
const snapshotPrefixBytes = 64

// Effect names the change that one request makes to a document.
type Effect string

// DeletionEffect is the effect of a deletion.
const DeletionEffect Effect = "the deletion"

// NewEditEffect returns the effect of an append.
func NewEditEffect(clientID string, clientSeq uint64) Effect {
	return Effect(fmt.Sprintf("edit %d of %s", clientSeq, clientID))
}

// NewSnapshotEffect returns the effect of a snapshot with data.
func NewSnapshotEffect(data []byte) Effect {
	return Effect(fmt.Sprintf("snapshot %q", getSnapshotPrefix(data)))
}

func getSnapshotPrefix(data []byte) []byte { return data[:min(len(data), snapshotPrefixBytes)] }

// reportEffects omits a snapshot that repeats the stored one, because that changes nothing.
func (g *Group) reportEffects(index uint64, command *wire.DocumentCommand) {
	for _, edit := range command.Edits {
		g.OnEffect(NewEditEffect(edit.ClientId, edit.ClientSeq))
	}
	if len(command.SnapshotPart) > 0 {
		g.partPrefixes[index] = bytes.Clone(getSnapshotPrefix(command.SnapshotPart))
	}
	if command.Snapshot == nil {
		return
	}
	data := command.Snapshot.Data
	if len(command.PartIndexes) > 0 {
		data = g.partPrefixes[command.PartIndexes[0]]
	}
	if effect := NewSnapshotEffect(data); effect != g.snapshot {
		g.snapshot = effect
		g.OnEffect(effect)
	}
}
