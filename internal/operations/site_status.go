package operations

import (
	"maps"
	"math"
	"slices"

	"github.com/bivane/fabric/internal/archive"
	"github.com/bivane/fabric/internal/consensus/catalog"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/version"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/overlay"
	"github.com/bivane/fabric/internal/placement/repair"
)

// maxCountedDormant bounds the dormant replicas that one status query reads.
const maxCountedDormant = 256

// The values of NodeStatus.State and SiteSummary.State. A node with an overlay.Fault has the name of that.
const (
	StateHealthy     = "healthy"
	StateDegraded    = "degraded"
	StateJoining     = "joining"
	StateRecovering  = "recovering"
	StateDraining    = "draining"
	StateStopping    = "stopping"
	StateFull        = "full"
	StateOverloaded  = "overloaded"
	StateNoTokenKeys = "no_token_keys"
	StateDiskStalled = "disk_stalled"
	StateIsolated    = "isolated"
	StateUnreachable = "unreachable"
)

func (m *Manager) answerQuery(query *wire.StatusQuery, done func(*wire.SiteStatus)) {
	describe := func(census verifiedCensus) {
		isCutOff := query.IsFromConnectedNode && m.Links.IsIsolated()
		if isCutOff {
			// This node would blame the healthy voters of its splits, which count those splits themselves.
			census.UnderReplicatedSplits, census.UnavailableSplits, census.UnavailableShardCount, census.Unavailable = 0, 0, 0, nil
			census.Splits, census.RestoringDocuments = 0, 0
		}
		dormant := m.Engine.Catalog().ListDormant(maxCountedDormant)
		node := m.describeLocalNode(census, len(dormant))
		node.CutOff = isCutOff
		done(&wire.SiteStatus{
			Nodes: []*wire.NodeStatus{node}, RecentMoves: m.listOwnerChanges(),
			ShardReplicas: census.Shards, Stores: m.describeStore(census, dormant),
			Quarantined: m.Engine.Catalog().ListQuarantined(maxQuarantinedPerNode),
			Unavailable: repair.SelectWorst(census.Unavailable), UnavailableHomeShards: uint32(census.UnavailableShardCount),
			StopDependencies: m.listStopDependencies(census), Settings: m.settings,
		})
	}
	switch {
	case query.WholeSite:
		m.queryNodes(m.Overlay.LocalSite().Nodes(), query, nodeQueryTimeout, done)
	case len(query.RelayedNodes) > 0:
		m.answerRelayedQuery(query, done)
	case query.Audit != nil:
		m.auditLocalShards(query.Audit, done)
	case query.DocumentPrefix != nil:
		done(&wire.SiteStatus{DocumentIds: m.scanDocumentIDs(*query.DocumentPrefix)})
	case query.Fresh:
		m.verifyCensus(m.takeCensusForOperator, &wire.OperatorRequest{CheckLinks: true}, m.limitCensusWait(query, describe))
	default:
		m.verifyCensus(m.GetRecentCensus, &wire.OperatorRequest{}, m.limitCensusWait(query, describe))
	}
}

// listStopDependencies returns this node's StopDependency, or nothing if the node is not safe to stop.
func (m *Manager) listStopDependencies(census verifiedCensus) []*wire.StopDependency {
	if !census.isSafeToStop {
		return nil
	}
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(census.CoVoters)), func(name string) bool { return !census.CoVoters[name].IsServing })
	return []*wire.StopDependency{{Node: m.Env.Self.Name, VoterNodes: names}}
}

// describeStore returns this node's StoreHistory, or nothing if that would be incomplete.
func (m *Manager) describeStore(census verifiedCensus, dormant []*wire.KeyedRecord) []*wire.StoreHistory {
	inventory := census.Inventory
	inventory.AddBoot(m.Env.BootID, math.MaxInt64)
	for _, group := range dormant {
		for _, member := range group.Record.Configuration.Members {
			if member.Node.Name == m.Env.Self.Name {
				inventory.AddBoot(member.BootId, member.AllocationUnixMs)
			}
		}
	}
	if census.isLate || len(inventory.BootIDs) > repair.MaxListedBoots || len(dormant) == maxCountedDormant {
		return nil
	}
	return []*wire.StoreHistory{{
		Node: m.Env.Self.Name, BootIds: inventory.BootIDs, LastAllocationsUnixMs: inventory.LastAllocationsUnixMs,
		UptimeSeconds: uint32(m.Env.Clock.Now().Seconds()),
	}}
}

