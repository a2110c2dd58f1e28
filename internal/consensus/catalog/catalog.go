// Package catalog lists the replicas that a node stores, without loading them. It keeps their metadata in the store and
// follows each through its Lifecycle. The metadata of the active ones is also resident in a compact form, so neither a lookup nor
// a sweep reads the store.
//
// The catalog decides nothing: package replication says when a replica changes its stage.
package catalog

import (
	"slices"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/prefetch"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/link"
)

// Counts holds the numbers of a node's replicas.
type Counts struct {
	Active, Quarantined, Unregistered int
	// Recovering is the number of active replicas that have not recovered in this boot.
	Recovering int
	// DormantKeys is the number of keys with a dormant replica. A node starts at most one for each key.
	DormantKeys int
}

// Catalog holds the metadata of one node's replicas.
type Catalog struct {
	// OnWrite, unless it is nil, receives each state that WriteState stores. It must neither use the catalog nor keep the state.
	OnWrite func(key string, state *wire.ReplicaState)

	env *host.Environment
	// claims is nil while no replica is claimed.
	claims map[string]*Claim
	// dirtyKeys has the keys of the pinned states that have been written in this turn, perhaps several times each.
	dirtyKeys []string
	entries   entryTable
	nodes     *nodeTable
	cache     stateCache
	index     placementIndex
	marks     recoveryMarks
	pointers  *SparseTable
	// lastAllocationsUnixMs is keyed by boot ID.
	lastAllocationsUnixMs map[uint64]int64
	// dormantGroupIDs has the groups of the dormant replicas by key.
	dormantGroupIDs map[string][]uint64
	// inactive has the Quarantined and the Unregistered replicas by key.
	inactive                            map[Lifecycle]map[string][]*wire.ReplicaState
	counts                              Counts
	dataBuffer, encodeBuffer, keyBuffer []byte
	missingLabel                        string
	// borrowed holds the last result of BorrowState that was not in memory.
	borrowed stateBlock
}

// Open reads the catalog from the store of env.
func Open(env *host.Environment, links *link.Manager) *Catalog {
	nodes := newNodeTable()
	c := &Catalog{
		env: env, nodes: nodes, lastAllocationsUnixMs: map[uint64]int64{},
		index:           placementIndex{links: links, nodes: nodes, placements: map[string]*Placement{}, sharedCounts: link.WatchCounts{}},
		dormantGroupIDs: map[string][]uint64{}, inactive: map[Lifecycle]map[string][]*wire.ReplicaState{},
	}
	c.cache.purgeTimer = env.Clock.NewTimer(c.purgeCache)
	c.loadInactive(Unregistered)
	c.loadInactive(Quarantined)
	c.loadDormant()
	c.pointers = OpenSparseTable(env.Disk, Forwarding.Table())
	c.loadEntries()
	c.loadMarks()
	return c
}

// GetCounts returns the current counts.
func (c *Catalog) GetCounts() Counts {
	counts := c.counts
	counts.DormantKeys = len(c.dormantGroupIDs)
	return counts
}

// GetResidentBytes returns the memory that the metadata of the active replicas takes.
func (c *Catalog) GetResidentBytes() int { return c.entries.sizeBytes }

// IsRecovering reports whether the replica with state has not recovered in this boot (I8).
func (c *Catalog) IsRecovering(state *wire.ReplicaState) bool {
	return state.RecoveredBootId != c.env.BootID
}

// ScanStates visits the stored states of the active replicas in the order of their keys, from start on, until visit
// returns false. It reads that order from the store, to which visit must not write.
func (c *Catalog) ScanStates(start string, visit func(key string, state *wire.ReplicaState) bool) {
	c.scanTable(Active, start, func(key string, _ []byte) bool { return visit(key, c.decodeEntry(c.entries.findEntry(key))) })
}

// ListShardKeys returns the keys of the home shards of which the node has an active replica.
func (c *Catalog) ListShardKeys() (keys []string) {
	for index := range location.ShardCount {
		if key := location.ShardKey(index); len(c.entries.ranges[index]) > 0 && c.HasState(key) {
			keys = append(keys, key)
		}
	}
	return keys
}

