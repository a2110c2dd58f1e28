package testbed

import (
	"time"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/gateway/capacity"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/serving/mailbox"
)

const (
	// lastMileRTT separates a client from its nearest site.
	lastMileRTT = 4 * time.Millisecond
	// requestBytes is the memory that an open or a read reserves.
	requestBytes = 8 << 10
)

// gateway models the goroutines and sockets of one boot's client port. The production packages capacity
// and mailbox make all its decisions.
type gateway struct {
	Connection
	cluster *Cluster
	gate    *capacity.Gate
	mailbox *mailbox.Service

	listener *world.Goroutine
	// backlog holds the connections that the kernel has accepted.
	backlog       []*handshake
	acceptedCount int

	dispatcher     *world.Goroutine
	waitingReaders []*socket
	// readersEndAt is when the last batch of readers would have ended with the CPU to itself.
	readersEndAt time.Duration
}

func (c *Cluster) getGateway(node *world.Node) *gateway {
	g := c.gateways[node]
	if g == nil || !g.IsOpen() {
		controller := node.Environment().Admission
		g = &gateway{
			Connection: ConnectTo(node), cluster: c, gate: capacity.NewGate(controller), listener: node.NewGoroutine(), dispatcher: node.NewGoroutine(),
			mailbox: &mailbox.Service{Fabric: GetFabric(node).Service(), Admission: controller, Now: c.Now, ObserveAck: func(float64) {}},
		}
		c.gateways[node] = g
	}
	return g
}

// Dial connects a client at the site of home to the gateway of node, which costs that node CPU time. done gets
// a connection that is not open after a refusal, and is not called if the node is stopped or stops first.
// isAbandoned reports whether the client has closed the connection meanwhile.
func (c *Cluster) Dial(home, node *world.Node, isAbandoned func() bool, done func(Connection)) {
	if !node.IsRunning() {
		return
	}
	g := c.getGateway(node)
	s := &socket{gateway: g, goroutine: node.NewGoroutine(), rtt: lastMileRTT + c.GetRTT(home, node)}
	c.AfterFunc(s.rtt*3/2, func() {
		if g.backlog = append(g.backlog, &handshake{s, c.Now(), isAbandoned, done}); len(g.backlog) == 1 {
			g.acceptConnection()
		}
	})
}

// handshake is a dial that has reached the node.
type handshake struct {
	*socket
	arrivedAt   time.Duration
	isAbandoned func() bool
	done        func(Connection)
}

// requestAdmission is capacity.Gate.AdmitHandshake on simulated time.
func (h *handshake) requestAdmission() {
	if h.isAbandoned() {
		return
	}
	refusal := h.gate.AdmitRequest(admission.Read, 0)
	switch delay := time.Duration(refusal.GetRetryAfterMs()) * time.Millisecond / 2; {
	case refusal == nil:
		h.gate.QueueHandshake(h.Node.ScaleCost(world.HandshakeCost), h.sendHello, h.closeConnection)
	case h.cluster.Now()+delay < h.arrivedAt+capacity.MaxAdmissionWait:
		h.cluster.AfterFunc(delay, h.requestAdmission)
	default:
		h.closeConnection()
	}
}

func (h *handshake) sendHello() {
	if !h.isAbandoned() {
		h.goroutine.Run(world.HandshakeCost, func() {
			h.cluster.AfterFunc(h.rtt, func() { h.sendToClient(0, func() { h.done(Connection{h.Node, h.env, h.socket}) }) })
		})
	}
}

func (h *handshake) closeConnection() { h.sendToClient(0, func() { h.done(Connection{Node: h.Node}) }) }

func (g *gateway) acceptConnection() {
	g.listener.Run(world.WriteCost, func() {
		g.acceptedCount++
		g.cluster.Traffic.ConnectionCount++
		g.backlog[0].requestAdmission()
		if g.backlog = g.backlog[1:]; len(g.backlog) == 0 {
			return
		}
		if pause := g.gate.GetAcceptPause(g.acceptedCount); pause > 0 {
			g.cluster.AfterFunc(pause, g.acceptConnection)
		} else {
			g.acceptConnection()
		}
	})
}

// Traffic counts what the gateways have received.
type Traffic struct {
	ConnectionCount, PingCount, RefusalCount int
	// EditCount includes the edits that were sent again.
	EditCount int
	// MaxAnswerDelay is the longest time from the sending of a request to its answer or its refusal.
	MaxAnswerDelay time.Duration
}

func (g *gateway) convertRefusal(refusal *protocol.Error) *wire.Error {
	if refusal == nil {
		return nil
	}
	g.cluster.Traffic.RefusalCount++
	return &wire.Error{Code: wire.ErrorCode_ERROR_CODE_OVERLOADED, Message: refusal.Message, RetryAfterMs: refusal.RetryAfterMs}
}

func (g *gateway) admitRequest() *wire.Error {
	return g.convertRefusal(g.gate.AdmitRequest(admission.Read, requestBytes))
}

func (g *gateway) releaseRequest() { g.gate.Release(admission.Read, requestBytes) }
