package link

import (
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/network/reachability"
)

// Peer is the link to one node, across its connections and boots. Each of its parts owns the state of one concern.
type Peer struct {
	manager *Manager
	node    *wire.Node
	// control is the connection on which this end sends all but large messages, or nil.
	control    *connection
	watchCount int
	isAvoided  bool
	// diskPressure is from the newest hello.
	diskPressure host.DiskPressure
	// refusal is why the last connection was refused, by either end, at refusedAt. A later failure of a dial clears it.
	refusal   error
	refusedAt time.Duration
	// stateRefusal is why the guard last refused the peer's cluster state, at stateRefusedAt.
	stateRefusal   error
	stateRefusedAt time.Duration

	connections connectionSet
	dialler     peerDialler
	bulk        bulkChannel
	boot        bootTracker
	calls       callTable
	losses      lossTracker
	prober      prober
	monitor     *reachability.Monitor
	queues      [admission.ClassCount]SendQueue
}

func newPeer(m *Manager, node *wire.Node) *Peer {
	p := &Peer{manager: m, node: node}
	p.connections = connectionSet{peer: p}
	p.dialler = peerDialler{peer: p, env: m.env}
	p.bulk = bulkChannel{peer: p, windowBytes: initialWindowBytes, measuredWindowBytes: minWindowBytes}
	p.boot = bootTracker{peer: p, env: m.env}
	p.calls = callTable{peer: p, env: m.env, lastID: m.env.BootID >> (64 - callIDBits)}
	p.losses = lossTracker{peer: p}
	p.monitor = m.tracker.NewMonitor(monitoredLink{p})
	p.prober = prober{peer: p}
	for class := range admission.ClassCount {
		p.queues[class] = SendQueue{peer: p, class: class}
	}
	return p
}

// Node returns the peer's identity. A handshake replaces it with the peer's own description.
func (p *Peer) Node() *wire.Node { return p.node }

// IsSelf reports whether p is the loopback peer.
func (p *Peer) IsSelf() bool { return p == p.manager.self }

// BootID returns the ID of the peer's newest known boot, or 0 before the first handshake.
func (p *Peer) BootID() uint64 { return p.boot.id }

// IsRecovering reports whether the peer has said that some of its replicas have not recovered.
func (p *Peer) IsRecovering() bool { return p.boot.isRecovering }

// RTT returns the filtered round-trip time, or false before the first sample.
func (p *Peer) RTT() (time.Duration, bool) { return p.monitor.RTT.Estimate() }

// IsConnected reports whether a message would leave without waiting for a handshake.
func (p *Peer) IsConnected() bool { return p.IsSelf() || p.control != nil && p.control.isEstablished() }

// Send queues message for the end of the turn and dials if necessary. The caller does not modify
// message afterwards, but may send it to other peers.
func (p *Peer) Send(message *wire.Message) { p.queues[classifyMessage(message)].Send(message) }

// SendAwaited is Send for a message that something waits on: silence leads to suspicion quickly.
func (p *Peer) SendAwaited(message *wire.Message) {
	p.queues[classifyMessage(message)].SendAwaited(message)
}

// IsInTransit reports whether a Raft message of key that was sent by sentBy is known to be on its way. The
// link then either delivers it or reports a reset, so it need not be repeated.
func (p *Peer) IsInTransit(key string, sentBy time.Duration) bool {
	if c := p.bulk.connection; c != nil && c.isInTransit(c.bulk.streams[streamID{key, admission.Control}]) {
		return true
	}
	c := p.control
	return c != nil && c.sent.hasAwaitedFrame() && len(c.sent.unacknowledged) > 0 && c.sent.unacknowledged[0].sentAt <= sentBy
}

// HasStreamInTransit reports whether message would follow an earlier one that is still on its way over the bulk connection.
func (p *Peer) HasStreamInTransit(message *wire.Message) bool {
	return p.bulk.connection.findStream(message) != nil
}

// PrepareBulk dials the bulk connection ahead of its use by either end.
func (p *Peer) PrepareBulk() {
	if !p.IsSelf() && !p.IsSuspected() {
		p.dialler.ensureControl()
		p.bulk.ensureConnection()
	}
}

// Watch keeps the link connected and checked by keepalives until a matching Unwatch.
func (p *Peer) Watch() {
	p.watchCount++
	if p.watchCount == 1 {
		// An unwatched peer is checked rarely, so that time does not count as downtime.
		p.monitor.ResetDownDuration()
	}
	if p.IsSuspected() {
		p.dialler.scheduleRedial()
	} else if !p.IsSelf() {
		p.dialler.ensureControl()
		p.dialler.startQueuedDial()
	}
}

// Unwatch ends one Watch.
func (p *Peer) Unwatch() {
	if p.watchCount == 0 {
		panic("link: Unwatch without Watch for node " + p.node.GetName())
	}
	p.watchCount--
}

// deliverMessage takes a message that has arrived on c, which is nil for the loopback peer.
func (p *Peer) deliverMessage(c *connection, message *wire.Message) {
	p.manager.env.Admission.NoteStep()
	if message.PayloadQueue != 0 {
		if message = p.receivePayload(c, message); message == nil {
			return
		}
	}
	if message.ReplyTo != 0 {
		if call := p.calls.byID[message.ReplyTo]; call != nil {
			call.handleReply(message)
		}
		return
	}
	switch body := message.Body.(type) {
	case *wire.Message_Suspicion:
		p.manager.tracker.HandleSuspicion(body.Suspicion)
		p.Reply(message, wire.NewOutcome(nil))
	case *wire.Message_ReachabilityCheck:
		p.manager.tracker.HandleReachabilityCheck(p.node, body.ReachabilityCheck, func(err error) { p.Reply(message, wire.NewOutcome(err)) })
	default:
		p.manager.handler.HandleMessage(p, message)
	}
}

// announceState repeats the hello until the peer acknowledges it.
func (p *Peer) announceState() {
	if c := p.control; c != nil {
		c.sent.helloNumber = c.sent.getNextNumber()
		c.schedulePing()
	}
}
