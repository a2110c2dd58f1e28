package world

import (
	"maps"
	"slices"
)

// Partition silently blocks traffic until it is healed. As on TCP, the blocked frames of a
// connection that stays open arrive late and in order.
type Partition struct {
	world     *World
	isBlocked func(from, to *Node) bool
}

// Block starts a partition that blocks the directions for which isBlocked is true. Partitions
// add up, and may be one-way or partial.
func (w *World) Block(isBlocked func(from, to *Node) bool) *Partition {
	partition := &Partition{w, isBlocked}
	w.partitions = append(w.partitions, partition)
	return partition
}

// Isolate starts a partition between nodes and all other nodes.
func (w *World) Isolate(nodes ...*Node) *Partition {
	isInside := make(map[*Node]bool, len(nodes))
	for _, node := range nodes {
		isInside[node] = true
	}
	return w.Block(func(from, to *Node) bool { return isInside[from] != isInside[to] })
}

// Heal ends the partition.
func (p *Partition) Heal() {
	p.world.partitions = slices.DeleteFunc(p.world.partitions, func(other *Partition) bool { return other == p })
}

// CanReach reports whether a packet that from sends now would reach the machine of to.
func (w *World) CanReach(from, to *Node) bool {
	for _, partition := range w.partitions {
		if partition.isBlocked(from, to) {
			return false
		}
	}
	return !to.isPoweredOff
}

// HoldConnections delays everything that the node sends on its present connections with peer, or on
// all of them if peer is nil, until the one call of release. Later connections work, as when only one
// of several network paths fails. The held frames arrive even if the node has closed their
// connection or has stopped.
func (n *Node) HoldConnections(peer *Node) (release func()) {
	var receivers []*endpoint
	if n.IsRunning() {
		for _, id := range slices.Sorted(maps.Keys(n.boot.endpoints)) {
			if sender := n.boot.endpoints[id]; sender.peer != nil && (peer == nil || sender.remote == peer) {
				sender.peer.holdCount++
				receivers = append(receivers, sender.peer)
			}
		}
	}
	return func() {
		for _, receiver := range receivers {
			receiver.holdCount--
			if receiver.holdCount == 0 && receiver.isArrivalDue {
				receiver.isArrivalDue = false
				n.world.AfterFunc(0, receiver.arrivalCallback)
			}
		}
	}
}
