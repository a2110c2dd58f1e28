package invariant

import (
	"slices"

	"github.com/bivane/fabric/internal/format/wire"
)

// checkReporters checks I8: the replica has heard from every other voter, retired or not, of a
// configuration that was the newest at some time in this boot.
func (b *bootHistory) checkReporters(key string, replica *replicaHistory) {
	isMissing := func(member *wire.Member) bool {
		name := member.Node.Name
		return member.Role != wire.Role_ROLE_LEARNER && name != b.env.Self.Name &&
			!slices.Contains(replica.reporters, name) && !b.monitor.nodes[name].isDeclaredLost
	}
	candidates := b.monitor.GetGroup(key).configurations[max(0, replica.configurationCount-1):]
	for _, configuration := range candidates {
		if !slices.ContainsFunc(configuration.Members, isMissing) {
			return
		}
	}
	if len(candidates) > 0 {
		b.monitor.reportf("I8 recovery without every voter", "%s recovered %s with reports from %v", b.node, key, replica.reporters)
	}
}
