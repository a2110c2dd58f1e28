package repair

import (
	"slices"

	"github.com/bivane/fabric/internal/consensus/catalog"
	"github.com/bivane/fabric/internal/consensus/recovery"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/link"
)

// Census is the health of the groups that a node holds a replica of.
type Census struct {
	// A group is counted by its first healthy voter only, so these add up over the nodes.
	Splits, UnderReplicatedSplits, UnavailableSplits, RestoringDocuments int
	// BlockedReplicas have restarted and wait for a voter that is down, or for their home shard (I8).
	BlockedReplicas int
	// AtRiskGroups would be unavailable, or refuse more writes, while or after this node restarts.
	AtRiskGroups int
	// MovingGroups have a move that their voters, which are all stopping, can still end.
	MovingGroups int
	// ResidencyShortage is why a labelled document that must leave this node or be repaired has too few failure domains, or nil.
	ResidencyShortage error
	// CoVoters holds, by name, the other nodes whose voters were counted as available.
	CoVoters        map[string]CoVoter
	cutLinksVersion uint64
	Inventory
}

// CoVoter is a node that has a voter of one of this node's groups.
type CoVoter struct {
	Peer *link.Peer
	// IsServing is true if AtRiskGroups has counted one of its voters toward a quorum.
	IsServing    bool
	diskPressure host.DiskPressure
}

// IsCensusOutdated reports whether a co-voter has failed, restarted, lost a link, changed its disk pressure or been removed since census counted it.
func (r *Repairer) IsCensusOutdated(census Census) bool {
	for _, voter := range census.CoVoters {
		peer := voter.Peer
		if !peer.IsAvailable() || r.Membership.IsLost(peer.Node()) || voter.IsServing && (peer.IsRecovering() || r.Recovery.IsUnverified(peer)) ||
			peer.GetDiskPressure() != voter.diskPressure {
			return true
		}
	}
	return census.cutLinksVersion != r.Recovery.GetCutLinksVersion()
}

// censusSweep counts in slices, so that a large node keeps serving meanwhile.
type censusSweep struct {
	repairer        *Repairer
	sweep           *catalog.Sweep
	census          Census
	waiting, served []func(Census)
	isLabelChecked  map[string]bool
	// classCounts has the counts of one replica of each class that this pass has visited.
	classCounts map[catalog.Class]groupCounts
}

// groupCounts is what one replica of an available group adds to a Census.
type groupCounts struct{ splits, underReplicatedSplits, atRiskGroups int }

// TakeCensus counts the node's groups. Concurrent calls share one pass.
func (r *Repairer) TakeCensus(done func(Census)) {
	r.census.waiting = append(r.census.waiting, done)
	r.census.sweep.RequestPass(0)
}

// StartPass implements catalog.SweepHandler.
func (c *censusSweep) StartPass() {
	c.census, c.served, c.waiting = Census{CoVoters: map[string]CoVoter{}}, c.waiting, nil
	c.isLabelChecked, c.classCounts = map[string]bool{}, map[catalog.Class]groupCounts{}
	c.sweep.Select(catalog.Selection{IncludesClass: func(key string, class catalog.Class) bool { return !c.countByClass(key, class) }})
	c.census.cutLinksVersion = c.repairer.Recovery.GetCutLinksVersion()
}

// EndPass implements catalog.SweepHandler.
func (c *censusSweep) EndPass() {
	for bootID, lastUnixMs := range c.repairer.Engine.Catalog().ListAllocations() {
		c.census.AddBoot(bootID, lastUnixMs)
	}
	for _, done := range c.served {
		done(c.census)
	}
}

// memberHealth is what this node knows of one replica of a group, from worst to best.
type memberHealth int

const (
	memberUnreachable memberHealth = iota
	memberDiskStalled
	// memberDeficient is lost, or far behind in an open group.
	memberDeficient
	// memberBehind lacks entries of a closed group. It can vote, and the next owner sends it those.
	memberBehind
	// memberUnverified is on a node that may have restarted with an old or empty disk.
	memberUnverified
	memberHealthy
)

