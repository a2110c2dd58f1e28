package repair

import (
	"github.com/bivane/fabric/internal/consensus/catalog"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host/admission"
)

// drainSweep asks the owners of a draining node's groups to replace its replicas.
type drainSweep struct {
	repairer   *Repairer
	sweep      *catalog.Sweep
	isRetryDue bool
}

// StartPass implements catalog.SweepHandler.
func (d *drainSweep) StartPass() {
	if d.isRetryDue = false; !d.repairer.isDraining() {
		d.sweep.Select(catalog.Selection{})
	}
}

// EndPass implements catalog.SweepHandler.
func (d *drainSweep) EndPass() {
	d.sweep.DelayNextPass()
	if d.isRetryDue {
		d.sweep.RequestPass(sweepRetryDelay)
	}
}

// VisitReplica implements catalog.SweepHandler.
func (d *drainSweep) VisitReplica(key string, state *wire.ReplicaState, done func()) {
	r := d.repairer
	if d.isRetryDue = r.isDraining(); !d.isRetryDue || !location.HasQuorum(state.Record.Configuration, r.isReachable) {
		done()
		return
	}
	r.Env.Admission.Defer(admission.Repair, departureCost, func() {
		d.requestReplacement(key, state)
		r.awaitReplacement(func() bool { return r.Engine.Catalog().FindState(key) == nil }, done)
	})
}

func (d *drainSweep) requestReplacement(key string, state *wire.ReplicaState) {
	r := d.repairer
	owner := location.FindMember(state.Record.Configuration, state.Record.OwnerId)
	if owner.ReplicaId != state.ReplicaId && location.IsVoter(owner) && r.isReachable(owner) {
		r.Engine.SendSignal(key, state, owner, wire.SignalKind_SIGNAL_KIND_DRAINING)
	} else if replica, _ := r.Engine.LoadForSweep(key); replica != nil {
		r.HandleOwnerChange(replica)
		replica.AwaitOwner(func() {})
	}
}
