package main

import (
	"math/bits"
	"slices"

	"github.com/bivane/fabric/internal/format/location"
)

// violation names a property that a step has broken.
type violation string

const (
	twoOwners       violation = "two groups serve"
	displacedEdits  violation = "a serving document is erased or displaced"
	erasedEdits     violation = "a replica is erased although its ID was not deleted and its history not replaced"
	deletedIDServes violation = "a deleted or abandoned document serves"
	mixedHistories  violation = "a replica recovers as a voter of another history"
	hiddenContent   violation = "a replica of a deleted ID is neither erased nor set aside"
)

// scope bounds a search. A write is a creation, restore, revival or deletion of the document.
type scope struct {
	maxRevivalCount, maxWriteCount, maxSwapCount uint8
	// allowsForks lets a revival start from a disk that predates the last one, if no mounted disk knows of that.
	allowsForks bool
	// replacesSurvivors gives the survivor of a document's revival a new replica ID, so only equal generations share IDs.
	replacesSurvivors bool
	// allowsTails gives the survivor of the home shard an uncommitted entry.
	allowsTails bool
}

// transition is one step that is being applied to a copy of a state.
type transition struct {
	*state
	rules
	scope
	violations []violation
}

// step is an action of a node. A partition is a period in which a node takes no step that needs the home shard.
type step struct {
	name string
	// apply reports whether the step is enabled.
	apply    func(t *transition, n *node) bool
	isGlobal bool
}

var steps = []step{
	{name: "creates the document", apply: (*transition).createDocument},
	{name: "restores the lost document", apply: func(t *transition, n *node) bool { return t.replaceHistory(n, true) }},
	{name: "revives the document", apply: func(t *transition, n *node) bool { return t.replaceHistory(n, false) }},
	{name: "deletes its document", apply: (*transition).deleteDocument},
	{name: "publishes its deletion", apply: (*transition).publishDeletion},
	{name: "restarts", apply: func(_ *transition, n *node) bool { n.mounted.replica.isServing = false; return true }},
	{name: "swaps its disk", apply: (*transition).swapDisk},
	{name: "claims its records and reports", apply: (*transition).reportRecords},
	{name: "reads the home shard", apply: (*transition).readHomeShard},
	{name: "hears from the other node", apply: (*transition).receiveRecords},
	{name: "recovers from the other node's voters", apply: (*transition).recoverFromPeers},
	{name: "prepares a group that only the survivor logs", apply: (*transition).logOverwrittenGroup},
	{name: "starts its dormant replica", apply: (*transition).startDormant},
	{name: "the survivor logs the registration without its commit", isGlobal: true, apply: (*transition).logRegistration},
	{name: "the survivor catches up", isGlobal: true, apply: func(t *transition, _ *node) bool { t.survivor = t.shard; return true }},
	{name: "the home shard is revived", isGlobal: true, apply: func(t *transition, _ *node) bool { return t.reviveShard(t.survivor, t.revivalNumber) }},
	{name: "the home shard is revived from before its last revival", isGlobal: true, apply: (*transition).forkShard},
	{name: "the revival is complete", isGlobal: true, apply: (*transition).completeRevival},
}

func (t *transition) check(condition bool, otherwise violation) {
	if !condition {
		t.violations = append(t.violations, otherwise)
	}
}

// checkInvariants follows every step.
func (t *transition) checkInvariants() {
	t.isDeletionFinal = t.isDeletionFinal || t.shard.registered.isDeleted && !t.isIncomplete
	servingCount := 0
	for index := range t.nodes {
		if held := t.nodes[index].mounted.replica; held.isServing {
			servingCount++
			t.check(!held.isAbandoned && !t.isDeletionFinal, deletedIDServes)
		}
	}
	t.check(servingCount <= 1, twoOwners)
}

