// Package link turns connections into one link for each peer: batched messages, calls, boot IDs,
// the cluster state, RTT samples and health.
//
// Messages may be lost, duplicated or reordered; normally those with one key and one class of body stay
// in order. No method of Manager or Peer that a protocol package calls runs a callback before it returns.
package link

import (
	"time"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/clusterstate"
	"github.com/bivane/fabric/internal/network/reachability"
	"github.com/bivane/fabric/internal/network/signing"
)

// Handler receives the events of all links.
type Handler interface {
	// HandleMessage receives every message except replies to calls.
	HandleMessage(from *Peer, message *wire.Message)
	// HandleReset reports that messages to or from peer may have been lost. If either end watches
	// the link, both ends get it.
	HandleReset(peer *Peer)
	// HandleHealthChange reports that IsOverdue, IsSuspected, IsAvailable, IsAvoided or a result of CheckQuorum may have changed.
	HandleHealthChange(peer *Peer)
	// HandleRestart reports that a boot ID replaced an earlier one. It precedes that boot's messages.
	HandleRestart(peer *Peer)
	// FillPiggyback returns the piggyback for an outgoing frame, or nil.
	FillPiggyback(to *Peer) *wire.Piggyback
	// HandlePiggyback precedes the messages of the frame that carried piggyback.
	HandlePiggyback(from *Peer, piggyback *wire.Piggyback)
	// HandleRTT receives unfiltered round-trip samples, less the peer's hold time.
	HandleRTT(peer *Peer, sample time.Duration)
}

// Manager owns a node's links. It implements host.ConnectionHandler. It has the tables of peers and connections, and
// each of its parts owns the state of one concern that spans them.
type Manager struct {
	env     *host.Environment
	handler Handler
	// clusterID is 0 until joiner has chosen a cluster.
	clusterID uint64
	joiner    Joiner

	state, lazyState *clusterstate.Table
	guard            *signing.Guard
	stateSubscribers []func([]*wire.ClusterEntry)
	revocations      *clusterstate.Table
	// OnRevocations receives the entries that each merge into Revocations has changed.
	OnRevocations func(changed []*wire.ClusterEntry)
	// OnHello, unless it is nil, receives the hello of each newly established connection, before its messages.
	OnHello func(hello *wire.Hello)
	// PrefetchRecipients, unless it is nil, receives up to prefetch.MaxBatchSize messages before their delivery. It changes nothing.
	PrefetchRecipients func(messages []*wire.Message)

	self *Peer
	// peers and peersByName have the same peers, and never lose one.
	peers       []*Peer
	peersByName map[string]*Peer
	// connections holds those that are neither queued nor closed.
	connections map[host.ConnectionID]*connection
	// flushQueue holds the connections that send a frame at the end of this turn.
	flushQueue []*connection

	localBoot localBoot
	validator peerValidator
	refusals  refusalReporter
	dials     dialWindow
	redials   redialQueue
	local     localQueue
	uplink    uplink

	tracker     *reachability.Tracker
	disk        *reachability.DiskMonitor
	sweeper     sweeper
	activeLinks activeLinkMonitor
	packetLoss  packetLoss
	statistics  Statistics
}

