package replication

import (
	"cmp"
	"time"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

// A member that misses every attempt finds its removal when it compares its replicas with its peers.
const (
	removalAttemptCount  = 5
	removalRetryInterval = 2 * time.Second
)

func newRemoval(key string, record *wire.Record) *wire.Message {
	return &wire.Message{Key: key, Body: &wire.Message_Removal{Removal: &wire.Removal{Record: record}}}
}

func (e *Engine) announceRemoval(key string, record *wire.Record, member *wire.Member) {
	peer := e.links.GetPeer(member.Node)
	attemptCount := 0
	var attempt func()
	attempt = func() {
		peer.Call(newRemoval(key, record), removalRetryInterval, func(_ *wire.Message, err error) {
			attemptCount++
			if err != nil && attemptCount < removalAttemptCount {
				e.env.Clock.AfterFunc(removalRetryInterval, attempt)
			}
		})
	}
	attempt()
}

// HandleRemoval replaces the replica of key with a forwarding pointer, if the committed record
// excludes it, marks the document as deleted, or has replaced its group. It reports whether it did.
// record also replaces a forwarding pointer of an earlier generation, even one to a deleted document.
func (e *Engine) HandleRemoval(key string, record *wire.Record) bool {
	configuration := record.GetConfiguration()
	e.StartDormant(key, configuration.GetGroupId())
	e.quarantine.releaseReplicas(key, record)
	e.unregistered.eraseExcluded(key, record)
	state := e.FindState(key)
	if configuration.GetDeleted() {
		e.DiscardCopy(key)
		e.eraseReleasedStorage(key)
	}
	if state == nil {
		e.replaceSupersededPointer(key, record)
	}
	if state == nil || !e.permitsErasure(key, configuration, state, state.RecoveredBootId) {
		return false
	}
	if configuration.Deleted && configuration.GroupId == state.Record.Configuration.GroupId {
		e.eraseAtFormerHolders(key, record, storageID(state.StorageId))
	}
	replica := e.replicas[key]
	e.deleteState(key, state)
	e.env.Disk.Set(disk.TableForwarding.Key(key), disk.Encode(record))
	e.retainOrRelease(key, state, replica, configuration)
	e.handler.HandleRecord(key, record)
	return true
}

func (e *Engine) replaceSupersededPointer(key string, record *wire.Record) {
	if pointer := e.readForwardingPointer(key); pointer != nil && record.GetConfiguration().GetGeneration() > pointer.Configuration.Generation {
		e.env.Disk.Set(disk.TableForwarding.Key(key), disk.Encode(record))
		e.handler.HandleRecord(key, record)
	}
}

// permitsErasure reports whether the committed configuration proves that the replica with state is obsolete. The higher generation
// of another group does not, if a revival of the home shard may have lost that group and the replica may have served since.
// activeBootID is the last boot in which the replica may have served, or 0 for an unknown earlier one.
func (e *Engine) permitsErasure(key string, configuration *wire.Configuration, state *wire.ReplicaState, activeBootID uint64) bool {
	own := state.Record.Configuration
	return excludesReplica(configuration, state) && (configuration.GroupId == own.GroupId || location.HasReplacedGroup(configuration, own) ||
		!e.handler.MayHaveServedAfter(key, configuration, activeBootID))
}

// getLastActiveBootID returns the last boot in which the unregistered or quarantined replica with state may have served.
// A reinstatement or damage in the catalog discards RecoveredBootId, which may have been that of this boot.
func (e *Engine) getLastActiveBootID(state *wire.ReplicaState) uint64 {
	return cmp.Or(state.RecoveredBootId, e.env.BootID)
}

// excludesReplica is false for a configuration of an earlier generation, whose deletion or removal a revival has superseded.
func excludesReplica(configuration *wire.Configuration, state *wire.ReplicaState) bool {
	if own := state.Record.Configuration; own.GroupId != configuration.GetGroupId() || configuration.Generation < own.Generation {
		return configuration.GetGeneration() > own.Generation
	}
	return configuration.Deleted || location.IsRemoved(configuration, state.ReplicaId)
}
