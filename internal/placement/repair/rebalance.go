package repair

import (
	"time"

	"github.com/bivane/fabric/internal/consensus/catalog"
	"github.com/bivane/fabric/internal/consensus/migration"
	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/link"
	"github.com/bivane/fabric/internal/network/overlay"
)

const (
	// rebalanceDelay is how long a node must have been available before replicas move to it, so that one
	// which keeps crashing causes no copying.
	rebalanceDelay = 30 * time.Second
	// maxRelocationCount bounds the replicas that a node gives away at a time.
	maxRelocationCount = 16
)

// rebalancer moves each of the node's replicas to the node that a new one would be placed on. Replicas
// are elsewhere after that node was down, full or draining, and after a node has joined or left the site.
//
// The holder decides, because it always watches the other nodes of its site, and the owner carries the
// move out. Without a misplaced replica it sends nothing.
type rebalancer struct {
	repairer *Repairer
	sweep    *catalog.Sweep
	// changedAt is when the health of another node of the site last changed.
	changedAt map[*link.Peer]time.Duration
}

// findDestination returns the node that should hold this node's replica of group and can take it, or nil.
func (b *rebalancer) findDestination(group location.Group) *link.Peer {
	ring, key, constraints := b.repairer.Overlay, group.Key, overlay.Constraints{Residency: group.Residency}
	// The shardKeeper places home shards.
	if peer := ring.FindRangeHost(ring.LocalSite(), location.Position(key), constraints); peer != nil && !peer.IsSelf() && !location.IsShardKey(key) {
		return peer
	}
	return nil
}

func (b *rebalancer) requestPass() {
	if len(b.repairer.Overlay.LocalSite().Nodes()) > 1 {
		b.sweep.RequestPass(rebalanceDelay)
	}
}

func (b *rebalancer) handleHealthChange(peer *link.Peer) {
	if env := b.repairer.Env; peer.Node().Site == env.Self.Site {
		b.changedAt[peer] = env.Clock.Now()
		b.requestPass()
	}
}

// HandleRecord notices a replica that is misplaced although this node has seen no change in its site:
// the owner that placed it may have suspected another node.
func (r *Repairer) HandleRecord(key string) {
	r.copies.checkSpace()
	if replica := r.Engine.Find(key); replica != nil && r.rebalancer.findDestination(replica.Group()) != nil {
		r.rebalancer.requestPass()
	}
}

// StartPass implements catalog.SweepHandler.
func (b *rebalancer) StartPass() {
	b.sweep.Select(catalog.Selection{IncludesKey: func(key string) bool { return b.findDestination(location.Group{Key: key}) != nil }})
}

// EndPass implements catalog.SweepHandler.
func (b *rebalancer) EndPass() { b.sweep.DelayNextPass() }

// VisitReplica implements catalog.SweepHandler.
func (b *rebalancer) VisitReplica(key string, state *wire.ReplicaState, done func()) {
	r, destination := b.repairer, b.findDestination(location.Group{Key: key, Residency: state.Record.Configuration.Residency})
	if destination == nil {
		done()
		return
	}
	// Repair goes first, and a move needs every member.
	if r.Env.Clock.Now() < b.changedAt[destination]+rebalanceDelay || destination.IsRecovering() ||
		r.hasImpairedMember(key, state.Record.Configuration) {
		b.requestPass()
		done()
		return
	}
	request := &wire.Relocate{ReplicaId: state.ReplicaId, Destination: destination.Node()}
	r.queue.pushJob(jobRelocation, key, func() { b.requestRelocation(key, request, done) })
}

func (b *rebalancer) requestRelocation(key string, request *wire.Relocate, done func()) {
	r := b.repairer
	releaseSlot := r.queue.takeSlot(jobRelocation)
	r.Router.Submit(key, &wire.Request{Operation: &wire.Request_Relocate{Relocate: request}}, func(response *wire.Response, _ *link.Peer) {
		if response.Error != nil {
			b.requestPass()
		}
		releaseSlot()
		done()
	})
}

// RelocateReplica serves a rebalancer's request at the owner.
func (r *Repairer) RelocateReplica(replica *replication.Replica, request *wire.Relocate, reply func(*wire.Response)) {
	source := location.FindMember(replica.Configuration(), request.ReplicaId)
	switch {
	case source == nil:
		reply(&wire.Response{})
	case source.Node.FailureDomain != request.Destination.GetFailureDomain():
		reply(wire.NewFailure(wire.ErrorCode_ERROR_CODE_INVALID_REQUEST, "destination is not in failure domain %q", source.Node.FailureDomain))
	case r.hasWaitingRepairs() || r.needsRepair(replica):
		reply(wire.NewFailure(wire.ErrorCode_ERROR_CODE_MOVE_REFUSED, "node %q has repairs to finish first", r.Env.Self.Name))
	default:
		var voters []*wire.Node
		for _, member := range location.RankMembers(replica.Record()) {
			if member == source {
				voters = append(voters, request.Destination)
			} else {
				voters = append(voters, member.Node)
			}
		}
		r.Migrator.Move(replica, migration.Plan{Voters: voters, Configure: func(*wire.Configuration) {}}, func(err error) {
			if err != nil {
				reply(wire.NewFailure(wire.ErrorCode_ERROR_CODE_MOVE_REFUSED, "%v", err))
			} else {
				reply(&wire.Response{})
			}
		})
	}
}
