// Package invariant checks I2 to I9 from inside a simulated cluster, at the moment each could break.
// It watches elections, applied entries, frames and disk writes, and trusts no node's claims.
package invariant

import (
	"fmt"
	"slices"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/node/fabric"
)

// Violation is a broken invariant or promise.
type Violation struct {
	// Kind names the check, and is the same for every instance of one failure.
	Kind   string
	Detail string
}

// Error implements error.
func (v *Violation) Error() string { return v.Kind + ": " + v.Detail }

// Monitor holds the true history of every group.
type Monitor struct {
	// OnBoundChange runs when a configuration or a boot, and not a fault, may have exceeded the fault bound.
	OnBoundChange func()

	report func(*Violation)
	groups map[string]*Group
	nodes  map[string]*nodeHistory
	// boots holds the last boot of each machine.
	boots map[*world.Node]*bootHistory
	// bootLossCounts holds, by boot ID, the number of disks that the node had lost when that boot started.
	bootLossCounts map[uint64]int
	// stopBootNumbers holds, by the ID of a boot that has stopped cleanly, the number of the last boot that had started by then.
	stopBootNumbers map[uint64]int
	// presentedTokens holds the clean-stop tokens with which a boot has started.
	presentedTokens       []uint64
	hasExceededTokenBound bool
}

// nodeHistory is the history of one name.
type nodeHistory struct {
	// failureDomain is the true one, whatever a later boot is configured with.
	failureDomain string
	// machines holds the node and its clones, unless they are destroyed.
	machines       []*world.Node
	isDeclaredLost bool
	// declarerDisks holds the disk of each node that declared this one lost, as it was then.
	declarerDisks []host.Reader
	// finalIndexes holds each group's commit index at the destruction of the node's last machine.
	finalIndexes map[*Group]uint64
	// lostDisks holds what the disk held each time that it was wiped or rolled back.
	lostDisks []host.Reader
	// damagedRanges holds the keys of every block that was damaged.
	damagedRanges []disk.KeyRange
}

// hasDisk reports whether any synced disk that the node has or has lost matches.
func (n *nodeHistory) hasDisk(matches func(host.Reader) bool) bool {
	return slices.ContainsFunc(n.machines, func(machine *world.Node) bool { return matches(machine.Disk.Synced()) }) ||
		slices.ContainsFunc(n.lostDisks, matches)
}

// NewMonitor returns a monitor that passes each violation to report.
func NewMonitor(report func(*Violation)) *Monitor {
	return &Monitor{
		OnBoundChange: func() {}, report: report, groups: map[string]*Group{}, nodes: map[string]*nodeHistory{},
		boots: map[*world.Node]*bootHistory{}, bootLossCounts: map[uint64]int{}, stopBootNumbers: map[uint64]int{},
	}
}

func (m *Monitor) reportf(kind, format string, arguments ...any) {
	m.report(&Violation{kind, fmt.Sprintf(format, arguments...)})
}

// ObserveBoot starts to watch a new boot of node, and returns the observer for its fabric.
func (m *Monitor) ObserveBoot(node *world.Node, env *host.Environment) fabric.Observer {
	history := m.nodes[node.Self.Name]
	if history == nil {
		history = &nodeHistory{failureDomain: node.Self.FailureDomain}
		m.nodes[node.Self.Name] = history
	}
	if !slices.Contains(history.machines, node) {
		history.machines = append(history.machines, node)
	}
	m.bootLossCounts[env.BootID] = len(history.lostDisks)
	boot := newBootHistory(m, node, env)
	m.boots[node], env.Disk.Store = boot, boot
	boot.noteStopToken()
	return fabric.Observer{OnElected: boot.checkElection, OnApplied: boot.checkAppliedEntry}
}

// NoteDiskLoss precedes a wipe or a rollback. Acknowledgements that are in flight stay valid.
func (m *Monitor) NoteDiskLoss(node *world.Node) {
	history := m.nodes[node.Self.Name]
	history.lostDisks = append(history.lostDisks, node.Disk.Synced())
}

// NoteDestruction notes that the machine never starts again.
func (m *Monitor) NoteDestruction(node *world.Node) {
	history := m.nodes[node.Self.Name]
	history.machines = slices.DeleteFunc(history.machines, func(machine *world.Node) bool { return machine == node })
	history.finalIndexes = map[*Group]uint64{}
	for _, group := range m.groups {
		history.finalIndexes[group] = group.LastCommitted().Index
	}
}

// NoteDeclaredLost notes that declarer removes node, so recovering replicas need no report from it.
func (m *Monitor) NoteDeclaredLost(node, declarer *world.Node) {
	history := m.nodes[node.Self.Name]
	history.isDeclaredLost, history.declarerDisks = true, append(history.declarerDisks, declarer.Disk.Synced())
}

// GetGroup returns the history of key, which is empty before its first commit.
func (m *Monitor) GetGroup(key string) *Group {
	group := m.groups[key]
	if group == nil {
		group = &Group{
			OnEffect: func(Effect) {}, key: key, leaders: map[uint64]leader{}, clientSeqs: map[string][]uint64{},
			repairedLossCounts: map[uint64]int{}, partPrefixes: map[uint64][]byte{}, promises: map[uint64]promiseHistory{},
		}
		m.groups[key] = group
	}
	return group
}

// ReadState returns the metadata of the replica of key in store, or nil.
func ReadState(store host.Reader, key string) *wire.ReplicaState {
	value, found := store.Get(disk.TableReplicaState.Key(key))
	if !found {
		return nil
	}
	return disk.Decode[wire.ReplicaState](value)
}
