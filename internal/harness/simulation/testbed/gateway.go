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
	// backlog holds the handlers of the connections that the kernel has accepted.
	backlog       []func()
	acceptedCount int
}

func (c *Cluster) getGateway(node *world.Node) *gateway {
	g := c.gateways[node]
	if g == nil || !g.IsOpen() {
		controller := node.Environment().Admission
		g = &gateway{
			Connection: ConnectTo(node), cluster: c, gate: capacity.NewGate(controller), listener: node.NewGoroutine(),
			mailbox: &mailbox.Service{Fabric: GetFabric(node).Service(), Admission: controller, Now: c.Now, ObserveAck: func(float64) {}},
		}
		c.gateways[node] = g
	}
	return g
}

// Dial connects a client at the site of home to the gateway of node, which costs that node CPU time. done is
// not called if the node is stopped, or stops first.
func (c *Cluster) Dial(home, node *world.Node, done func(Connection)) {
	if !node.IsRunning() {
		return
	}
	g := c.getGateway(node)
	s := &socket{gateway: g, goroutine: node.NewGoroutine(), rtt: lastMileRTT + c.GetRTT(home, node)}
	sendHello := func() { s.sendToClient(0, func() { done(Connection{node, g.env, s}) }) }
	c.AfterFunc(s.rtt*3/2, func() {
		arrivedAt := c.Now()
		g.backlog = append(g.backlog, func() { s.admitHandshake(arrivedAt, func() { c.AfterFunc(s.rtt, sendHello) }) })
		if len(g.backlog) == 1 {
			g.acceptConnection()
		}
	})
}

// admitHandshake is capacity.Gate.AdmitHandshake on simulated time. The client of a refused one times out.
func (s *socket) admitHandshake(arrivedAt time.Duration, done func()) {
	g := s.gateway
	refusal := g.gate.AdmitRequest(admission.Read, 0)
	if refusal == nil {
		g.gate.QueueHandshake(s.Node.ScaleCost(world.HandshakeCost), func() { s.goroutine.Run(world.HandshakeCost, done) })
		return
	}
	if delay := time.Duration(refusal.RetryAfterMs) * time.Millisecond / 2; g.cluster.Now()+delay < arrivedAt+capacity.MaxAdmissionWait {
		g.cluster.AfterFunc(delay, func() { s.admitHandshake(arrivedAt, done) })
	}
}

func (g *gateway) acceptConnection() {
	g.listener.Run(world.WriteCost, func() {
		g.acceptedCount++
		g.cluster.Traffic.ConnectionCount++
		g.backlog[0]()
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