func (t *transition) mayIssueHistory(n *node) bool {
	return t.writeCount < t.maxWriteCount && (!t.isIncomplete || t.createsWhileIncomplete) && !n.mounted.replica.exists() && t.mayServe(n)
}

// mayServe is false for a void disk, which would not claim the replica if another revival preceded its report.
func (t *transition) mayServe(n *node) bool { return !t.isVoid(n) || t.voidDisksServe }

func (t *transition) startHistory(n *node, issued record) {
	t.writeCount++
	issued.generation = max(issued.generation, t.shard.lineage.getMinGeneration())
	issued.lineage |= t.shard.lineage
	issued.ancestors, issued.origin = issued.ancestors|issued.origin, 1<<t.writeCount
	t.shard.registered, t.shard.isTentative = issued, false
	n.mounted.replica, n.mounted.tombstone = replica{record: issued, isServing: true, hasServed: true}, record{}
}

func (t *transition) createDocument(n *node) bool {
	if !t.mayIssueHistory(n) || t.shard.registered.exists() {
		return false
	}
	t.groupCount++
	t.startHistory(n, record{groupID: t.groupCount})
	return true
}

// replaceHistory assumes less than the product, which also needs a survivor or the removal of the lost nodes.
func (t *transition) replaceHistory(n *node, isRestore bool) bool {
	lost := t.shard.registered
	isMounted := func(holder node) bool { return holder.mounted.replica.isSameHistory(lost) }
	if !t.mayIssueHistory(n) || !lost.isLive() || slices.ContainsFunc(t.nodes[:], isMounted) {
		return false
	}
	next := lost
	next.generation++
	if isRestore {
		t.groupCount++
		next.groupID, next.replaced = t.groupCount, lost.replaced|1<<lost.groupID
	}
	t.visitReplicas(func(_ *disk, held *replica) {
		held.mayBeErased = held.mayBeErased || held.groupID == lost.groupID || lost.replaced&(1<<held.groupID) != 0
	})
	t.startHistory(n, next)
	return true
}

// deleteDocument needs no home shard. The owner knows only of the revivals for which its disk has reported.
func (t *transition) deleteDocument(n *node) bool {
	held := &n.mounted.replica
	if !held.isServing || t.writeCount == t.maxWriteCount {
		return false
	}
	t.writeCount++
	held.isServing, held.hasServed, held.isDeleted = false, false, true
	held.lineage |= n.mounted.lineage
	if t.isRelease030 && n.mounted.lineage != 0 {
		held.generation = max(held.generation, n.mounted.lineage.getMinGeneration()-1)
	}
	t.visitReplicas(func(_ *disk, other *replica) { other.mayBeErased = true })
	return true
}

// publishDeletion needs an owner, which a void disk has only after it has compared its replicas with the home shard.
func (t *transition) publishDeletion(n *node) bool {
	stored := &n.mounted
	if !stored.replica.isDeleted || t.isVoid(n) {
		return false
	}
	t.applyClaim(t.state, stored.replica.record, false)
	stored.tombstone, stored.replica = stored.replica.record, replica{}
	return true
}

func (t *transition) swapDisk(n *node) bool {
	n.mounted.replica.isServing, n.mounted.replica.hasServed = false, false
	n.mounted, n.unmounted = n.unmounted, n.mounted
	t.swapCount++
	return t.swapCount <= t.maxSwapCount
}

func (t *transition) reportRecords(n *node) bool {
	stored := &n.mounted
	if stored.reportedNumber == t.revivalNumber {
		return false
	}
	for _, claim := range []record{stored.replica.record, stored.tombstone} {
		if claim.exists() && !t.isVoid(n) {
			t.applyClaim(t.state, claim, !stored.replica.isServing)
		}
	}
	t.compareRecords(n)
	stored.reportedNumber, stored.lineage, n.reportedNumber = t.revivalNumber, t.shard.lineage, t.revivalNumber
	return true
}

