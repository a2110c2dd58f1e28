package replication

import (
	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

// ScanStates visits the stored replicas with keys from start on, until visit returns false. visit
// must not write to the store.
func (e *Engine) ScanStates(start string, visit func(key string, state *wire.ReplicaState) bool) {
	e.scanEncodedStates(start, func(key string, value []byte) bool { return visit(key, disk.Decode[wire.ReplicaState](value)) })
}

func (e *Engine) scanEncodedStates(start string, visit func(key string, value []byte) bool) {
	_, end := disk.TableReplicaState.Bounds()
	e.env.Disk.Scan(disk.TableReplicaState.Key(start), end, func(key, value []byte) bool { return visit(string(key[1:]), value) })
}

// FindState returns the metadata of the replica of key without loading it, or nil.
func (e *Engine) FindState(key string) *wire.ReplicaState {
	if replica := e.replicas[key]; replica != nil {
		return replica.state
	}
	return e.readState(key)
}

// FindRecord returns the record of the node's replica of key, or else its forwarding pointer, or nil.
func (e *Engine) FindRecord(key string) *wire.Record {
	if state := e.FindState(key); state != nil {
		return state.Record
	}
	return e.readForwardingPointer(key)
}

// UpdateForwardingPointer replaces the forwarding pointer of key, if there is one and it is older.
func (e *Engine) UpdateForwardingPointer(key string, record *wire.Record) {
	// A pointer to a deleted document tells replicas to erase it, which only a Removal may start.
	if pointer := e.readForwardingPointer(key); pointer != nil && location.IsNewer(record, pointer) && !record.Configuration.Deleted &&
		!location.IsUnregistered(pointer.Configuration, record) {
		e.env.Disk.Set(disk.TableForwarding.Key(key), disk.Encode(record))
	}
}

func (e *Engine) readState(key string) *wire.ReplicaState {
	if state, isCached := e.states.Get(key); isCached {
		return state
	}
	value, found := e.env.Disk.Get(disk.TableReplicaState.Key(key))
	if !found {
		return nil
	}
	state := disk.Decode[wire.ReplicaState](value)
	e.cacheState(key, state)
	return state
}

// cacheState takes a state that has just been decoded.
func (e *Engine) cacheState(key string, state *wire.ReplicaState) {
	e.members.shareMembers(state.Record.Configuration, e.encodeBuffer[:])
	e.states.addState(key, state)
}

func (e *Engine) writeState(key string, state *wire.ReplicaState) {
	if e.replicas[key] == nil {
		e.states.addState(key, state)
	}
	e.env.Disk.Set(disk.TableReplicaState.Key(key), disk.Encode(state))
}

func (e *Engine) readForwardingPointer(key string) *wire.Record {
	value, found := e.env.Disk.Get(disk.TableForwarding.Key(key))
	if !found {
		return nil
	}
	return disk.Decode[wire.Record](value)
}

// createState stores the metadata of a new replica.
func (e *Engine) createState(key string, state *wire.ReplicaState) {
	e.members.shareMembers(state.Record.Configuration, e.encodeBuffer[:])
	e.writeState(key, state)
	e.countReplica(state, 1)
}

// deleteState unloads a replica and deletes its metadata.
func (e *Engine) deleteState(key string, state *wire.ReplicaState) {
	if replica := e.replicas[key]; replica != nil {
		replica.unloadFromMemory()
	}
	e.states.Remove(key)
	e.env.Disk.Delete(disk.TableReplicaState.Key(key))
	e.countReplica(state, -1)
}

// countReplica adds a stored replica to the counts if delta is 1, and subtracts it if delta is -1.
func (e *Engine) countReplica(state *wire.ReplicaState, delta int) {
	e.statistics.StoredReplicas += delta
	if e.IsRecovering(state) {
		e.statistics.RecoveringReplicas += delta
	}
	e.countMembers(state.Record.Configuration, delta)
}

// countMembers keeps a link watched exactly while a stored replica has a member on its peer.
func (e *Engine) countMembers(configuration *wire.Configuration, delta int) {
	for _, member := range configuration.Members {
		e.sharedCounts.Add(e.links.GetPeer(member.Node), delta)
	}
}
