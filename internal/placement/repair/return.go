package repair

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/consensus/catalog"
	"github.com/bivane/fabric/internal/consensus/migration"
	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

const (
	// returnCost is the CPU time that a return costs the owner that hands the document over.
	returnCost = 250 * time.Microsecond
	// emptiedRetryDelay separates the checks of a document whose home has several nodes that a revival has found emptied.
	emptiedRetryDelay = 10 * time.Minute
)

// returnSweep moves closed documents back to their home sites. Without it, every outage would push them
// further toward the central sites. The last owner decides, because a home site may return without its disks.
// An open document follows its editors instead.
type returnSweep struct {
	repairer *Repairer
	sweep    *catalog.Sweep
	sites    siteMonitor
	mover    *closedMover
}

// StartPass implements catalog.SweepHandler.
func (s *returnSweep) StartPass() {
	s.sweep.Select(catalog.Selection{IncludesDisplaced: true})
	s.sites.startPass()
}

// EndPass implements catalog.SweepHandler.
func (s *returnSweep) EndPass() {
	s.sites.endPass()
	s.sweep.DelayNextPass()
}

func (s *returnSweep) handleUnload(key string, state *wire.ReplicaState) {
	if s.prepareReturn(key, state.ReplicaId, state.Record) != nil {
		s.sweep.RequestPass(sweepRetryDelay)
	}
}

// VisitReplica implements catalog.SweepHandler.
func (s *returnSweep) VisitReplica(key string, state *wire.ReplicaState, done func()) {
	if s.isDue(key, state) {
		s.mover.addGroup(key, done)
	} else {
		done()
	}
}

// isDue implements closedHandler.
func (s *returnSweep) isDue(key string, state *wire.ReplicaState) bool {
	r := s.repairer
	if replica := r.Engine.Find(key); replica != nil && replica.IsOpen() || s.prepareReturn(key, state.ReplicaId, state.Record) == nil {
		return false
	}
	if r.hasWaitingRepairs() {
		s.sweep.RequestPass(rebalanceDelay)
	}
	return !r.hasWaitingRepairs()
}

// planMove implements closedHandler.
func (s *returnSweep) planMove(replica *replication.ClosedReplica) (migration.Plan, closedAction) {
	r := s.repairer
	voters := s.prepareReturn(replica.Key(), replica.ID(), replica.Record())
	if voters == nil || r.needsRepair(replica) {
		return migration.Plan{}, actionLoad
	}
	return migration.Plan{Voters: voters, Configure: r.recordDisplacement(replica)}, actionLead
}

// startMove implements closedHandler.
func (s *returnSweep) startMove(replica *replication.Replica, done func()) {
	r := s.repairer
	finish := func(err error) {
		if err != nil {
			s.sweep.RequestPass(rebalanceDelay)
		}
		done()
	}
	if !r.Migrator.CanMove(replica) || r.needsRepair(replica) {
		r.HandleOwnerChange(replica)
		finish(migration.ErrBusy)
	} else if voters := s.prepareReturn(replica.Key(), replica.ID(), replica.Record()); voters == nil {
		done()
	} else {
		r.Migrator.Move(replica, migration.Plan{Voters: voters, Configure: r.recordDisplacement(replica)}, finish)
	}
}

// prepareReturn returns voters that are nearer to the document's home, the next owner first. Otherwise it
// returns nil, and arranges a pass for the time when there may be some.
func (s *returnSweep) prepareReturn(key string, replicaID uint64, record *wire.Record) (voters []*wire.Node) {
	r, configuration := s.repairer, record.Configuration
	if record.OwnerId != replicaID || !r.isDisplaced(record) || location.IsMoving(configuration) || configuration.Deleted {
		return nil
	}
	isNearer := false
	for index, site := range configuration.HomeSites {
		if member := findMemberAt(configuration, site); member != nil {
			voters, isNearer = append(voters, member.Node), isNearer || index == 0 && member.ReplicaId != replicaID
		} else if host := s.sites.awaitHost(site, location.Group{Key: key, Residency: configuration.Residency}); host != nil {
			voters, isNearer = append(voters, host), true
		}
	}
	if !isNearer {
		return nil
	}
	// Repair goes first, and a move needs every member.
	if r.hasImpairedMember(key, configuration) {
		s.sweep.RequestPass(rebalanceDelay)
		return nil
	}
	// Repairs add their voters at the end, so those are the ones to leave.
	for _, member := range configuration.Members {
		if !slices.ContainsFunc(voters, func(voter *wire.Node) bool { return voter.FailureDomain == member.Node.FailureDomain }) {
			voters = append(voters, member.Node)
		}
	}
	if voters = voters[:len(configuration.Members)]; r.Placer.CountEmptied(voters) > 1 {
		// A repair would undo the return.
		s.sweep.RequestPass(emptiedRetryDelay)
		return nil
	}
	return voters
}
