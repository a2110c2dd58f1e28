package operations

import (
	"slices"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/placement/repair"
)

// auditStepSize is the number of records that one event reads.
const auditStepSize = 64

// shardAuditor answers one AuditQuery from this node's replicas of home shards, one after the other.
type shardAuditor struct {
	manager                          *Manager
	reachableSites, unreachableNodes map[string]bool
	stores                           map[string]*wire.StoreHistory
	// isQuarantined is keyed by group ID and replica ID.
	isQuarantined map[[2]uint64]bool
	// remaining starts with the audit in progress, which has reached afterKey.
	remaining []*wire.ShardAudit
	afterKey  string
	result    *wire.SiteStatus
	done      func(*wire.SiteStatus)
	// pendingMoveCount is the number of documents whose members have yet to answer a lookup.
	pendingMoveCount int
}

func (m *Manager) auditLocalShards(query *wire.AuditQuery, done func(*wire.SiteStatus)) {
	a := &shardAuditor{
		manager: m, reachableSites: makeSet(query.ReachableSites), unreachableNodes: makeSet(query.UnreachableNodes),
		stores: map[string]*wire.StoreHistory{}, isQuarantined: map[[2]uint64]bool{}, result: &wire.SiteStatus{}, done: done,
	}
	for _, store := range query.Stores {
		a.stores[store.Node] = store
	}
	for _, replica := range query.Quarantined {
		a.isQuarantined[[2]uint64{replica.GroupId, replica.ReplicaId}] = true
	}
	for _, replica := range query.Replicas {
		if replica.Node == m.Env.Self.Name {
			a.remaining = append(a.remaining, &wire.ShardAudit{ShardIndex: replica.ShardIndex})
		}
	}
	a.scheduleStep()
}

func makeSet(names []string) map[string]bool {
	set := map[string]bool{}
	for _, name := range names {
		set[name] = true
	}
	return set
}

func (a *shardAuditor) scheduleStep() {
	if len(a.remaining) > 0 {
		a.manager.Env.Admission.Post(admission.Repair, a.auditNextRecords)
		return
	}
	a.finishIfComplete()
}

func (a *shardAuditor) finishIfComplete() {
	if len(a.remaining) == 0 && a.pendingMoveCount == 0 {
		a.result.Unavailable = repair.SelectWorst(a.result.Unavailable)
		a.done(a.result)
	}
}

func (a *shardAuditor) auditNextRecords() {
	audit := a.remaining[0]
	shardKey := location.ShardKey(int(audit.ShardIndex))
	records, isHeld := a.manager.Directory.ScanLocalShard(shardKey, a.afterKey, auditStepSize)
	for _, listed := range records {
		a.afterKey = listed.Key
		if a.hasImpairedMoveTarget(listed.Record.Configuration) {
			a.auditMovingDocument(audit, listed.Key, listed.Record)
		} else {
			a.auditDocument(audit, listed.Key, listed.Record.Configuration)
		}
	}
	if len(records) < auditStepSize {
		a.remaining, a.afterKey = a.remaining[1:], ""
		if isHeld {
			audit.HasQuorum = a.checkQuorum(shardKey, a.manager.Engine.Catalog().FindRecord(shardKey).Configuration) == ""
			a.result.Audits = append(a.result.Audits, audit)
		}
	}
	a.scheduleStep()
}

// hasImpairedMoveTarget reports whether configuration starts a move to voters of which one is not present.
func (a *shardAuditor) hasImpairedMoveTarget(configuration *wire.Configuration) bool {
	return !configuration.Deleted && location.IsMoving(configuration) && slices.ContainsFunc(configuration.Members, func(member *wire.Member) bool {
		return !member.Leaving && a.getPresence(configuration.GroupId, member) != repair.ReplicaPresent
	})
}

// auditMovingDocument audits the newest record that a present member of registered knows. The new voters may have
// failed before they published the end of the move, which then only the old voters' forwarding pointers show.
func (a *shardAuditor) auditMovingDocument(audit *wire.ShardAudit, key string, registered *wire.Record) {
	newest, groupID := registered, registered.Configuration.GroupId
	a.pendingMoveCount++
	host.RunForEach(registered.Configuration.Members, func(member *wire.Member, finish func()) {
		if a.getPresence(groupID, member) != repair.ReplicaPresent {
			finish()
			return
		}
		a.manager.Links.GetPeer(member.Node).Call(wire.NewLookupMessage(key, false), coVoterProbeTimeout, func(reply *wire.Message, _ error) {
			if record := reply.GetLookupResult().GetRecord(); record.GetConfiguration().GetGroupId() == groupID {
				newest = location.Newest(newest, record)
			}
			finish()
		})
	}, func() {
		a.auditDocument(audit, key, newest.Configuration)
		a.pendingMoveCount--
		a.finishIfComplete()
	})
}

func (a *shardAuditor) auditDocument(audit *wire.ShardAudit, key string, configuration *wire.Configuration) {
	if configuration.Deleted {
		return
	}
	audit.Documents++
	if location.CountVoters(configuration) > a.manager.Repairer.GetVoterTarget() {
		audit.OverReplicatedDocuments++
	}
	switch a.checkQuorum(key, configuration) {
	case repair.ConditionLost:
		audit.LostDocuments++
		fallthrough
	case repair.ConditionUnreachable:
		audit.UnreachableDocuments++
		fallthrough
	case repair.ConditionNoQuorum:
		audit.UnavailableDocuments++
	}
}

// checkQuorum lists the group of key if it has no quorum, and then returns its condition.
func (a *shardAuditor) checkQuorum(key string, configuration *wire.Configuration) (condition string) {
	getPresence := func(member *wire.Member) repair.Presence { return a.getPresence(configuration.GroupId, member) }
	isPresent := func(member *wire.Member) bool { return getPresence(member) == repair.ReplicaPresent }
	if location.HasQuorum(configuration, isPresent) && !repair.AwaitsRevivalRepair(configuration) {
		return ""
	}
	split := repair.NewUnavailableSplit(key, configuration, getPresence)
	a.result.Unavailable = repair.AppendUnavailable(a.result.Unavailable, split)
	return split.Condition
}

func (a *shardAuditor) getPresence(groupID uint64, member *wire.Member) repair.Presence {
	switch node, store := member.Node, a.stores[member.Node.Name]; {
	case a.manager.Membership.IsLost(node):
		return repair.NodeRemoved
	case !a.reachableSites[node.Site] || a.unreachableNodes[node.Name]:
		return repair.NodeUnreachable
	case store != nil && !mayHoldMember(store, member), a.isQuarantined[[2]uint64{groupID, member.ReplicaId}]:
		return repair.NodeEmptied
	default:
		return repair.ReplicaPresent
	}
}

// mayHoldMember is false only for a member that store lacks, whatever the clocks: one that it holds counts toward its boot's time.
func mayHoldMember(store *wire.StoreHistory, member *wire.Member) bool {
	index := slices.Index(store.BootIds, member.BootId)
	return index >= 0 && member.AllocationUnixMs <= store.LastAllocationsUnixMs[index]
}
