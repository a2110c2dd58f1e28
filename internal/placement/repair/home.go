package repair

import (
	"slices"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

// maxCopyHolders leaves room for the node that is down and for the one that has replaced it.
const maxCopyHolders = 2

// recordDisplacement returns the migration.Plan.Configure of a repair or a return. It remembers where a document
// belongs, and lets the nodes that it leaves keep their entries, because the next outage or return will need them.
func (r *Repairer) recordDisplacement(replica replication.View) func(next *wire.Configuration) {
	return func(next *wire.Configuration) {
		if location.IsShardKey(replica.Key()) {
			return
		}
		for _, member := range next.Members {
			if !member.Leaving {
				continue
			}
			if next.HomeSites == nil {
				next.HomeSites = listHomeSites(replica.Record(), next)
			}
			next.CopyHolders = slices.DeleteFunc(next.CopyHolders, func(holder *wire.Node) bool { return holder.Name == member.Node.Name })
			if !replica.MemberStatus(member.ReplicaId).IsLost && !r.isRetiring(replica, member) {
				next.CopyHolders = slices.Insert(next.CopyHolders[:min(len(next.CopyHolders), maxCopyHolders-1)], 0, member.Node)
			}
		}
	}
}

// listHomeSites returns the sites of the quorum that decides a document's latency, its owner's first. The
// other voters stay where repairs put them, which saves their returns.
func listHomeSites(record *wire.Record, next *wire.Configuration) (sites []string) {
	voters := location.RankMembers(record)
	// The first member is the owner that the last move chose. If it has failed, this node owns only to repair.
	if members := record.Configuration.Members; location.FindMember(next, members[0].ReplicaId).Leaving {
		voters = members
	}
	for _, voter := range voters[:len(voters)/2+1] {
		sites = append(sites, voter.Node.Site)
	}
	return sites
}

// isDisplaced reports whether a home site that still exists lacks its replica, or the first one the ownership.
func (r *Repairer) isDisplaced(record *wire.Record) bool {
	for index, site := range record.Configuration.HomeSites {
		member := findMemberAt(record.Configuration, site)
		if (member == nil || index == 0 && member.ReplicaId != record.OwnerId) && !r.isSiteRemoved(site) {
			return true
		}
	}
	return false
}

func (r *Repairer) isSiteRemoved(site string) bool {
	return r.Membership.IsLost(&wire.Node{Site: site})
}

func findMemberAt(configuration *wire.Configuration, site string) *wire.Member {
	for _, member := range configuration.Members {
		if member.Node.Site == site {
			return member
		}
	}
	return nil
}