// scanTable passes the keys to visit without their table's prefix.
func (c *Catalog) scanTable(lifecycle Lifecycle, start string, visit func(key string, value []byte) bool) {
	_, end := lifecycle.Table().Bounds()
	c.env.Disk.Scan(lifecycle.Table().Key(start), end, func(key, value []byte) bool { return visit(string(key[1:]), value) })
}

// HasState reports whether key has an active replica.
func (c *Catalog) HasState(key string) bool { return c.entries.findEntry(key) != nil }

// HasTail returns wire.ReplicaState.HasTail of the stored state of key, which it does not decode.
func (c *Catalog) HasTail(key string) bool {
	found := c.entries.findEntry(key)
	return found != nil && found.hasFlag(flagHasTail)
}

// FindState returns the current state of the active replica of key, or nil. Within a turn it returns the same one.
func (c *Catalog) FindState(key string) *wire.ReplicaState {
	found := c.entries.findEntry(key)
	if found == nil {
		return nil
	}
	if found.state == nil {
		c.cacheState(found, c.decodeEntry(found))
	}
	return found.state
}

// BorrowState is FindState without an allocation. The state is valid until the next call, and the caller may change it only
// for an immediate WriteAndRelease.
func (c *Catalog) BorrowState(key string) *wire.ReplicaState {
	found := c.entries.findEntry(key)
	if found == nil {
		return nil
	}
	if found.state != nil {
		return found.state
	}
	c.borrowed.resetForReuse()
	return c.decodeEntryInto(&c.borrowed, found)
}

// FindRecord returns the record of the active replica of key, or else its forwarding pointer, or nil.
func (c *Catalog) FindRecord(key string) *wire.Record {
	if state := c.FindState(key); state != nil {
		return state.Record
	}
	return c.ReadForwardingPointer(key)
}

// decodeEntry returns a new state that shares only its nodes.
func (c *Catalog) decodeEntry(e *entry) *wire.ReplicaState {
	return c.decodeEntryInto(&stateBlock{}, e)
}

func (c *Catalog) decodeEntryInto(block *stateBlock, e *entry) *wire.ReplicaState {
	state := c.nodes.decodeInto(block, c.getCompactState(e))
	c.applyMark(e, state)
	return state
}

// setEntry takes the stored form of the state of key. The caller indexes the entry.
func (c *Catalog) setEntry(key string, stored []byte) *entry {
	c.dataBuffer = c.nodes.appendCompact(append(c.dataBuffer[:0], key...), stored)
	return c.entries.setData(key, c.dataBuffer)
}

func (c *Catalog) indexEntry(e *entry, state *wire.ReplicaState) {
	if e.hasFlag(flagRecovering) {
		c.counts.Recovering--
	}
	e.hash, e.flags = computeHash(e.getKey(), state), e.flags&flagPinned|computeFlags(state)
	e.duties.OpenMask = c.GetOpenDuties(e.getKey(), state)
	e.duties.labelIndex = int8(slices.Index(c.env.Labels, state.Record.Configuration.Residency))
	e.duties.ownerIndex = int8(slices.IndexFunc(state.Record.Configuration.Members, func(member *wire.Member) bool { return member.ReplicaId == state.Record.OwnerId }))
	if c.IsRecovering(state) {
		e.flags |= flagRecovering
		c.counts.Recovering++
	}
	if hasStableConfiguration(e.getKey(), state) {
		e.flags |= flagStable
	}
	c.recordAllocation(state)
	c.index.setPlacement(e, state.Record.Configuration)
}

// PinState keeps state in memory as the current one of key until UnpinState. Its loaded replica changes it in place.
func (c *Catalog) PinState(key string, state *wire.ReplicaState) {
	c.RevokeClaim(key)
	pinned := c.entries.findEntry(key)
	pinned.state, pinned.flags = state, pinned.flags|flagPinned
	c.cache.forgetLast(pinned)
}

