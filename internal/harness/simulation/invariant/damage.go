package invariant

import (
	"encoding/binary"
	"slices"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

// unrepaired is a value of Group.repairedLossCounts that damages a replica without a loss of its node's disk.
const unrepaired = -1

// AdmitDamage reports whether the fault bound allows a damaged block with the keys in damaged. If so,
// the caller must inject it. Damage in the catalog counts as a lost disk, and other damage only for
// the replicas that own the keys.
func (m *Monitor) AdmitDamage(node *world.Node, damaged disk.KeyRange) bool {
	planned := Losses{}
	if !disk.ReplicaData.Contains(damaged) {
		planned[node.Self.Name] = node.Disk.Synced()
	}
	m.NoteRepairs()
	replicaIDs := map[*Group]uint64{}
	for key, group := range m.groups {
		if state := ReadState(node.Disk.Written(), key); state != nil && getStorageRange(state).Overlaps(damaged) {
			replicaIDs[group] = state.ReplicaId
			if !m.isGroupWithinBound(group, Losses{node.Self.Name: node.Disk.Synced()}) {
				return false
			}
		}
	}
	if !m.IsWithinFaultBound(planned) {
		return false
	}
	if len(planned) > 0 {
		m.NoteDiskLoss(node)
	}
	for group, replicaID := range replicaIDs {
		group.repairedLossCounts[replicaID] = unrepaired
	}
	history := m.nodes[node.Self.Name]
	history.damagedRanges = append(history.damagedRanges, damaged)
	return true
}

func getStorageRange(state *wire.ReplicaState) disk.KeyRange {
	return disk.KeyRange{Start: disk.TableReplicaData.NumericKey(state.StorageId), End: disk.TableReplicaData.NumericKey(state.StorageId + 1)}
}

// mayLackSyncedKeys reports whether a damaged block concerns the node's replica of key. Its disk is then
// no evidence of what it has synced. state may be nil.
func (n *nodeHistory) mayLackSyncedKeys(key string, state *wire.ReplicaState) bool {
	return slices.ContainsFunc(n.damagedRanges, func(damaged disk.KeyRange) bool {
		return damaged.Overlaps(disk.NewPointRange(disk.TableReplicaState.Key(key))) || state != nil && damaged.Overlaps(getStorageRange(state))
	})
}

func (b *bootHistory) mayLackSyncedKeys(key string) bool {
	return b.monitor.nodes[b.env.Self.Name].mayLackSyncedKeys(key, ReadState(b.node.Disk.Synced(), key))
}

// noteQuarantine checks that damage stays local: only a replica with a damaged key is quarantined.
func (b *bootHistory) noteQuarantine(storeKey []byte, state *wire.ReplicaState) {
	m, key := b.monitor, string(storeKey[len(disk.TableQuarantined.NumericKey(0)):])
	history, held := m.nodes[b.env.Self.Name], b.replicas[getReplicaName(state)]
	// A node also quarantines a registered replica that it does not hold, if its catalog entry, its dormant record or its forwarding pointer was damaged.
	lacksPointer := slices.ContainsFunc(history.damagedRanges, disk.NewPointRange(disk.TableForwarding.Key(key)).Overlaps)
	dormantKey := binary.BigEndian.AppendUint64(disk.TableDormant.Key(key), state.Record.Configuration.GroupId)
	lacksDormant := slices.ContainsFunc(history.damagedRanges, disk.NewPointRange(dormantKey).Overlaps)
	if held == nil && (lacksPointer || lacksDormant || history.mayLackSyncedKeys(key, nil)) {
		return
	}
	if held == nil || !slices.ContainsFunc(history.damagedRanges, getStorageRange(state).Overlaps) {
		m.reportf("healthy replica quarantined", "%s quarantined replica %d of %s", b.node, state.ReplicaId, key)
		return
	}
	held.isQuarantined = true
	m.GetGroup(key).repairedLossCounts[state.ReplicaId] = unrepaired
	m.OnBoundChange()
}
