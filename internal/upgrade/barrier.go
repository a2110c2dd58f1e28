package upgrade

import (
	"fmt"
	"strings"
	"time"

	"github.com/bivane/fabric/internal/consensus/recovery"
	"github.com/bivane/fabric/internal/directory"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/link"
	"github.com/bivane/fabric/internal/network/membership"
	"github.com/bivane/fabric/internal/network/overlay"
)

const (
	keyPrefix = "upgrade/"
	// The entry of a node has its phase as the version, and its site as the value.
	nodeKeyPrefix = keyPrefix + "node/"
	// listKey follows the entries of the nodes that the operator has named.
	listKey = keyPrefix + "list"
	// completionKey keeps an old disk that remembers a long-gone node from closing the barrier again.
	completionKey = keyPrefix + "complete"
	// reviewDelay lets the entries of many nodes share one review.
	reviewDelay = 10 * time.Millisecond
)

// phase is the progress of a node. The values are stored.
type phase uint64

const (
	// phaseListed: another node knows of this one.
	phaseListed phase = iota
	// phaseAnnounced: the cluster state has the nodes that it knows, and the positions of its home shards.
	phaseAnnounced
	// phasePublished: the home shards have the records of its documents.
	phasePublished
)

// Barrier delays recovery in a cluster that comes from disk format 2 (rule 11 of docs/internals/consensus.md).
//
// That format's release changed voters without registering them, so only a group's newest members may know of
// its newest configuration. Any node may be such a member, so surveys wait until every node has published
// what it stores. That format has no list of all nodes, so the operator gives it.
// A cluster that never had format 2 has none of the barrier's entries, and never waits.
//
// Set every exported field before Start.
type Barrier struct {
	Env        *host.Environment
	Links      *link.Manager
	Overlay    *overlay.Overlay
	Membership *membership.Membership
	Directory  *directory.Directory
	Recovery   *recovery.Recovery
	// NodeNames is the operator's list of all nodes. One node needs it.
	NodeNames []string

	// clusterPhase is the lowest phase of any node that is not removed, and slowestNode is in that phase.
	// Without the operator's list, the phase is phaseListed and slowestNode is nil.
	clusterPhase          phase
	slowestNode           *wire.Node
	hasStartedPublication bool
}

// Start must run in the boot's first turn, whose write also ends the store's format 2. wasFormat2 is the result of MigrateClusterState.
func (b *Barrier) Start(wasFormat2 bool) {
	if wasFormat2 {
		b.announceNode()
	}
	b.publishNodeNames()
	timer := b.Env.Clock.NewTimer(b.ReviewProgress)
	b.Membership.Subscribe(keyPrefix, func(*wire.ClusterEntry) { timer.RunWithin(reviewDelay) })
	if b.clusterPhase, b.slowestNode = b.findSlowestNode(); b.clusterPhase < phasePublished {
		timer.RunWithin(reviewDelay)
	}
}

// DescribeDelay returns what a survey of key has to wait for, or "" if it may start.
func (b *Barrier) DescribeDelay(key string) string {
	if b.clusterPhase == phasePublished || b.clusterPhase == phaseAnnounced && location.IsShardKey(key) {
		return ""
	}
	if b.slowestNode == nil {
		return "the list of nodes that the upgrade from release 0.1.0 needs: restart any node with the names of all nodes in upgrade_nodes"
	}
	slowest := fmt.Sprintf("node %q at site %q", b.slowestNode.Name, b.slowestNode.Site)
	if b.slowestNode.Site == "" {
		return fmt.Sprintf("node %q, which only upgrade_nodes names, to finish its upgrade: start it, or use "+
			"`bivane node remove --lost --force` if it does not exist", b.slowestNode.Name)
	}
	if b.clusterPhase == phaseAnnounced {
		// The node is probably running, and may hold the last replica of a home shard, so it must not be removed.
		return slowest + " to finish its upgrade by writing its records to the home shards: start any node that " +
			"`bivane status` shows as unreachable, and run `bivane revive` if home shards stay unavailable"
	}
	return slowest + " to finish its upgrade: if it is down, start it, or declare it lost with " +
		"`bivane site remove --lost` or `bivane node remove --lost`"
}