// UnpinState makes the stored state of key the current one again.
func (c *Catalog) UnpinState(key string) {
	c.storeIfDirty(key)
	unpinned := c.entries.findEntry(key)
	unpinned.state, unpinned.flags = nil, unpinned.flags&^flagPinned
}

// WriteState stores the state of the active replica of key. A pinned one is encoded only once, at the end of the turn.
func (c *Catalog) WriteState(key string, state *wire.ReplicaState) {
	switch written := c.entries.findEntry(key); {
	case written == nil || !written.hasFlag(flagPinned):
		c.storeState(key, state)
	case !written.hasFlag(flagDirty):
		if len(c.dirtyKeys) == 0 {
			c.env.Disk.BeforeCommit(c.storeDirtyStates)
		}
		written.flags |= flagDirty
		c.dirtyKeys = append(c.dirtyKeys, key)
	}
}

// WriteAndRelease is WriteState for a replica that is not loaded, and that no caller is likely to need again soon.
func (c *Catalog) WriteAndRelease(key string, state *wire.ReplicaState) {
	c.RevokeClaim(key)
	written := c.writeEntry(key, state)
	c.cache.forgetLast(written)
	written.state = nil
}

func (c *Catalog) storeDirtyStates() {
	for keys := range slices.Chunk(c.dirtyKeys, prefetch.MaxBatchSize) {
		c.PrefetchStates(keys)
		for _, key := range keys {
			c.storeIfDirty(key)
		}
	}
	clear(c.dirtyKeys)
	c.dirtyKeys = c.dirtyKeys[:0]
}

func (c *Catalog) storeIfDirty(key string) {
	if found := c.entries.findEntry(key); found != nil && found.hasFlag(flagDirty) {
		c.storeState(key, found.state)
	}
}

func (c *Catalog) storeState(key string, state *wire.ReplicaState) {
	c.RevokeClaim(key)
	if written := c.writeEntry(key, state); !written.hasFlag(flagPinned) {
		c.cacheState(written, state)
	}
}

func (c *Catalog) writeEntry(key string, state *wire.ReplicaState) *entry {
	c.encodeBuffer = disk.AppendEncoded(c.encodeBuffer[:0], state)
	written := c.setEntry(key, c.encodeBuffer)
	c.writeEncoded(written, key, state, c.encodeBuffer)
	return written
}

// writeEncoded stores state, whose stored form is stored, and updates all of e but its data.
func (c *Catalog) writeEncoded(e *entry, key string, state *wire.ReplicaState, stored []byte) {
	c.indexEntry(e, state)
	c.keyBuffer = append(append(c.keyBuffer[:0], byte(Active)), key...)
	c.env.Disk.Set(c.keyBuffer, stored)
	if c.OnWrite != nil {
		c.OnWrite(key, state)
	}
}

// MarkRecovered is WriteState for a replica that takes part in its group from now on.
func (c *Catalog) MarkRecovered(key string, state *wire.ReplicaState) {
	state.RecoveredBootId = c.env.BootID
	c.storeState(key, state)
}

// DecodeRecord decodes a record whose nodes are shared with the states, which saves most of its allocations.
func (c *Catalog) DecodeRecord(encoded []byte) *wire.Record { return c.nodes.decodeRecord(encoded) }

// CreateState adds an active replica for a key that has none.
func (c *Catalog) CreateState(key string, state *wire.ReplicaState) {
	c.WriteState(key, state)
	c.counts.Active++
	// The next lookup decodes a state that shares its nodes.
	c.entries.findEntry(key).state = nil
}

// DeleteState deletes the active replica of key, which is not pinned. Its data stays.
func (c *Catalog) DeleteState(key string) {
	c.RevokeClaim(key)
	deleted := c.entries.findEntry(key)
	if c.counts.Active--; deleted.hasFlag(flagRecovering) {
		c.counts.Recovering--
	}
	c.index.setPlacement(deleted, nil)
	c.entries.deleteEntry(key)
	c.env.Disk.Delete(Active.Table().Key(key))
}
