package catalog

import (
	"maps"
	"slices"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/wire"
)

// An inactive replica is Quarantined or Unregistered. It keeps its data but neither votes nor serves. There are few, so
// all of them are in memory.

// storageIDLength bytes precede the group's key in the table of an inactive replica.
const storageIDLength = 8

func makeInactiveKey(lifecycle Lifecycle, key string, state *wire.ReplicaState) []byte {
	return append(lifecycle.Table().NumericKey(state.StorageId), key...)
}

func (c *Catalog) loadInactive(lifecycle Lifecycle) {
	c.inactive[lifecycle] = map[string][]*wire.ReplicaState{}
	c.scanTable(lifecycle, "", func(key string, value []byte) bool {
		state := disk.Decode[wire.ReplicaState](value)
		c.checkLabel(state.Record.Configuration)
		c.trackInactive(lifecycle, key[storageIDLength:], state)
		return true
	})
}

func (c *Catalog) trackInactive(lifecycle Lifecycle, key string, state *wire.ReplicaState) {
	c.inactive[lifecycle][key] = append(c.inactive[lifecycle][key], state)
	c.countInactive(lifecycle, 1)
}

func (c *Catalog) countInactive(lifecycle Lifecycle, delta int) {
	if lifecycle == Quarantined {
		c.counts.Quarantined += delta
	} else {
		c.counts.Unregistered += delta
	}
}

// AddInactive stores state as a replica of key in the stage lifecycle, which is Quarantined or Unregistered.
func (c *Catalog) AddInactive(lifecycle Lifecycle, key string, state *wire.ReplicaState) {
	c.trackInactive(lifecycle, key, state)
	c.env.Disk.Set(makeInactiveKey(lifecycle, key, state), disk.Encode(state))
}

// AddUnregistered adds the stored state of the active replica of key, which a restart would load, as an Unregistered replica
// that has to recover. It returns that state. The caller deletes the active replica.
func (c *Catalog) AddUnregistered(key string) *wire.ReplicaState {
	c.storeIfDirty(key)
	stored := c.decodeEntry(c.entries.findEntry(key))
	stored.RecoveredBootId, stored.ClosedTerm = 0, nil
	c.AddInactive(Unregistered, key, stored)
	// The replica may become active again with the same fingerprint.
	if c.marks.writeCount > 0 || c.marks.unwritten != nil {
		c.deleteMarks()
	}
	return stored
}

// ListInactive returns the replicas of key in the stage lifecycle. Later changes of the catalog leave the slice as it is.
func (c *Catalog) ListInactive(lifecycle Lifecycle, key string) []*wire.ReplicaState {
	return slices.Clip(c.inactive[lifecycle][key])
}

// ListInactiveKeys returns the keys with a replica in the stage lifecycle, in order.
func (c *Catalog) ListInactiveKeys(lifecycle Lifecycle) []string {
	return slices.Sorted(maps.Keys(c.inactive[lifecycle]))
}

// DeleteInactive deletes a state that ListInactive has returned. Its data stays.
func (c *Catalog) DeleteInactive(lifecycle Lifecycle, key string, state *wire.ReplicaState) {
	states := c.inactive[lifecycle]
	states[key] = slices.DeleteFunc(slices.Clone(states[key]), func(other *wire.ReplicaState) bool { return other == state })
	if len(states[key]) == 0 {
		delete(states, key)
	}
	c.countInactive(lifecycle, -1)
	c.env.Disk.Delete(makeInactiveKey(lifecycle, key, state))
}

// ListQuarantined returns up to limit quarantined replicas. They are in key order, so that several nodes list the same groups.
func (c *Catalog) ListQuarantined(limit int) (replicas []*wire.QuarantinedReplica) {
	for _, key := range c.ListInactiveKeys(Quarantined) {
		for _, state := range c.inactive[Quarantined][key] {
			replicas = append(replicas, &wire.QuarantinedReplica{GroupId: state.Record.Configuration.GroupId, ReplicaId: state.ReplicaId})
		}
	}
	return replicas[:min(len(replicas), limit)]
}
