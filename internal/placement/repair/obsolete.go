package repair

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/consensus/catalog"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host/timeouts"
	"github.com/bivane/fabric/internal/network/link"
)

const (
	// obsoleteCheckDelay lets the links settle after a failure or a heal.
	obsoleteCheckDelay    = 3 * time.Second
	maxObsoleteCheckDelay = time.Minute
)

// obsoleteSweep discards the replicas that were replaced while this node was away, and whose former peers
// cannot say so because they are down or removed by now. Such a replica looks like the survivor of a
// split without a quorum, and only the home shard can tell the two apart.
type obsoleteSweep struct {
	repairer *Repairer
	sweep    *catalog.Sweep
	// failedShards holds the home shards that have not answered in the running pass.
	failedShards    map[string]bool
	failedPassCount int
}

// handleHealthChange starts a pass when a replica may have lost its quorum, or a home shard that has not
// answered may be reachable again. A failure's own failovers go first.
func (o *obsoleteSweep) handleHealthChange(peer *link.Peer) {
	if peer.IsAvailable() && len(o.failedShards) > 0 {
		o.sweep.RequestPass(obsoleteCheckDelay)
	} else if !peer.IsAvailable() && o.repairer.Engine.Catalog().CountShared(peer) > 0 {
		o.sweep.RequestPass(timeouts.OpenRepair)
	}
}

// StartPass implements catalog.SweepHandler.
func (o *obsoleteSweep) StartPass() {
	o.failedShards = map[string]bool{}
	o.sweep.Select(catalog.Selection{IncludesPlacement: func(placement *catalog.Placement) bool {
		return slices.ContainsFunc(placement.Nodes, o.repairer.isUnreachable)
	}})
}

// EndPass implements catalog.SweepHandler.
func (o *obsoleteSweep) EndPass() {
	o.sweep.DelayNextPass()
	if len(o.failedShards) == 0 {
		o.failedPassCount = 0
		return
	}
	o.failedPassCount++
	o.sweep.RequestPass(o.repairer.Env.DrawBackoff(obsoleteCheckDelay, maxObsoleteCheckDelay, o.failedPassCount, 2))
}

// VisitReplica implements catalog.SweepHandler.
func (o *obsoleteSweep) VisitReplica(key string, state *wire.ReplicaState, done func()) {
	r := o.repairer
	if location.HasQuorum(state.Record.Configuration, r.isReachable) {
		done()
		return
	}
	shardKey := location.HomeShardKey(key)
	if r.Links.IsIsolated() || o.failedShards[shardKey] {
		o.failedShards[shardKey] = true
		done()
		return
	}
	r.Directory.ReadHomeShard(key, func(registered *wire.Record, failure *wire.Error) {
		if failure != nil {
			o.failedShards[shardKey] = true
		} else if registered != nil {
			r.Engine.HandleRemoval(key, registered)
		}
		done()
	})
}