func describeNode(node *overlay.Node, state string) *wire.NodeStatus {
	return &wire.NodeStatus{
		Name: node.Node.Name, Site: node.Node.Site, FailureDomain: node.Node.FailureDomain,
		AdminUrl: node.AdminURL, State: state, Draining: node.Draining,
	}
}

func (m *Manager) describeUnreachableNodes(nodes ...*overlay.Node) *wire.SiteStatus {
	status := &wire.SiteStatus{}
	for _, node := range nodes {
		described := describeNode(node, StateUnreachable)
		if refusal := m.Links.GetPeer(node.Node).GetRefusal(); refusal != nil {
			described.Refusal = refusal.Error()
		}
		status.Nodes = append(status.Nodes, described)
	}
	return status
}

func (m *Manager) describeLocalNode(census verifiedCensus, dormantCount int) *wire.NodeStatus {
	now := m.Env.Clock.Now()
	replicas := m.Engine.Statistics()
	transfers := m.Migrator.Statistics()
	status := describeNode(m.Overlay.LocalNode(), m.determineLocalState())
	status.Version, status.UptimeSeconds = version.Get(), uint32(now.Seconds())
	status.MaxClusterVersion = uint32(m.Env.GetMaxClusterVersion())
	status.NetworkWarning = m.Env.NetworkWarning
	status.RefusedRepairBytes = uint32(min(m.Migrator.GetRefusedRepairBytes(), math.MaxUint32))
	if census.ResidencyShortage != nil {
		status.ResidencyShortage = census.ResidencyShortage.Error()
	}
	status.SafeToStop, status.CensusLate = census.isSafeToStop, census.isLate
	status.Splits = uint32(census.Splits)
	status.UnderReplicatedSplits = uint32(census.UnderReplicatedSplits)
	status.UnavailableSplits = uint32(census.UnavailableSplits)
	// A dormant replica may be a voter of a registered document, and an unregistered one may become one, so a removal must wait for them too.
	status.Replicas = uint32(replicas.StoredReplicas + dormantCount + replicas.UnregisteredReplicas)
	status.RecoveringReplicas = uint32(replicas.RecoveringReplicas)
	status.DamagedRanges, status.QuarantinedReplicas = uint32(replicas.DamagedRanges), uint32(replicas.QuarantinedReplicas)
	status.UnregisteredReplicas = uint32(replicas.UnregisteredReplicas)
	status.BlockedReplicas, status.RestoringDocuments = uint32(census.BlockedReplicas), uint32(census.RestoringDocuments)
	const maxListedDocumentCount = 10
	unregisteredKeys := m.Engine.Catalog().ListInactiveKeys(catalog.Unregistered)
	for _, key := range unregisteredKeys[:min(len(unregisteredKeys), maxListedDocumentCount)] {
		status.UnregisteredDocuments = append(status.UnregisteredDocuments, location.DocumentID(key))
	}
	if status.Draining {
		status.UnawareNodes = m.listUnawareNodes()
		status.HasSpooledObjects = len(archive.ListSpooledResidencies(m.Env)) > 0
	}
	if m.countQueued != nil {
		status.QueuedConnections = uint32(m.countQueued())
	}
	status.Sessions = uint32(m.Sessions.SessionCount())
	status.EditsPerSecond = m.activity.edits.computeRate(now)
	status.MovesPerMinute = float32(m.activity.moves.countEvents(now))
	status.ActiveMoves = uint32(transfers.ActiveMoves)
	status.QueuedTransfers = uint32(transfers.AdmissionQueueLength)
	return status
}

// SetLacksTokenKeys records whether the node refuses every client because it has no key to verify tokens with.
func (m *Manager) SetLacksTokenKeys(lacksTokenKeys bool) { m.lacksTokenKeys = lacksTokenKeys }

func (m *Manager) determineLocalState() string {
	switch local := m.Overlay.LocalNode(); {
	case local.Fault >= overlay.FaultDiskStalled:
		return local.Fault.String()
	case m.Engine.IsStopping():
		return StateStopping
	case !m.Overlay.IsJoined():
		return StateJoining
	case m.Engine.Statistics().RecoveringReplicas > 0:
		return StateRecovering
	case local.Draining:
		return StateDraining
	case local.Fault != overlay.FaultNone:
		return local.Fault.String()
	case local.Full:
		return StateFull
	case m.lacksTokenKeys:
		return StateNoTokenKeys
	case m.Env.Admission.IsOverloaded():
		return StateOverloaded
	default:
		return StateHealthy
	}
}