// readHomeShard also completes the recovery of the replica, if the shard allows it.
func (t *transition) readHomeShard(n *node) bool {
	held := &n.mounted.replica
	if t.isIncomplete && n.mounted.reportedNumber != t.revivalNumber && !t.recoversWhileIncomplete {
		return false
	}
	if (t.isRelease030 || t.voidDisksClaim) && held.exists() && !t.shard.registered.exists() {
		t.shard.registered, t.shard.isRegained, t.shard.isTentative = held.record, true, true
	}
	t.compareRecords(n)
	if held.isLive() && !held.isServing && t.mayServe(n) && (!t.isIncomplete || t.recoversWhileIncomplete) {
		held.isServing, held.hasServed, held.mayBeErased = true, true, false
		t.applyClaim(t.state, held.record, false)
	}
	return true
}

// compareRecords applies the registered record to everything on the mounted disk of n.
func (t *transition) compareRecords(n *node) {
	stored, registered, source := &n.mounted, t.shard.registered, location.SourceDecision
	if t.shard.isRegained {
		source = location.SourceClaim
	}
	if own := stored.replica; t.isForkedSurvivor(own.record, registered) && !t.isIncomplete && !t.isRelease030 {
		evidence := location.Evidence{Configuration: registered.toWire().Configuration, Source: source, IsRevived: true, IsVoid: t.isVoid(n)}
		t.check(location.JudgeReplica(own.toWire().Configuration, registered.getReplicaID(), evidence) != location.VerdictKeep, mixedHistories)
	}
	if stored.replica.exists() {
		switch t.judgeReplica(t.state, stored.replica, registered, source, t.isVoid(n)) {
		case location.VerdictErase:
			t.eraseReplica(&stored.replica)
		case location.VerdictConflict:
			t.check(!stored.replica.hasServed, displacedEdits)
			stored.replica.isServing, stored.replica.hasServed = false, false
			// The operator has discarded the oldest one if there are three.
			stored.setAside, stored.replica = [2]replica{stored.replica, stored.setAside[0]}, replica{}
		case location.VerdictKeep:
			t.check(!registered.isDeleted || t.isIncomplete, hiddenContent)
		}
	}
	for index := range stored.setAside {
		if held := &stored.setAside[index]; held.exists() {
			switch verdict := t.judgeReplica(t.state, *held, registered, source, true); {
			case verdict == location.VerdictErase:
				t.eraseReplica(held)
			case verdict == location.VerdictKeep && !stored.replica.exists():
				stored.replica, *held = *held, replica{}
			}
		}
	}
	if !t.isRelease030 && !stored.tombstone.isSameHistory(registered) {
		stored.tombstone = record{}
	}
}

func (t *transition) eraseReplica(held *replica) {
	t.check(!held.hasServed, displacedEdits)
	t.check(held.mayBeErased, erasedEdits)
	*held = replica{}
}

func (t *transition) receiveRecords(n *node) bool {
	for index := range t.nodes {
		sender := &t.nodes[index].mounted
		for _, received := range []record{sender.replica.record, sender.tombstone} {
			if held := &n.mounted.replica; sender != &n.mounted && held.exists() && received.exists() &&
				t.judgeReplica(t.state, *held, received, location.SourcePeer, t.isVoid(n)) == location.VerdictErase {
				t.eraseReplica(held)
			}
		}
	}
	return true
}

// recoverFromPeers is a recovery whose other voters are all intact, which reads no home shard. Each history has one node, so
// the replica must never get that far. The step assumes the worst: the other history has the same survivor, on the same nodes.
func (t *transition) recoverFromPeers(n *node) bool {
	own, other := n.mounted.replica, t.nodes[0].mounted.replica
	if n == &t.nodes[0] {
		other = t.nodes[1].mounted.replica
	}
	isMember := own.generation == other.generation || t.isForkedSurvivor(own.record, other.record)
	if !own.isLive() || own.isServing || !other.isServing || own.groupID != other.groupID || !isMember {
		return false
	}
	t.check(t.answersAsLost(other.record, own.record) || t.isVoid(n) && !t.voidDisksTrustPeers, mixedHistories)
	return true
}