func (r *Repairer) assessMember(key string, member *wire.Member) memberHealth {
	peer, replica := r.Links.GetPeer(member.Node), r.Engine.Find(key)
	switch {
	case !r.isReachable(member):
		return memberUnreachable
	case !peer.IsAvailable():
		return memberDiskStalled
	case r.Recovery.IsDeficient(key, member.ReplicaId), r.Engine.IsLagging(key, member.ReplicaId),
		replica != nil && replica.IsOwner() && replica.MemberStatus(member.ReplicaId).IsLost:
		return memberDeficient
	case r.Recovery.IsBehind(key, member.ReplicaId):
		return memberBehind
	case r.Recovery.IsUnverified(peer):
		return memberUnverified
	default:
		return memberHealthy
	}
}

func (r *Repairer) hasImpairedMember(key string, configuration *wire.Configuration) bool {
	return slices.ContainsFunc(configuration.Members, func(member *wire.Member) bool { return r.assessMember(key, member) < memberHealthy })
}

// canEndMoveBeforeStop reports whether the replica with state is a voter of a moving group whose available voters are a quorum, and all stopping.
func (r *Repairer) canEndMoveBeforeStop(state *wire.ReplicaState) bool {
	configuration := state.Record.Configuration
	if !r.Engine.IsStopping() || !location.IsMoving(configuration) || r.Engine.Catalog().IsRecovering(state) {
		return false
	}
	isAvailable := func(member *wire.Member) bool {
		return location.IsVoter(member) && r.Links.GetPeer(member.Node).IsAvailable()
	}
	return location.HasQuorum(configuration, isAvailable) &&
		slices.ContainsFunc(configuration.Members, func(member *wire.Member) bool { return member.ReplicaId == state.ReplicaId && location.IsVoter(member) }) &&
		!slices.ContainsFunc(configuration.Members, func(member *wire.Member) bool {
			return isAvailable(member) && !r.Links.GetPeer(member.Node).IsStopping()
		})
}

// checkResidency asks the placer about label, which may be empty, once in a pass.
func (c *censusSweep) checkResidency(label string) {
	if label != "" && c.census.ResidencyShortage == nil && !c.isLabelChecked[label] {
		c.isLabelChecked[label] = true
		c.census.ResidencyShortage = c.repairer.Placer.CheckDomainCount(c.repairer.GetVoterTarget(), label)
	}
}

// hasFindings reports whether assessMember may judge a member of key otherwise than that of another closed group on the same node.
func (r *Repairer) hasFindings(key string) bool {
	return r.Recovery.HasFindings(key) || r.Engine.HasLagReport(key)
}

// countByClass reports whether it has counted the replica of key like an earlier one of its class.
func (c *censusSweep) countByClass(key string, class catalog.Class) bool {
	counts, isKnown := c.classCounts[class]
	if !isKnown || c.repairer.hasFindings(key) {
		return false
	}
	c.census.Splits += counts.splits
	c.census.UnderReplicatedSplits += counts.underReplicatedSplits
	c.census.AtRiskGroups += counts.atRiskGroups
	return true
}

// VisitReplica implements catalog.SweepHandler.
func (c *censusSweep) VisitReplica(key string, state *wire.ReplicaState, done func()) {
	defer done()
	r, census, previous := c.repairer, &c.census, c.census
	c.countReplica(key, state)
	// An unavailable group is listed by its name, and the replacement of a voter on an emptied node depends on the key.
	if class := r.Engine.Catalog().FindClass(key); class.Placement != nil && !r.hasFindings(key) &&
		census.UnavailableSplits == previous.UnavailableSplits && r.Placer.CountEmptied(class.Placement.Nodes) <= 1 {
		c.classCounts[class] = groupCounts{
			census.Splits - previous.Splits, census.UnderReplicatedSplits - previous.UnderReplicatedSplits, census.AtRiskGroups - previous.AtRiskGroups,
		}
	}
}

