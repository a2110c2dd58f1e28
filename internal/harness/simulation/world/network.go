package world

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
)

const (
	dialRetryInterval = time.Second
	dialAttemptCount  = 5
)

// The causes that a host.ConnectionHandler receives.
var (
	ErrRefused     = errors.New("connection refused")
	ErrDialTimeout = errors.New("dial timed out")
	ErrReset       = errors.New("connection closed by peer")
	ErrOverflow    = errors.New("write queue overflowed")
)

// Dial implements host.Network. As with TCP and TLS 1.3, a refusal takes 1 RTT, and the connection
// opens after 2 RTT for the dialler and 2.5 RTT for the acceptor.
func (b *boot) Dial(address string) host.ConnectionID {
	dialler := b.addEndpoint()
	dialler.startedAt = b.environment.Clock.Now()
	dialler.connectTo(address, dialAttemptCount)
	return dialler.id
}

// DialAny implements host.Network. SetLoadBalancer gives an address several nodes.
func (b *boot) DialAny(address string) host.ConnectionID { return b.Dial(address) }

// Send implements host.Network.
func (b *boot) Send(connection host.ConnectionID, frame *wire.Frame) int {
	data, err := frame.MarshalVT()
	if err != nil {
		panic(err)
	}
	w, sender := b.node.world, b.endpoints[connection]
	if sender == nil || sender.remote == nil || !b.isAlive() {
		return len(data)
	}
	b.node.SentBytes += len(data)
	b.loop.addCost(WriteCost + time.Duration(len(frame.Messages))*sentMessageCost + GetBytesCost(len(data)))
	w.fingerprint = w.fingerprint*31 + xxhash.Sum64(data) + uint64(w.now)
	if w.OnSend != nil && !w.OnSend(b.node, sender.remote, frame) || !b.isAlive() {
		return len(data)
	}
	outgoing := packet{kind: packetFrame, data: data}
	if w.DrawBool(w.MessageFaults.DropProbability) {
		outgoing.kind = packetDroppedFrame
	} else if frame.BusyNotice != nil {
		outgoing.kind = packetBusyNotice
	}
	if sender.isOpen {
		sender.transmitPacket(outgoing)
		sender.failIfOverflowing(len(data))
	} else {
		sender.unsent = append(sender.unsent, outgoing)
	}
	return len(data)
}

// Close implements host.Network. The peer receives the frames in flight first.
func (b *boot) Close(connection host.ConnectionID) {
	closing := b.endpoints[connection]
	if closing == nil || !b.isAlive() {
		return
	}
	closing.removeConnection()
	if closing.peer != nil {
		closing.transmitPacket(packet{kind: packetClose})
	}
}

func (b *boot) closeConnections() {
	for _, id := range slices.Sorted(maps.Keys(b.endpoints)) {
		b.Close(id)
	}
}

func (b *boot) addEndpoint() *endpoint {
	b.lastConnectionID++
	added := &endpoint{boot: b, id: b.lastConnectionID, reader: Goroutine{processor: &b.processor}}
	added.arrivalCallback = added.handleArrival
	b.endpoints[added.id] = added
	return added
}

// ConnectionCount returns the number of the running node's open and opening connections.
func (n *Node) ConnectionCount() int { return len(n.boot.endpoints) }

// ResetConnections fails the node's connections with peer, or all of them if peer is nil. Both ends
// are told, and the frames in flight toward this node are lost.
func (n *Node) ResetConnections(peer *Node) {
	b := n.boot
	n.Do(func() {
		for _, id := range slices.Sorted(maps.Keys(b.endpoints)) {
			if failing := b.endpoints[id]; failing != nil && (peer == nil || failing.remote == peer) {
				b.Close(id)
				b.program.Connections().HandleClose(id, ErrReset)
			}
		}
	})
}

// connectTo performs the TCP handshake, which needs no turn of the remote process.
func (e *endpoint) connectTo(address string, attemptCount int) {
	local := e.boot.node
	w := local.world
	e.remote = w.resolveAddress(address)
	if e.remote == nil && !w.IsUnusedAddressSilent {
		e.failAfter(time.Millisecond, ErrRefused)
		return
	}
	if e.remote == nil || attemptCount == 0 {
		e.failAfter(time.Duration(attemptCount)*dialRetryInterval, ErrDialTimeout)
		return
	}
	remoteAddress := e.remote.Self.Address
	w.AfterFunc(w.config.RTT(local, e.remote), func() {
		switch {
		case e.isClosed || !e.boot.isAlive():
		case !w.CanReach(local, e.remote) || !w.CanReach(e.remote, local) || e.remote.Self.Address != remoteAddress:
			w.AfterFunc(dialRetryInterval, func() { e.connectTo(address, attemptCount-1) })
		case !e.remote.IsRunning():
			e.failAfter(0, ErrRefused)
		default:
			e.peer = e.remote.boot.addEndpoint()
			e.peer.peer, e.peer.remote = e, local
			e.transmitPacket(packet{kind: packetClientHello})
		}
	})
}

func (e *endpoint) failAfter(delay time.Duration, cause error) {
	e.boot.node.world.AfterFunc(delay, func() { e.boot.postAction(func() { e.failConnection(cause) }) })
}

func (e *endpoint) failConnection(cause error) {
	if !e.isClosed {
		e.removeConnection()
		e.boot.program.Connections().HandleClose(e.id, cause)
	}
}

func (e *endpoint) removeConnection() {
	e.isClosed = true
	delete(e.boot.endpoints, e.id)
}
