package invariant

import (
	"slices"

	"github.com/bivane/fabric/internal/consensus/raft"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

func (b *bootHistory) noteReports(reporter string, queries []*wire.Query, reports []*wire.Report) {
	if len(reports) != len(queries) {
		return // The reply is to a call of another boot or machine.
	}
	for index, query := range queries {
		state := ReadState(b.written, query.Key)
		if state == nil {
			continue
		}
		replica := b.replicas[getReplicaName(state)]
		if !slices.Contains(replica.reporters, reporter) {
			replica.reporters = append(replica.reporters, reporter)
		}
		if replica.isRecovering && reports[index].AcceptsToken && reports[index].Intact {
			replica.acceptors = append(replica.acceptors, reporter)
		}
	}
}

// checkReporters checks I8 and I9 against the configurations that were the newest at some time in this
// boot. For one of them, every other voter has answered, retired or not, unless the replica resumes by a token.
func (b *bootHistory) checkReporters(key string, replica *replicaHistory) {
	isMissing := func(member *wire.Member) bool {
		name := member.Node.Name
		return member.Role != wire.Role_ROLE_LEARNER && name != b.env.Self.Name &&
			!slices.Contains(replica.reporters, name) && !b.monitor.nodes[name].isDeclaredLost
	}
	hasAccepted := func(member *wire.Member) bool {
		return member.Node.Name == b.env.Self.Name || slices.Contains(replica.acceptors, member.Node.Name)
	}
	// A replica that resumes is exactly as it was at its stop, when it may have been lagging.
	if len(replica.acceptors) > 0 && location.HasQuorum(ReadState(b.written, key).Record.Configuration, hasAccepted) && b.hasKeptPromises(key) {
		replica.committed = raft.Position{}
		return
	}
	candidates := b.monitor.GetGroup(key).configurations[max(0, replica.configurationCount-1):]
	for _, configuration := range candidates {
		if !slices.ContainsFunc(configuration.Members, isMissing) {
			return
		}
	}
	if len(candidates) > 0 && !b.mayLackSyncedKeys(key) {
		b.monitor.reportf("I8 recovery without every voter", "%s recovered %s with reports from %v", b.node, key, replica.reporters)
	}
}
