package replication

import (
	"time"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host/timeouts"
)

// A member that misses every attempt, or has been down for long, finds its removal when it compares its replicas with its peers.
const (
	removalAttemptCount  = 5
	removalRetryInterval = 2 * time.Second
)

func newRemoval(key string, record *wire.Record) *wire.Message {
	return &wire.Message{Key: key, Body: &wire.Message_Removal{Removal: &wire.Removal{Record: record}}}
}

func (e *Engine) announceRemoval(key string, record *wire.Record, member *wire.Member) {
	peer := e.links.GetPeer(member.Node)
	if peer.DownDuration() >= timeouts.ClosedRepair && !record.Configuration.Deleted {
		return
	}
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

// HandleRemoval applies a committed record of key that any node may have sent. It replaces the replica with a forwarding
// pointer if record excludes it, marks the document as deleted, or has replaced its history, and reports whether it did.
// record also replaces a forwarding pointer of an earlier generation, even one to a deleted document.
func (e *Engine) HandleRemoval(key string, record *wire.Record) bool {
	e.StartDormant(key, record.GetConfiguration().GetGroupId())
	verdict := e.applyEvidence(key, record, location.SourcePeer)
	if verdict == location.VerdictConflict {
		e.registry.RequestComparison(key)
	}
	if generation := record.GetConfiguration().GetGeneration(); generation > 0 {
		if pointer := e.findPointer(key); pointer != nil && generation > pointer.Configuration.Generation {
			e.storePointer(key, record)
		}
	}
	return verdict == location.VerdictErase
}

// ApplyRegistration applies the result of a read of the home shard, which is nil for a free key. known is the configuration
// of FindRecord before the read. It is HandleRemoval, but sets a replica aside that conflicts with registered.
func (e *Engine) ApplyRegistration(key string, known *wire.Configuration, registered *wire.Record, source location.Source) {
	if !location.IsSameHistory(known, e.catalog.FindRecord(key).GetConfiguration()) {
		e.registry.RequestComparison(key) // The present history may have been registered after the read.
		return
	}
	if e.applyEvidence(key, registered, source) == location.VerdictConflict {
		e.unregistered.setAside(key, e.catalog.FindState(key))
		e.unregistered.applyEvidence(key, e.newEvidence(key, registered, source))
	}
	// A pointer of another history would mislead routers, and refuse the replicas of the registered one.
	pointer := e.findPointer(key).GetConfiguration()
	switch {
	case pointer == nil || location.IsSameHistory(pointer, registered.GetConfiguration()) ||
		location.JudgeReplica(pointer, 0, e.newEvidence(key, registered, source)) == location.VerdictKeep:
	case registered == nil:
		e.catalog.DeleteForwardingPointer(key)
	default:
		e.storePointer(key, registered)
	}
}

func (e *Engine) newEvidence(key string, record *wire.Record, source location.Source) location.Evidence {
	return location.Evidence{
		Configuration: record.GetConfiguration(), Source: source,
		IsRevived: e.registry.HasRevivedHomeShard(key), IsVoid: e.registry.IsVoid(key),
	}
}

// applyEvidence erases everything of key that record makes obsolete, and returns the verdict on the replica in the catalog.
func (e *Engine) applyEvidence(key string, record *wire.Record, source location.Source) location.Verdict {
	evidence, configuration := e.newEvidence(key, record, source), record.GetConfiguration()
	e.quarantine.releaseReplicas(key, record, evidence)
	e.unregistered.applyEvidence(key, evidence)
	if configuration.GetDeleted() {
		e.DiscardCopy(key)
		e.eraseReleasedStorage(key)
	}
	state := e.catalog.FindState(key)
	if state == nil {
		return location.VerdictKeep
	}
	if verdict := location.JudgeReplica(state.Record.Configuration, state.ReplicaId, evidence); verdict != location.VerdictErase {
		return verdict
	}
	if configuration.Deleted && configuration.GroupId == state.Record.Configuration.GroupId {
		e.eraseAtFormerHolders(key, record, storageID(state.StorageId))
	}
	replica := e.replicas[key]
	e.deleteReplica(key)
	e.catalog.WriteForwardingPointer(key, record)
	e.retainOrRelease(key, state, replica, configuration)
	e.handler.HandleRecord(key, record)
	return location.VerdictErase
}

// UpdateForwardingPointer replaces the forwarding pointer of key, if there is one and it is older.
func (e *Engine) UpdateForwardingPointer(key string, record *wire.Record) {
	pointer := e.catalog.ReadForwardingPointer(key)
	// A pointer to a deleted document tells replicas to erase it, which only a Removal may start.
	if pointer == nil || !location.IsNewer(record, pointer) || record.Configuration.Deleted {
		return
	}
	// An owner of a later epoch may not have applied the deletion yet.
	isDeleted := pointer.Configuration.Deleted && location.IsSameHistory(pointer.Configuration, record.Configuration)
	if !isDeleted && !location.IsUnregistered(pointer.Configuration, record) {
		e.catalog.WriteForwardingPointer(key, record)
	}
}

// findPointer returns the forwarding pointer of key, or nil if there is none or the node has a replica.
func (e *Engine) findPointer(key string) *wire.Record {
	if e.catalog.FindState(key) != nil {
		return nil
	}
	return e.catalog.ReadForwardingPointer(key)
}

func (e *Engine) storePointer(key string, record *wire.Record) {
	e.catalog.WriteForwardingPointer(key, record)
	e.handler.HandleRecord(key, record)
}
