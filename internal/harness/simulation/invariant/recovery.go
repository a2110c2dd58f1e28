package invariant

import (
	"slices"

	"github.com/bivane/fabric/internal/consensus/raft"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

// visitReports calls visit for each of reports that answers a query of this boot about one of its replicas.
// It does not read the disk, where damage may have erased a state that the node still has in memory.
func (b *bootHistory) visitReports(
	answered namedCall, reports []*wire.Report, visit func(key string, replicaID uint64, replica *replicaHistory, report *wire.Report),
) {
	for _, batch := range b.queries[answered] {
		if len(reports) != len(batch.Queries) {
			continue // The reply is to a call of another boot or machine.
		}
		for index, query := range batch.Queries {
			if replica := b.replicas[replicaName{query.GroupId, query.AskerId}]; replica != nil {
				visit(query.Key, query.AskerId, replica, reports[index])
			}
		}
	}
}

func (b *bootHistory) noteReports(answered namedCall, reports []*wire.Report) {
	b.visitReports(answered, reports, func(_ string, _ uint64, replica *replicaHistory, report *wire.Report) {
		if !slices.Contains(replica.reporters, answered.peerName) {
			replica.reporters = append(replica.reporters, answered.peerName)
		}
		if replica.isRecovering && b.isConfirmation(report) && !slices.Contains(replica.confirmers, answered.peerName) {
			replica.confirmers = append(replica.confirmers, answered.peerName)
		}
		if replica.isRecovering && report.AcceptsToken && report.Intact {
			replica.acceptors = append(replica.acceptors, answered.peerName)
		}
	})
}

// checkReporters checks I8 and I9 against the configurations that were the newest at some time in this
// boot. For one of them, every other voter has answered, retired or not, unless the replica resumes after a clean stop.
func (b *bootHistory) checkReporters(key string, replica *replicaHistory) {
	isMissing := func(member *wire.Member) bool {
		name := member.Node.Name
		return member.Role != wire.Role_ROLE_LEARNER && name != b.env.Self.Name &&
			!slices.Contains(replica.reporters, name) && !b.monitor.nodes[name].isDeclaredLost
	}
	hasAccepted := func(member *wire.Member) bool {
		return member.Node.Name == b.env.Self.Name || slices.Contains(replica.acceptors, member.Node.Name)
	}
	stored := ReadState(b.written, key).Record.Configuration
	hasToken := len(replica.acceptors) > 0 && location.HasQuorum(stored, hasAccepted)
	// The member that it does without may have answered an earlier survey of this boot.
	unconfirmed := slices.DeleteFunc(slices.Clone(stored.Members), func(member *wire.Member) bool {
		return member.Node.Name == b.env.Self.Name || slices.Contains(replica.confirmers, member.Node.Name)
	})
	isConfirmed := len(unconfirmed) <= 1 && len(stored.Members) >= location.MinVoterCount
	// A replica that resumes is exactly as it was at its stop, when it may have been lagging.
	if (hasToken || isConfirmed) && b.hasKeptPromises(key, replica) {
		replica.committed = raft.Position{}
		return
	}
	candidates := b.monitor.GetGroup(key).configurations[max(0, replica.configurationCount-1):]
	for _, configuration := range candidates {
		if !slices.ContainsFunc(configuration.Members, isMissing) || b.mayOmitVoter(configuration, replica) {
			return
		}
	}
	if len(candidates) > 0 && !b.mayLackSyncedKeys(key) {
		b.monitor.reportf("I8 recovery without every voter", "%s recovered %s with reports from %v", b.node, key, replica.reporters)
	}
}

// mayOmitVoter reports whether configuration is that of a guarded home shard of five, of which only one has not answered.
// Unlike a resumption, such a recovery is still held to everything that was committed before the boot.
func (b *bootHistory) mayOmitVoter(configuration *wire.Configuration, replica *replicaHistory) bool {
	silent := slices.DeleteFunc(slices.Clone(configuration.Members), func(member *wire.Member) bool {
		return member.Node.Name == b.env.Self.Name || slices.Contains(replica.reporters, member.Node.Name)
	})
	return configuration.ShardGuard != nil && !location.IsMoving(configuration) && len(configuration.Members) == 5 && len(silent) == 1
}