// countReplica may depend on key or on state beyond its catalog.Class only where VisitReplica keeps no counts.
func (c *censusSweep) countReplica(key string, state *wire.ReplicaState) {
	r := c.repairer
	configuration := state.Record.Configuration
	voters := location.RankMembers(state.Record)
	var healthBuffer [8]memberHealth
	healths := healthBuffer[:0]
	for _, member := range configuration.Members {
		healths = append(healths, r.assessMember(key, member))
	}
	getHealth := func(member *wire.Member) memberHealth { return healths[slices.Index(configuration.Members, member)] }
	isServing := func(member *wire.Member, minimum memberHealth) bool {
		if member.ReplicaId == state.ReplicaId {
			return !r.Engine.Catalog().IsRecovering(state)
		}
		return getHealth(member) >= minimum && !r.Links.GetPeer(member.Node).IsRecovering()
	}
	isFirst := func(minimum memberHealth) bool {
		index := slices.IndexFunc(voters, func(member *wire.Member) bool { return getHealth(member) >= minimum })
		return index >= 0 && voters[index].ReplicaId == state.ReplicaId
	}
	worst, failedCount := memberHealthy, 0
	for _, member := range voters {
		health := getHealth(member)
		worst = min(worst, health)
		if health <= memberDeficient {
			failedCount++
		}
		if name := member.Node.Name; health > memberDiskStalled && member.ReplicaId != state.ReplicaId && !c.census.CoVoters[name].IsServing {
			peer := r.Links.GetPeer(member.Node)
			c.census.CoVoters[name] = CoVoter{Peer: peer, IsServing: isServing(member, memberHealthy), diskPressure: peer.GetDiskPressure()}
		}
	}
	isBlocked := r.Recovery.IsBlocked(key, state)
	if isBlocked {
		c.census.BlockedReplicas++
	}
	isOtherServing := func(member *wire.Member) bool {
		return member.ReplicaId != state.ReplicaId && isServing(member, memberHealthy)
	}
	if !r.Recovery.HasConnectedQuorum(configuration, isOtherServing) || r.needsOwnSpace(key, configuration, state.ReplicaId, isOtherServing) {
		c.census.AtRiskGroups++
	}
	if r.canEndMoveBeforeStop(state) {
		c.census.MovingGroups++
		// The group may be closed, or its last owner may have left.
		r.Engine.Wake(key, state, state.Record, func(*wire.Member) bool { return false }, func() {})
	}
	r.addToInventory(&c.census.Inventory, key, state)
	// A recovering replica has not compared itself with any other yet.
	isDegraded := worst < memberHealthy || r.Engine.Catalog().IsRecovering(state) ||
		location.CountVoters(configuration) < r.countRequiredVoters(key, configuration) || len(r.Placer.ListSurplusEmptied(key, state.Record)) > 0
	if isDegraded && isFirst(memberHealthy) {
		c.census.UnderReplicatedSplits++
	}
	if !configuration.Deleted && (isDegraded || r.Overlay.LocalNode().Draining) {
		c.checkResidency(configuration.Residency)
	}
	if !isFirst(memberUnverified) {
		return
	}
	if !location.IsShardKey(key) {
		c.census.Splits++
	}
	// A node says only whether any of its replicas is recovering. Those of a home shard can recover together, so the own one stands for all.
	hasShardRecovered := recovery.ToleratesAbsentVoter(configuration) && !r.Engine.Catalog().IsRecovering(state) && failedCount <= 1
	canVote := func(member *wire.Member) bool {
		return isServing(member, memberBehind) || hasShardRecovered && getHealth(member) >= memberBehind
	}
	switch hasFailedVoter := failedCount > 0; {
	case (hasFailedVoter || isBlocked) && !location.HasQuorum(configuration, canVote), AwaitsRevivalRepair(configuration):
		c.census.UnavailableSplits++
		r.listUnavailable(&c.census.Inventory, key, configuration, hasFailedVoter)
	case configuration.CreatedByRestore && !configuration.Deleted && r.IsRestoring(key, state):
		c.census.RestoringDocuments++
		restoring := &wire.UnavailableSplit{DocumentId: new(location.DocumentID(key)), Condition: ConditionRestoring}
		c.census.Unavailable = AppendUnavailable(c.census.Unavailable, restoring)
	}
}
