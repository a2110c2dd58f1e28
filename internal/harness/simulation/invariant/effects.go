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

const deletionEffect Effect = "the deletion"

// GetEffect returns the effect of a snapshot, a deletion or the first edit of an append, or "".
func GetEffect(request *wire.Request) Effect {
	switch operation := request.GetOperation().(type) {
	case *wire.Request_Append:
		return newEditEffect(operation.Append.ClientId, operation.Append.FirstClientSeq)
	case *wire.Request_Snapshot:
		return newSnapshotEffect(operation.Snapshot.Data)
	case *wire.Request_Delete:
		return deletionEffect
	default:
		return ""
	}
}

func newEditEffect(clientID string, clientSeq uint64) Effect {
	return Effect(fmt.Sprintf("edit %d of %s", clientSeq, clientID))
}

func newSnapshotEffect(data []byte) Effect {
	return Effect(fmt.Sprintf("snapshot %q", getSnapshotPrefix(data)))
}

func getSnapshotPrefix(data []byte) []byte { return data[:min(len(data), snapshotPrefixBytes)] }

// reportEffects omits what changes nothing: a command after the deletion, and a snapshot that repeats the stored one.
func (g *Group) reportEffects(index uint64, command *wire.DocumentCommand) {
	if g.Configuration().Deleted {
		return
	}
	for _, edit := range command.Edits {
		g.OnEffect(newEditEffect(edit.ClientId, edit.ClientSeq))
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
	if effect := newSnapshotEffect(data); effect != g.snapshot {
		g.snapshot = effect
		g.OnEffect(effect)
	}
}
