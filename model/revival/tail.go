package main

// logOverwrittenGroup is a creation or a restore at a cut-off owner, whose entry the other voters never commit.
func (t *transition) logOverwrittenGroup(n *node) bool {
	known := t.survivor.registered
	if !t.allowsTails || !t.mayIssueHistory(n) || t.survivor.uncommitted.exists() || known.isDeleted {
		return false
	}
	t.groupCount++
	t.writeCount++
	issued := record{groupID: t.groupCount, lineage: t.survivor.lineage | known.lineage, origin: 1 << t.writeCount}
	if known.exists() {
		issued.generation, issued.replaced, issued.ancestors = known.generation+1, known.replaced|1<<known.groupID, known.ancestors|known.origin
	}
	issued.generation = max(issued.generation, t.survivor.lineage.getMinGeneration())
	t.survivor.uncommitted, n.mounted.dormant = issued, issued
	return true
}

// logRegistration gives the survivor an entry that has committed without its knowledge.
func (t *transition) logRegistration(*node) bool {
	if !t.allowsTails || t.survivor.registered.exists() || !t.shard.registered.isLive() || t.shard.isRegained {
		return false
	}
	t.survivor.uncommitted = t.shard.registered
	return true
}

// startDormant follows any message that names the group, so any reader of the home shard can cause it.
func (t *transition) startDormant(n *node) bool {
	stored := &n.mounted
	if !stored.dormant.exists() || stored.dormant != t.shard.registered || stored.replica.exists() {
		return false
	}
	stored.replica, stored.dormant = replica{record: stored.dormant, mayBeErased: true}, record{}
	return true
}

// applyTail is the part of a revival that handles the survivor's uncommitted entry.
func (t *transition) applyTail() {
	switch revived := &t.shard; {
	case !revived.uncommitted.exists():
	case t.commitsTail:
		revived.registered = revived.uncommitted
	case !revived.registered.exists() && !revived.unconfirmed.exists():
		revived.unconfirmed = revived.uncommitted
	}
	t.shard.uncommitted = record{}
}

// registerUnconfirmed precedes every request that the home shard serves after a complete revival.
func (t *transition) registerUnconfirmed() {
	if !t.shard.registered.exists() {
		t.shard.registered = t.shard.unconfirmed
	}
	t.shard.unconfirmed = record{}
}
