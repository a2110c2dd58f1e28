package repair

import (
	"errors"
	"time"

	"github.com/bivane/fabric/internal/consensus/migration"
	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host/admission"
)

const (
	// maxClosedMoveCount bounds the closed groups of one sweep whose moves have started and not ended.
	maxClosedMoveCount = 8 * migration.BatchSize
	// batchedMoveCost is the CPU time of a move without a load at its leader.
	batchedMoveCost = 100 * time.Microsecond
	// registrationTimeout is how long such a move counts while it waits only for its home shard.
	registrationTimeout = 500 * time.Millisecond
	// While closed groups wait for their repair, one batch of jobIdleRepair starts after every stepsPerIdleBatch of their steps.
	stepsPerIdleBatch = 64
	// loadRetryDelay follows a load that the engine has deferred.
	loadRetryDelay = time.Second
)

// closedAction is what a closedMover does with a group that is due.
type closedAction int

const (
	// actionLoad finds the group an owner, which plans its move.
	actionLoad closedAction = iota
	// actionLead moves the group without a load.
	actionLead
	// actionSkip leaves the group to a later pass, because an owner could not move it either.
	actionSkip
)

// closedHandler is the work of a closedMover.
type closedHandler interface {
	// isDue reports whether the group still needs an owner.
	isDue(key string, state *wire.ReplicaState) bool
	// planMove returns what the group of replica needs, and the plan for actionLead.
	planMove(replica *replication.ClosedReplica) (migration.Plan, closedAction)
	// startMove runs after the search for an owner, which replica need not have won. It calls done once or more.
	startMove(replica *replication.Replica, done func())
}

// closedMover moves the closed groups of a sweep, in the migrator's batches if it can. For any other, it finds an owner and starts
// an ordinary move in the background. A sweep runs in ring order, so registrations share a few commits of home shards.
type closedMover struct {
	repairer *Repairer
	handler  closedHandler
	class    admission.Class
	// cost is the CPU time of the election and the move of a loaded group at this node.
	cost time.Duration
	// steps has one element for each group that waits for the scheduler.
	steps []closedStep
	// stepCount is the number of steps that have run.
	stepCount int
}

type closedStep struct {
	cost time.Duration
	run  func()
}

// addGroup calls done once, when the move of key has ended or has turned out to be needless.
func (m *closedMover) addGroup(key string, done func()) {
	m.deferStep(batchedMoveCost, func() {
		switch {
		case !m.isDue(key):
			done()
		case !m.startBatchedMove(key, done):
			m.loadGroup(key, m.isDue, done)
		}
	})
}

// startBatchedMove reports whether it has started the move, or found that none is possible.
func (m *closedMover) startBatchedMove(key string, done func()) bool {
	r := m.repairer
	replica := r.Engine.ClaimClosed(key)
	if replica == nil {
		return false
	}
	if missing, isFound := r.Recovery.FindMissingVoter(key); isFound {
		replica.MarkLost(missing.ReplicaID)
	}
	plan, action := m.handler.planMove(replica)
	if action == actionSkip {
		replica.Release()
		done()
		return true
	}
	if action == actionLead && r.Migrator.MoveClosed(replica, plan, func(err error) {
		switch {
		case errors.Is(err, migration.ErrUnfinished):
			m.loadGroup(key, m.isStoredAndUnqueued, done)
		case err != nil:
			m.loadGroup(key, m.isDue, done)
		case plan.Priority.GetRepair():
			r.completedCount++
			done()
		default:
			done()
		}
	}) {
		return true
	}
	replica.Release()
	return false
}

// loadGroup starts an ordinary move, if isNeeded holds when the scheduler runs its step.
func (m *closedMover) loadGroup(key string, isNeeded func(key string) bool, done func()) {
	r := m.repairer
	m.deferStep(m.cost, func() {
		if !isNeeded(key) {
			done()
			return
		}
		replica, isDeferred := r.Engine.LoadForSweep(key)
		if isDeferred {
			r.Env.Clock.AfterFunc(loadRetryDelay, func() { m.loadGroup(key, isNeeded, done) })
			return
		}
		if replica == nil {
			done()
			return
		}
		replica.EnterBackground()
		r.isElecting[key] = true
		replica.AwaitOwnerForSweep(func() {
			// The engine is in the middle of its callbacks.
			r.Env.Clock.AfterFunc(0, func() {
				delete(r.isElecting, key)
				m.handler.startMove(replica, runOnce(done))
			})
		})
	})
}

// deferStep passes the scheduler one step at a time. That runs the steps of a class in order, so a whole window of them
// would delay each batch of repairs of open documents.
func (m *closedMover) deferStep(cost time.Duration, run func()) {
	if m.steps = append(m.steps, closedStep{cost, run}); len(m.steps) == 1 {
		m.repairer.Env.Admission.Defer(m.class, cost, m.runStep)
	}
}

func (m *closedMover) runStep() {
	m.steps[0].run()
	if m.steps[0], m.steps = (closedStep{}), m.steps[1:]; len(m.steps) > 0 {
		m.repairer.Env.Admission.Defer(m.class, m.steps[0].cost, m.runStep)
	}
	m.stepCount++
	if m.class == admission.Repair {
		m.repairer.queue.holdIdleRepairs(len(m.steps) > 0 && m.stepCount%stepsPerIdleBatch != 0)
	}
}

// isStoredAndUnqueued reports whether the node has a replica of key that waits in no queue or batch.
func (m *closedMover) isStoredAndUnqueued(key string) bool {
	r := m.repairer
	return r.Engine.Catalog().HasState(key) && !r.Engine.Catalog().IsClaimed(key) && !r.isQueued(key)
}

func (m *closedMover) isDue(key string) bool {
	return m.isStoredAndUnqueued(key) && m.handler.isDue(key, m.repairer.Engine.Catalog().FindState(key))
}

// runOnce returns a function that calls work only the first time.
func runOnce(work func()) func() {
	return func() {
		if pending := work; pending != nil {
			work = nil
			pending()
		}
	}
}
