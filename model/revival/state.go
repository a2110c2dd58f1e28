package main

import (
	"fmt"
	"math/bits"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

// nodeCount nodes hold the groups of one document ID. Each stands for the quorum of a group.
const nodeCount = 2

// generationsPerRevival stands for the product's 1000, and exceeds the restores of any search.
const generationsPerRevival = 10

// bitSet has the bit 1<<n for each revival ID or group ID n.
type bitSet uint8

func (s bitSet) listIDs() (ids []uint64) {
	for id := range uint64(8) {
		if s&(1<<id) != 0 {
			ids = append(ids, id)
		}
	}
	return ids
}

func (s bitSet) getMinGeneration() uint8 {
	return generationsPerRevival * uint8(bits.OnesCount8(uint8(s)))
}

// record is a location record. The zero value stands for none.
type record struct {
	groupID, generation uint8
	lineage, replaced   bitSet
	isDeleted           bool
	// origin identifies the write that issued the history, and ancestors those that it has replaced. Only the properties read them.
	origin, ancestors bitSet
}

func (r record) exists() bool { return r.groupID != 0 }

func (r record) isLive() bool { return r.exists() && !r.isDeleted }

func (r record) isSameHistory(other record) bool {
	return r.groupID == other.groupID && r.generation == other.generation
}

// getReplicaID returns the ID of the only member. Each generation removes the member of the previous one.
func (r record) getReplicaID() uint64 { return uint64(r.generation) + 1 }

// wireRecords saves most allocations of a search.
var wireRecords = map[record]*wire.Record{{}: nil}

func (r record) toWire() *wire.Record {
	converted, isCached := wireRecords[r]
	if !isCached {
		converted = &wire.Record{Configuration: &wire.Configuration{
			GroupId: uint64(r.groupID), Generation: uint64(r.generation), Deleted: r.isDeleted,
			Lineage: location.Lineage(r.lineage.listIDs()), ReplacedGroupIds: r.replaced.listIDs(),
			Members: []*wire.Member{{ReplicaId: r.getReplicaID()}}, NextReplicaId: r.getReplicaID() + 1,
		}}
		if r.isDeleted {
			converted.Configuration.Index = 1
		}
		wireRecords[r] = converted
	}
	return converted
}

func (r record) String() string {
	if !r.exists() {
		return "none"
	}
	return fmt.Sprintf("{group %d, generation %d, lineage %v, deleted %t}", r.groupID, r.generation, r.lineage.listIDs(), r.isDeleted)
}

// replica is a stored replica. Only the properties read the fields after isServing.
type replica struct {
	record
	isServing bool
	// hasServed says that the replica has acknowledged edits since its disk was mounted.
	hasServed bool
	// mayBeErased says that the ID was deleted, or the operator has replaced the history, since the replica last served.
	mayBeErased bool
	// isAbandoned says that a revival was completed without the replica's history, so clients may have seen its ID free or deleted.
	// wasAbandoned is its value at the start of the last revival.
	isAbandoned, wasAbandoned bool
}

type disk struct {
	replica   replica
	setAside  [2]replica
	tombstone record
	// dormant is a prepared group that has not started.
	dormant record
	// reportedNumber and lineage are those of the last revival for which this disk has reported.
	reportedNumber uint8
	lineage        bitSet
}

type node struct {
	mounted, unmounted disk
	// reportedNumber is the node's report in the cluster state.
	reportedNumber uint8
}

// shard is the state of the home shard, or of a replica from which it can be revived.
type shard struct {
	registered record
	// uncommitted is a creation or replacement in the log of a survivor, which does not know whether it has committed.
	uncommitted record
	// unconfirmed is such a creation after a revival. No reader sees it.
	unconfirmed record
	lineage     bitSet
	isRegained  bool
	// isTentative is only for the rule of release 0.3.0.
	isTentative bool
}

type state struct {
	nodes [nodeCount]node
	shard shard
	// survivor is a lagging replica of shard. oldSurvivor is its disk from before the last revival.
	survivor, oldSurvivor shard
	// revivalNumber orders the revivals by time, and oldRevivalNumber is that of oldSurvivor.
	revivalNumber, oldRevivalNumber uint8
	isIncomplete                    bool
	// isDeletionFinal says that a complete shard has had a tombstone, and that no revival has lost it.
	// wasDeletionFinal is its value at the start of the last revival.
	isDeletionFinal, wasDeletionFinal bool
	groupCount, writeCount, swapCount uint8
}

// visitReplicas visits the replicas of all disks, set aside or not.
func (s *state) visitReplicas(visit func(*disk, *replica)) {
	for index := range s.nodes {
		for _, stored := range []*disk{&s.nodes[index].mounted, &s.nodes[index].unmounted} {
			for _, held := range []*replica{&stored.replica, &stored.setAside[0], &stored.setAside[1]} {
				if held.exists() {
					visit(stored, held)
				}
			}
		}
	}
}
