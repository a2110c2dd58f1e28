package replication

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
)

// lastCommit describes the voters that took part in a leader's last commit. Acks name their sites, and
// the next append relies on them (spare_appends.go).
type lastCommit struct {
	voterSet
	// previous is the last different set. Two followers at a similar RTT alternate in completing the quorum.
	previous voterSet
	// nextDeadline is when a spare voter would have committed the last delayed append, or 0.
	nextDeadline time.Duration
}

type voterSet struct {
	sites []string
	// memberMask has a bit for each voter, by its index in the configuration, or is 0 if sites must be built again.
	memberMask uint64
}

// updateVoters finds the voters that have synced the log of the leader r up to its commit index.
func (c *lastCommit) updateVoters(r *Replica) {
	isLate := c.nextDeadline != 0 && r.engine.getTime() > c.nextDeadline
	c.nextDeadline = 0
	var mask uint64
	for memberIndex := range r.endpoints {
		member := &r.endpoints[memberIndex]
		isStored := member.isVoter && r.core.Leader().FindProgress(member.replicaID).MatchIndex() >= r.state.Commit
		member.hasAckedInTime = isStored && !isLate
		if isStored {
			mask |= 1 << memberIndex
		}
	}
	if mask == c.memberMask {
		return
	}
	c.voterSet, c.previous = c.previous, c.voterSet
	if mask == c.memberMask && mask != 0 {
		return
	}
	c.setVoters(r.Configuration(), mask)
}

func (c *lastCommit) setVoters(configuration *wire.Configuration, mask uint64) {
	c.sites, c.memberMask = nil, mask
	for memberIndex, member := range configuration.Members {
		if mask&(1<<memberIndex) != 0 && !slices.Contains(c.sites, member.Node.Site) {
			c.sites = append(c.sites, member.Node.Site)
		}
	}
}
