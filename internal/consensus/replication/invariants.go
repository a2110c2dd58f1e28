package replication

import (
	"fmt"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

// These assertions stay on in production, as those of raft do. They check what a replica is about to propose or send,
// so a violation stops one node before any other has seen it. An assertion on a committed entry would stop
// every replica of the group, and again at each start.

func (r *Replica) reportViolation(invariant, format string, arguments ...any) {
	panic(fmt.Sprintf("replica %d of %q violates %s: %s", r.ID(), r.key, invariant, fmt.Sprintf(format, arguments...)))
}

// assertRecovered checks I8.
func (r *Replica) assertRecovered(action string) {
	if r.IsRecovering() {
		r.reportViolation("I8", "it would %s before it has recovered", action)
	}
}

// assertProposal checks that the replica may propose next as the successor of its configuration.
func (r *Replica) assertProposal(next *wire.Configuration) {
	current := r.Configuration()
	switch {
	case current.Deleted:
		r.reportViolation("I6", "configuration %d has deleted the group, and would get a successor", current.Index)
	case next.GroupId != current.GroupId:
		r.reportViolation("I6", "group %x would become group %x", current.GroupId, next.GroupId)
	case !r.CanReconfigure():
		r.reportViolation("I9", "it cannot replace configuration %d", current.Index)
	case location.AwaitsJointConfiguration(current) && location.IsJoint(next) && !location.IsShardKey(r.key) && !r.IsPublished():
		r.reportViolation("I9", "the learners of configuration %d would vote before the home shard has their record", current.Index)
	}
	r.assertSeparateDomains(next)
	r.assertReplicaIDs(current, next)
}

// assertSeparateDomains checks I2 for both halves of configuration.
func (r *Replica) assertSeparateDomains(configuration *wire.Configuration) {
	for index, first := range configuration.Members {
		for _, second := range configuration.Members[:index] {
			sharesHalf := first.Role == second.Role || first.Role == wire.Role_ROLE_VOTER || second.Role == wire.Role_ROLE_VOTER
			if location.IsVoter(first) && location.IsVoter(second) && sharesHalf && first.Node.FailureDomain == second.Node.FailureDomain {
				r.reportViolation("I2", "voters %d and %d would both be in failure domain %q", second.ReplicaId, first.ReplicaId, first.Node.FailureDomain)
			}
		}
	}
}

// assertReplicaIDs checks I7: each member of next keeps its node and boot, or has an ID that next allocates.
func (r *Replica) assertReplicaIDs(current, next *wire.Configuration) {
	if next.NextReplicaId < current.NextReplicaId {
		r.reportViolation("I7", "next_replica_id would fall from %d to %d", current.NextReplicaId, next.NextReplicaId)
	}
	for _, member := range next.Members {
		earlier := location.FindMember(current, member.ReplicaId)
		isUnchanged := earlier != nil && earlier.BootId == member.BootId && earlier.Node.Name == member.Node.Name
		switch {
		case member.ReplicaId >= next.NextReplicaId:
			r.reportViolation("I7", "replica ID %d would not be below next_replica_id %d", member.ReplicaId, next.NextReplicaId)
		case member.ReplicaId < current.NextReplicaId && !isUnchanged || location.FindMember(next, member.ReplicaId) != member:
			r.reportViolation("I7", "replica ID %d would be reused for boot %x of node %q", member.ReplicaId, member.BootId, member.Node.Name)
		}
	}
}