// ReviewProgress takes the next step after another node's progress or removal.
func (b *Barrier) ReviewProgress() {
	if b.isInPhase(phaseListed) {
		// The node has lost its disk of format 2, but the others cannot know that.
		b.announceNode()
	}
	b.publishNodeNames()
	previousPhase := b.clusterPhase
	b.clusterPhase, b.slowestNode = b.findSlowestNode()
	if b.clusterPhase > previousPhase {
		if b.clusterPhase == phasePublished {
			b.Membership.MergeEntries(&wire.ClusterEntry{Key: completionKey})
			b.Env.Logger.Info("every node has finished the upgrade from disk format 2")
		}
		b.Recovery.ResumeSurveys()
	}
	if b.clusterPhase == phaseAnnounced && b.isInPhase(phaseAnnounced) && !b.hasStartedPublication {
		b.hasStartedPublication = true
		b.Directory.PublishStoredRecords(func() { b.Membership.MergeEntries(newNodeEntry(b.Env.Self, phasePublished)) })
	}
}

func (b *Barrier) isInPhase(expected phase) bool {
	own := b.Membership.GetEntry(nodeKeyPrefix + b.Env.Self.Name)
	return own != nil && phase(own.Version) == expected
}

// publishNodeNames adds the operator's list to an unfinished upgrade. The entries have no site, so those of announceNode replace them.
func (b *Barrier) publishNodeNames() {
	if len(b.NodeNames) == 0 || b.Membership.GetEntry(completionKey) != nil || len(b.Membership.ListEntries(nodeKeyPrefix)) == 0 {
		return
	}
	var entries []*wire.ClusterEntry
	for _, name := range b.NodeNames {
		entries = append(entries, newNodeEntry(&wire.Node{Name: name}, phaseListed))
	}
	b.Membership.MergeEntries(append(entries, &wire.ClusterEntry{Key: listKey})...)
	b.NodeNames = nil
}

// announceNode also lists the nodes that this one knows, in case the operator has forgotten one. Entries arrive in
// causal order, so once every listed node has announced itself, none of them knows a node that is not listed.
func (b *Barrier) announceNode() {
	entries := append(b.Recovery.ListInheritedShardEntries(), newNodeEntry(b.Env.Self, phaseAnnounced))
	for _, peer := range b.Links.Peers() {
		entries = append(entries, newNodeEntry(peer.Node(), phaseListed))
	}
	for _, site := range b.Overlay.KnownSites() {
		for _, node := range site.Nodes() {
			entries = append(entries, newNodeEntry(node.Node, phaseListed))
		}
	}
	b.Membership.MergeEntries(entries...)
}

func newNodeEntry(node *wire.Node, reached phase) *wire.ClusterEntry {
	return &wire.ClusterEntry{Key: nodeKeyPrefix + node.Name, Version: uint64(reached), Value: []byte(node.Site)}
}

func (b *Barrier) findSlowestNode() (lowest phase, slowest *wire.Node) {
	lowest = phasePublished
	if b.Membership.GetEntry(completionKey) != nil {
		return lowest, nil
	}
	entries := b.Membership.ListEntries(nodeKeyPrefix)
	if len(entries) > 0 && b.Membership.GetEntry(listKey) == nil {
		return phaseListed, nil
	}
	for _, entry := range entries {
		node := &wire.Node{Name: strings.TrimPrefix(entry.Key, nodeKeyPrefix), Site: string(entry.Value)}
		if phase(entry.Version) < lowest && !b.Membership.IsLost(node) {
			lowest, slowest = phase(entry.Version), node
		}
	}
	return lowest, slowest
}
