package repair

import (
	"time"

	"github.com/bivane/fabric/internal/consensus/migration"
	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host/admission"
)

const (
	// maxClosedMoveCount bounds the closed groups that one sweep has loaded, and whose moves have not ended.
	maxClosedMoveCount = 4 * migration.BatchSize
	// registrationTimeout is how long such a move counts while it waits only for its home shard.
	registrationTimeout = 500 * time.Millisecond
)

// closedHandler is the work of a closedMover.
type closedHandler interface {
	// isDue reports whether the group still needs an owner.
	isDue(key string, state *wire.ReplicaState) bool
	// startMove runs after the search for an owner, which replica need not have won. It calls done once or more.
	startMove(replica *replication.Replica, done func())
}

// closedMover finds owners for the closed groups of a sweep, and starts their moves in the background. The migrator forms
// batches of those. A sweep runs in ring order, so the registrations of a batch share a few commits of home shards.
type closedMover struct {
	repairer *Repairer
	handler  closedHandler
	class    admission.Class
	// cost is the CPU time of one group's election and move at this node.
	cost time.Duration
	// steps has one function for each group that waits for the scheduler.
	steps []func()
}

// addGroup calls done once, when the move of key has ended or has turned out to be needless.
func (m *closedMover) addGroup(key string, done func()) {
	r := m.repairer
	m.deferStep(func() {
		replica := m.loadIfDue(key)
		if replica == nil {
			done()
			return
		}
		replica.EnterBackground()
		r.holdReplica(replica)
		replica.AwaitOwnerForSweep(func() {
			// The engine is in the middle of its callbacks.
			r.Env.Clock.AfterFunc(0, func() {
				r.releaseReplica(replica)
				m.handler.startMove(replica, runOnce(done))
			})
		})
	})
}

// deferStep passes the scheduler one step at a time. That runs the steps of a class in order, so a whole window of them
// would delay each batch of repairs of open documents.
func (m *closedMover) deferStep(step func()) {
	if m.steps = append(m.steps, step); len(m.steps) == 1 {
		m.repairer.Env.Admission.Defer(m.class, m.cost, m.runStep)
	}
}

func (m *closedMover) runStep() {
	m.steps[0]()
	if m.steps[0], m.steps = nil, m.steps[1:]; len(m.steps) > 0 {
		m.repairer.Env.Admission.Defer(m.class, m.cost, m.runStep)
	}
}

// loadIfDue returns nil also for a group whose repair is queued.
func (m *closedMover) loadIfDue(key string) *replication.Replica {
	r := m.repairer
	if state := r.Engine.Catalog().FindState(key); state == nil || r.isQueued[r.Engine.Find(key)] || !m.handler.isDue(key, state) {
		return nil
	}
	return r.Engine.Load(key)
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
