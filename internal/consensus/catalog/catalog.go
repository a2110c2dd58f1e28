// Package catalog lists the replicas that a node stores, without loading them. It keeps their metadata in the store,
// follows each through its Lifecycle, and indexes the active ones by peer and by pending work.
//
// The catalog decides nothing: package replication says when a replica changes its stage.
package catalog

import (
	"github.com/bivane/fabric/internal/format/disk"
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
	// OnWrite, unless it is nil, receives each state that WriteState stores. It must not use the catalog.
	OnWrite func(key string, state *wire.ReplicaState)

	env *host.Environment
	// pinned holds the states of the loaded replicas, which may be newer than the stored ones.
	pinned  map[string]*wire.ReplicaState
	cache   stateCache
	members memberTable
	index   index
	// dormantGroupIDs has the groups of the dormant replicas by key.
	dormantGroupIDs map[string][]uint64
	// inactive has the Quarantined and the Unregistered replicas by key.
	inactive     map[Lifecycle]map[string][]*wire.ReplicaState
	counts       Counts
	encodeBuffer [1 << 10]byte
}

// Open reads the catalog from the store of env.
func Open(env *host.Environment, links *link.Manager) *Catalog {
	c := &Catalog{
		env: env, pinned: map[string]*wire.ReplicaState{}, cache: newStateCache(env.Clock), members: memberTable{}, index: newIndex(links),
		dormantGroupIDs: map[string][]uint64{}, inactive: map[Lifecycle]map[string][]*wire.ReplicaState{},
	}
	c.loadInactive(Unregistered)
	c.loadInactive(Quarantined)
	c.loadDormant()
	c.ScanStates("", func(key string, state *wire.ReplicaState) bool {
		c.trackReplica(key, state)
		if c.cache.Len() < bootStateCacheSize {
			c.cacheState(key, state)
		}
		return true
	})
	return c
}

// GetCounts returns the current counts.
func (c *Catalog) GetCounts() Counts {
	counts := c.counts
	counts.DormantKeys = len(c.dormantGroupIDs)
	return counts
}

// IsRecovering reports whether the replica with state has not recovered in this boot (I8).
func (c *Catalog) IsRecovering(state *wire.ReplicaState) bool {
	return state.RecoveredBootId != c.env.BootID
}

// ScanStates visits the stored states of the active replicas with keys from start on, until visit returns false. visit
// must not write to the store.
func (c *Catalog) ScanStates(start string, visit func(key string, state *wire.ReplicaState) bool) {
	c.scanTable(Active, start, func(key string, value []byte) bool { return visit(key, disk.Decode[wire.ReplicaState](value)) })
}

// scanTable passes the keys to visit without their table's prefix.
func (c *Catalog) scanTable(lifecycle Lifecycle, start string, visit func(key string, value []byte) bool) {
	_, end := lifecycle.Table().Bounds()
	c.env.Disk.Scan(lifecycle.Table().Key(start), end, func(key, value []byte) bool { return visit(string(key[1:]), value) })
}

// FindState returns the current state of the active replica of key, or nil.
func (c *Catalog) FindState(key string) *wire.ReplicaState {
	if state := c.findInMemory(key); state != nil {
		return state
	}
	state := c.readStoredState(key)
	if state != nil {
		c.cacheState(key, state)
	}
	return state
}

// FindRecord returns the record of the active replica of key, or else its forwarding pointer, or nil.
func (c *Catalog) FindRecord(key string) *wire.Record {
	if state := c.FindState(key); state != nil {
		return state.Record
	}
	return c.ReadForwardingPointer(key)
}

func (c *Catalog) findInMemory(key string) *wire.ReplicaState {
	if state := c.pinned[key]; state != nil {
		return state
	}
	state, _ := c.cache.Get(key)
	return state
}

func (c *Catalog) readStoredState(key string) *wire.ReplicaState {
	value, found := c.env.Disk.Get(Active.Table().Key(key))
	if !found {
		return nil
	}
	return disk.Decode[wire.ReplicaState](value)
}

// cacheState takes a state that has just been decoded.
func (c *Catalog) cacheState(key string, state *wire.ReplicaState) {
	c.members.shareMembers(state.Record.Configuration, c.encodeBuffer[:])
	c.cache.addState(key, state)
}

// PinState keeps state in memory as the current one of key until UnpinState. Its loaded replica changes it in place.
func (c *Catalog) PinState(key string, state *wire.ReplicaState) {
	c.cache.Remove(key)
	c.pinned[key] = state
}

// UnpinState makes the stored state of key the current one again.
func (c *Catalog) UnpinState(key string) { delete(c.pinned, key) }

// WriteState stores the state of the active replica of key.
func (c *Catalog) WriteState(key string, state *wire.ReplicaState) {
	if c.pinned[key] == nil {
		c.cache.addState(key, state)
	}
	c.index.setPending(key, HasPendingWork(state))
	c.env.Disk.Set(Active.Table().Key(key), disk.Encode(state))
	if c.OnWrite != nil {
		c.OnWrite(key, state)
	}
}

// MarkRecovered is WriteState for a replica that takes part in its group from now on.
func (c *Catalog) MarkRecovered(key string, state *wire.ReplicaState) {
	if c.IsRecovering(state) {
		state.RecoveredBootId = c.env.BootID
		c.counts.Recovering--
	}
	c.WriteState(key, state)
}

// ReplaceConfiguration updates the index for the replica of key, whose configuration changes from previous to next.
// Nothing may change the members of next afterwards.
func (c *Catalog) ReplaceConfiguration(key string, previous, next *wire.Configuration) {
	c.members.shareMembers(next, c.encodeBuffer[:])
	c.index.moveKey(key, previous, next)
}

// CreateState adds an active replica for a key that has none.
func (c *Catalog) CreateState(key string, state *wire.ReplicaState) {
	c.members.shareMembers(state.Record.Configuration, c.encodeBuffer[:])
	c.WriteState(key, state)
	c.trackReplica(key, state)
}

// DeleteState deletes the active replica of key, which has state and is not pinned. Its data stays.
func (c *Catalog) DeleteState(key string, state *wire.ReplicaState) {
	c.cache.Remove(key)
	c.env.Disk.Delete(Active.Table().Key(key))
	c.countReplica(state, -1)
	c.index.moveKey(key, state.Record.Configuration, nil)
	c.index.setPending(key, false)
}

func (c *Catalog) trackReplica(key string, state *wire.ReplicaState) {
	c.countReplica(state, 1)
	c.index.moveKey(key, nil, state.Record.Configuration)
	c.index.setPending(key, HasPendingWork(state))
}

func (c *Catalog) countReplica(state *wire.ReplicaState, delta int) {
	c.counts.Active += delta
	if c.IsRecovering(state) {
		c.counts.Recovering += delta
	}
}