// isForkedSurvivor reports whether own may have its replica ID in the later history of other, which does not descend from it.
// A survivor keeps its ID, and two revivals that do not know of each other may start from two disks of one survivor.
func (t *transition) isForkedSurvivor(own, other record) bool {
	return !t.replacesSurvivors && own.isLive() && other.isLive() && own.groupID == other.groupID &&
		own.generation < other.generation && other.ancestors&own.origin == 0
}

// reviveShard starts from survivor, whose last revival has survivorNumber.
func (t *transition) reviveShard(survivor shard, survivorNumber uint8) bool {
	t.revivalNumber++
	id := t.revivalNumber
	if t.revivalsAreNumbered {
		id = uint8(len(survivor.lineage.listIDs())) + 1
	}
	t.oldSurvivor, t.oldRevivalNumber, t.shard = survivor, survivorNumber, survivor
	if !t.allowsForks {
		t.oldSurvivor, t.oldRevivalNumber = shard{}, 0
	}
	t.shard.lineage |= 1 << id
	t.applyTail()
	t.survivor, t.isIncomplete = t.shard, true
	t.isDeletionFinal = t.isDeletionFinal && survivor.registered.isDeleted
	t.wasDeletionFinal = t.allowsForks && t.isDeletionFinal
	t.visitReplicas(func(_ *disk, held *replica) {
		held.isAbandoned = held.isAbandoned && !held.isSameHistory(t.shard.registered) && !held.isSameHistory(t.shard.unconfirmed)
		held.wasAbandoned = t.allowsForks && held.isAbandoned
	})
	return t.revivalNumber <= t.maxRevivalCount
}

func (t *transition) forkShard(*node) bool {
	knowsLastRevival := func(n node) bool {
		return n.mounted.reportedNumber > t.oldRevivalNumber || n.mounted.replica.lineage&^t.oldSurvivor.lineage != 0
	}
	if !t.allowsForks || t.revivalNumber == 0 || slices.ContainsFunc(t.nodes[:], knowsLastRevival) {
		return false
	}
	// A history is issued only after a complete revival, so its disk has the report of every node for that.
	var completeNumber uint8
	for _, n := range t.nodes {
		if held := n.mounted.replica; held.isLive() && !t.revivalsAreNumbered {
			completeNumber = max(completeNumber, uint8(bits.Len8(uint8(held.lineage>>1))))
		}
	}
	keepsEarlierReports := true
	for index := range t.nodes {
		n := &t.nodes[index]
		knownNumber := max(completeNumber, n.mounted.reportedNumber)
		keepsEarlierReports = keepsEarlierReports && knownNumber >= min(n.reportedNumber, t.oldRevivalNumber)
		n.reportedNumber = knownNumber
	}
	// The operator has returned the whole cluster to a time before the last revival. What was final then stays final,
	// unless that time also precedes a report for an earlier revival, which no disk then knows to be complete.
	t.isDeletionFinal = t.wasDeletionFinal && keepsEarlierReports
	t.visitReplicas(func(_ *disk, held *replica) { held.isAbandoned = held.wasAbandoned && keepsEarlierReports })
	return t.reviveShard(t.oldSurvivor, t.oldRevivalNumber)
}

func (t *transition) completeRevival(*node) bool {
	if !t.isIncomplete || slices.ContainsFunc(t.nodes[:], func(n node) bool { return n.reportedNumber != t.revivalNumber }) {
		return false
	}
	t.isIncomplete = false
	t.registerUnconfirmed()
	t.visitReplicas(func(stored *disk, held *replica) {
		held.isAbandoned = held.isAbandoned || stored.reportedNumber != t.revivalNumber && !held.isSameHistory(t.shard.registered)
	})
	return true
}