// NewManager returns a manager without connections.
func NewManager(env *host.Environment, handler Handler) *Manager {
	m := &Manager{
		env:         env,
		handler:     handler,
		joiner:      noJoiner{},
		peersByName: map[string]*Peer{},
		connections: map[host.ConnectionID]*connection{},
		refusals:    refusalReporter{env: env},
		dials:       dialWindow{size: initialDialWindow},
	}
	m.validator = peerValidator{manager: m, checkNode: func(*wire.Node) error { return nil }}
	m.local = localQueue{env: env, timer: env.Clock.NewTimer(func() { m.DeliverLocal() })}
	m.tracker = reachability.NewTracker(env, func(node *wire.Node) *reachability.Monitor { return m.GetPeer(node).monitor })
	m.uplink.initialize(m)
	m.state = clusterstate.Load(env, disk.TableClusterEntry, m.handleStateChange)
	m.guard = signing.NewGuard(env, m.state, m.ClusterID)
	m.lazyState = clusterstate.Load(env, disk.TableLazyEntry, func([]*wire.ClusterEntry) {})
	m.OnRevocations = func([]*wire.ClusterEntry) {}
	m.revocations = clusterstate.Load(env, disk.TableRevocation, func(changed []*wire.ClusterEntry) { m.OnRevocations(changed) })
	// The stored entry of this node's own name is its disk's start counter.
	m.localBoot = localBoot{env: env, bootEntry: m.guard.SignEntry(newBootEntry(env.Self, m.getBootEntry(env.Self.Name).GetVersion()+1, env.BootID))}
	m.state.MergeEntries(m.localBoot.bootEntry)
	m.self = m.GetPeer(env.Self)
	m.self.boot.id = env.BootID
	m.self.monitor.RTT.AddSample(0, 0)
	m.disk = reachability.NewDiskMonitor(env, m.handleDiskChange)
	m.redials = redialQueue{manager: m, timer: env.Clock.NewTimer(m.redials.dialNext)}
	m.sweeper = sweeper{manager: m, timer: env.Clock.NewTimer(m.sweeper.sweepLinks)}
	m.activeLinks = activeLinkMonitor{manager: m, timer: env.Clock.NewTimer(m.activeLinks.probeSilentLinks)}
	m.sweeper.scheduleSweep()
	return m
}

// GetPeer returns the one Peer for the name of node. It does not dial. The address of node counts only
// while the cluster state has no boot of it, because records and configurations keep old addresses.
func (m *Manager) GetPeer(node *wire.Node) *Peer {
	peer := m.peersByName[node.GetName()]
	if peer == nil {
		peer = newPeer(m, node)
		if entry := m.getBootEntry(node.GetName()); entry != nil {
			_, _, address := decodeBootEntry(entry)
			peer.dialler.setAddress(address)
		}
		m.peersByName[node.GetName()] = peer
		m.peers = append(m.peers, peer)
	} else if node.GetAddress() != peer.node.GetAddress() && !m.HasStarted(node.GetName()) {
		peer.NoteAddress(node.GetAddress())
	}
	return peer
}

// FindPeer returns the peer with the given node name, or nil if it is unknown.
func (m *Manager) FindPeer(name string) *Peer { return m.peersByName[name] }

// Self returns the loopback peer.
func (m *Manager) Self() *Peer { return m.self }

// Peers returns all peers in order of first use, the loopback peer first. The slice is read-only.
func (m *Manager) Peers() []*Peer { return m.peers }

// SetRecovering tells the peers whether some of this node's replicas have not recovered.
func (m *Manager) SetRecovering(isRecovering bool) {
	if isRecovering != m.self.boot.isRecovering {
		m.self.boot.isRecovering = isRecovering
		m.announceState()
	}
}

// SetDiskPressure tells the peers how short of space this node's disk is.
func (m *Manager) SetDiskPressure(pressure host.DiskPressure) {
	if pressure != m.self.diskPressure {
		m.self.diskPressure = pressure
		m.announceState()
	}
}

// AnnounceStop tells the peers that this node is about to stop.
func (m *Manager) AnnounceStop() {
	m.self.boot.isStopping = true
	m.announceState()
}

// IsDiskStalled reports whether the node's oldest unfinished sync is older than timeouts.DiskStall.
func (m *Manager) IsDiskStalled() bool { return m.disk.IsStalled() }

// Flush ends a turn: it sends one frame on each connection that has something to send.
func (m *Manager) Flush() {
	m.tracker.UpdateLoad()
	m.disk.Poll()
	// FillPiggyback may append to flushQueue.
	for index := 0; index < len(m.flushQueue); index++ {
		m.flushQueue[index].flushFrame()
	}
	clear(m.flushQueue)
	m.flushQueue = m.flushQueue[:0]
	if m.local.hasWork() {
		m.local.timer.RunWithin(0)
	}
}

func (m *Manager) handleDiskChange() {
	m.env.Logger.Warn("disk progress changed", "stalled", m.disk.IsStalled())
	m.self.setDiskStalled(m.disk.IsStalled())
	m.announceState()
}

func (m *Manager) announceState() {
	m.self.boot.stateVersion++
	for _, peer := range m.peers {
		peer.announceState()
	}
}
