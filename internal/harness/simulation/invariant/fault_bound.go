package invariant

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/bivane/fabric/internal/consensus/raft"
	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
)

// Losses describes a fault that has not happened yet. It maps the name of each node that the fault
// would damage to the disk that would then speak for it, which is nil for an empty one.
type Losses map[string]host.Reader

// IsWithinFaultBound reports whether the promises hold for the damage so far, together with planned.
// The section "Fault model" of docs/guide/guarantees.md defines the bound.
func (m *Monitor) IsWithinFaultBound(planned Losses) bool {
	m.NoteRepairs()
	for _, group := range m.groups {
		if !m.isGroupWithinBound(group, planned) {
			return false
		}
	}
	return !m.hasExceededTokenBound
}

func (m *Monitor) isGroupWithinBound(group *Group, planned Losses) bool {
	return m.hasTolerableDamage(group, location.IsVoter, planned) && (!location.IsShardKey(group.key) || !m.hasUninformedMajority(group, planned))
}

// IsWithinLivenessBound reports whether every group must recover without an operator. Retired voters
// count here: the others may not know that the joint configuration has ended, and then need its old half.
func (m *Monitor) IsWithinLivenessBound() bool {
	isNotLearner := func(member *wire.Member) bool { return member.Role != wire.Role_ROLE_LEARNER }
	for _, group := range m.groups {
		if !m.hasTolerableDamage(group, isNotLearner, nil) {
			return false
		}
	}
	return true
}

// NoteRepairs ends the damage of each replica that is intact and has the committed log now.
func (m *Monitor) NoteRepairs() {
	for _, group := range m.groups {
		for _, member := range group.Configuration().GetMembers() {
			node := m.nodes[member.Node.Name]
			if group.repairedLossCounts[member.ReplicaId] < len(node.lostDisks) && m.hasIntactReplica(node, group, member) {
				group.repairedLossCounts[member.ReplicaId] = len(node.lostDisks)
			}
		}
	}
}

// addMembers notes that a new replica is damaged only by the disk losses after its allocation.
func (m *Monitor) addMembers(group *Group, configuration *wire.Configuration) {
	for _, member := range configuration.Members {
		if _, isKnown := group.repairedLossCounts[member.ReplicaId]; isKnown {
			continue
		}
		group.repairedLossCounts[member.ReplicaId] = m.bootLossCounts[member.BootId]
		if node := m.nodes[member.Node.Name]; node.getHealthyBootID() == member.BootId {
			group.repairedLossCounts[member.ReplicaId] = len(node.lostDisks)
		}
	}
	m.OnBoundChange()
}

// getHealthyBootID returns 0 unless the node has one machine, which runs and has no unhandled damage.
func (n *nodeHistory) getHealthyBootID() uint64 {
	if len(n.machines) != 1 || !n.machines[0].IsRunning() || n.machines[0].Disk.HasDamage() {
		return 0
	}
	return n.machines[0].Environment().BootID
}

func (m *Monitor) hasIntactReplica(n *nodeHistory, group *Group, member *wire.Member) bool {
	if n.getHealthyBootID() == 0 {
		return false
	}
	machine := n.machines[0]
	synced, state := machine.Disk.Synced(), ReadState(machine.Disk.Written(), group.key)
	minimum := raft.Position{Term: state.GetMinimumTerm(), Index: state.GetMinimumIndex()}
	return state != nil && !m.boots[machine].replicas[getReplicaName(state)].isRecovering && group.IsStoredBy(synced, member) &&
		(!group.LastCommitted().IsBefore(minimum) || replication.HasStoredEntry(synced, state, minimum))
}

func (m *Monitor) isDamaged(group *Group, member *wire.Member, planned Losses) bool {
	node := m.nodes[member.Node.Name]
	_, isPlanned := planned[member.Node.Name]
	return isPlanned || node.isDeclaredLost || len(node.machines) != 1 || group.repairedLossCounts[member.ReplicaId] < len(node.lostDisks)
}

// hasTolerableDamage reports whether the damaged members that count lie in one failure domain and exclude a sole voter.
func (m *Monitor) hasTolerableDamage(group *Group, counts func(*wire.Member) bool, planned Losses) bool {
	configuration, damagedDomain := cmp.Or(group.Configuration(), group.chosen), ""
	for _, member := range configuration.GetMembers() {
		if counts(member) && m.isDamaged(group, member, planned) {
			domain := m.nodes[member.Node.Name].failureDomain
			damagedDomain = cmp.Or(damagedDomain, domain)
			if domain != damagedDomain || location.HasSingleVoter(configuration) {
				return false
			}
		}
	}
	return true
}

// hasUninformedMajority reports whether a majority of a superseded voter set of shard is damaged and
// lacks the index that superseded it. No protocol can tell that from a power cycle without a move.
func (m *Monitor) hasUninformedMajority(shard *Group, planned Losses) bool {
	for index := 1; index < len(shard.configurations)-1; index++ {
		joint, moveStartIndex := shard.configurations[index], shard.configurations[index-1].Index
		if !location.IsJoint(joint) {
			continue
		}
		var voterCount, uninformedCount int
		for _, member := range joint.Members {
			if !location.IsVoter(member) || member.Role == wire.Role_ROLE_INCOMING {
				continue
			}
			voterCount++
			node := m.nodes[member.Node.Name]
			hasTakenPart := len(node.machines) > 0 || node.finalIndexes[shard] >= moveStartIndex
			lacksIndex := func(store host.Reader) bool { return store == nil || readShardIndex(store, shard.key) < joint.Index }
			if hasTakenPart && m.isDamaged(shard, member, planned) && slices.ContainsFunc(m.listDisks(member.Node.Name, planned), lacksIndex) {
				uninformedCount++
			}
		}
		if 2*uninformedCount > voterCount {
			return true
		}
	}
	return false
}

// listDisks returns each disk from which a survey may get the shard indexes of the node with name.
func (m *Monitor) listDisks(name string, planned Losses) (disks []host.Reader) {
	node := m.nodes[name]
	for _, machine := range node.machines {
		disks = append(disks, machine.Disk.Synced())
	}
	disks = append(disks, node.declarerDisks...)
	if replacement, isPlanned := planned[name]; isPlanned {
		disks = append(disks, replacement)
	}
	return disks
}

// readShardIndex returns the index of the last joint configuration of a home shard whose end store knows of.
func readShardIndex(store host.Reader, key string) uint64 {
	value, found := store.Get(disk.TableLazyEntry.Key(fmt.Sprint("shard/", location.HomeShardIndex(key))))
	if !found {
		return 0
	}
	return binary.BigEndian.Uint64(disk.Decode[wire.ClusterEntry](value).Value)
}
