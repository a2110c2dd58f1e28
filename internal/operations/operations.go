// Package operations carries out an operator's commands from any node, over the links between
// nodes: the status of the whole fabric, document search, draining and removal.
package operations

import (
	"cmp"
	"errors"
	"time"

	"github.com/bivane/fabric/internal/consensus/migration"
	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/directory"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/link"
	"github.com/bivane/fabric/internal/network/membership"
	"github.com/bivane/fabric/internal/network/overlay"
	"github.com/bivane/fabric/internal/placement/repair"
	"github.com/bivane/fabric/internal/serving/session"
)

// callAttemptCount bounds the attempts of a call whose connection is reset.
const callAttemptCount = 3

// Dependencies are the parts of the node that operations use.
type Dependencies struct {
	Env        *host.Environment
	Links      *link.Manager
	Overlay    *overlay.Overlay
	Membership *membership.Membership
	Engine     *replication.Engine
	Migrator   *migration.Migrator
	Sessions   *session.Manager
	Repairer   *repair.Repairer
	Directory  *directory.Directory
	// ShardIndexes holds the home shards that a simulation creates. Nil is all.
	ShardIndexes []int
}

// Manager starts operators' commands and answers those of other nodes.
type Manager struct {
	Dependencies
	census     resultCache[repair.Census]
	report     resultCache[*wire.ClusterStatus]
	lastAudit  *auditResult
	drainTimer *host.Timer
	activity   activity
	// statusWaiters share the collection of a cluster status that need not be fresh.
	statusWaiters []func(*wire.ClusterStatus)
	// linkCheckWaiters share the next round of probes of checkLinks.
	linkCheckWaiters []func()
	lacksTokenKeys   bool
	settings         []*wire.SettingValue
	// countQueued is nil on a node without a gateway.
	countQueued func() int
}

// SetQueueCounter supplies the number of connections with unstored y-websocket updates. A removal waits for them.
func (m *Manager) SetQueueCounter(countQueued func() int) { m.countQueued = countQueued }

// NewManager returns a manager, which is idle until a command arrives.
func NewManager(dependencies Dependencies) *Manager {
	clock := dependencies.Env.Clock
	m := &Manager{Dependencies: dependencies}
	m.census.clock, m.report.clock = clock, clock
	// With a result to fall back on, no scrape waits for a whole collection.
	m.report.storeResult(nil, 0)
	m.drainTimer = clock.NewTimer(m.applyDrainEntry)
	m.followDrainEntries()
	return m
}

// HandleRequest answers a message with an OperatorRequest body.
func (m *Manager) HandleRequest(from *link.Peer, message *wire.Message) {
	acknowledge := func() { from.Reply(message, wire.NewOutcome(nil)) }
	switch request := message.GetOperatorRequest(); {
	case request.Status != nil:
		m.answerQuery(request.Status, func(status *wire.SiteStatus) {
			from.Reply(message, &wire.Message{Body: &wire.Message_SiteStatus{SiteStatus: status}})
		})
	case (request.Draining != nil || request.Remove != nil) && !m.admitOrder(request):
		m.Env.Logger.Warn("refused a drain or a removal that no operator has signed, or that a later one has replaced", "peer", from.Node().Name)
		from.Reply(message, wire.NewOutcome(errOrderRefused))
	case request.Draining != nil:
		m.Env.Logger.Info("an operator set the draining flag", "draining", *request.Draining, "through", from.Node().Name)
		m.SetLocalDraining(*request.Draining, request.DrainVersion)
		m.Env.Disk.AfterSync(acknowledge)
	case request.Remove != nil:
		m.Membership.MergeRemoval(cmp.Or(request.Order, membership.NewRemovalEntry(request.Remove.Site, request.Remove.Node)), acknowledge)
	case request.CheckLinks:
		m.checkLinks(acknowledge)
	default:
		acknowledge() // A request without an operation is a probe.
	}
}

// callPeer sends an idempotent request, and repeats it after a connection reset.
func callPeer(peer *link.Peer, request *wire.OperatorRequest, timeout time.Duration, done func(*wire.Message, error)) {
	var attempt func(remainingCount int)
	attempt = func(remainingCount int) {
		peer.Call(&wire.Message{Body: &wire.Message_OperatorRequest{OperatorRequest: request}}, timeout, func(reply *wire.Message, err error) {
			if errors.Is(err, link.ErrReset) && remainingCount > 1 {
				attempt(remainingCount - 1)
			} else {
				done(reply, err)
			}
		})
	}
	attempt(callAttemptCount)
}
