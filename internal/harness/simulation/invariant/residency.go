package invariant

import (
	"slices"

	"github.com/bivane/fabric/internal/format/disk"
)

// checkResidency checks I12 at a write. A node stores no content without one of these keys.
func (b *bootHistory) checkResidency(storeKey, value []byte) {
	var key string
	switch disk.Table(storeKey[0]) {
	case disk.TableIncomplete:
		key = string(value)
	case disk.TableRetainedCopy:
		key = string(storeKey[1:])
	case disk.TableReplicaState, disk.TableDormant:
		replicaKey, state := b.decodeReplica(storeKey, value)
		if key = replicaKey; state.Record.Configuration.Residency != b.monitor.GetGroup(key).Residency {
			b.monitor.reportf("I12 residency changed", "%s stored %s with the residency %q", b.node, key, state.Record.Configuration.Residency)
		}
	default:
		return
	}
	if label := b.monitor.GetGroup(key).Residency; label != "" && !slices.Contains(b.node.Labels, label) {
		b.monitor.reportf("I12 stored outside its residency", "%s lacks the label %q, and stored %s", b.node, label, key)
	}
}
