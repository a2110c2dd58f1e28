package testbed

import (
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/serving/service"
)

// Connection is a client's connection to one boot of a node.
type Connection struct {
	Node *world.Node
	env  *host.Environment // nil if the node was stopped
	// socket is nil unless the connection is from Cluster.Dial.
	socket *socket
}

// ConnectTo returns a connection that bypasses the gateway and has no delay. It is not open if node is stopped.
func ConnectTo(node *world.Node) Connection {
	if !node.IsRunning() {
		return Connection{Node: node}
	}
	return Connection{Node: node, env: node.Environment()}
}

// IsOpen reports whether the boot still runs.
func (c Connection) IsOpen() bool { return c.Node.IsRunning() && c.Node.Environment() == c.env }

// CallService runs action at once on a dialled connection. Otherwise it runs it on the node's event loop,
// unless the connection has ended.
func (c Connection) CallService(action func(service.Service)) {
	if c.socket != nil {
		action(c.socket)
	} else if c.IsOpen() {
		c.Node.Do(func() { action(GetFabric(c.Node).Service()) })
	}
}

// Submit sends request. done is not called if the node stops first.
func (c Connection) Submit(documentID string, request *wire.Request, done func(*wire.Response)) {
	c.CallService(func(s service.Service) { s.Submit(documentID, request, c.dropAfterClose(done)) })
}

// dropAfterClose drops a response from the rest of the turn in which the node was killed.
func (c Connection) dropAfterClose(done func(*wire.Response)) func(*wire.Response) {
	return func(response *wire.Response) {
		if c.IsOpen() {
			done(response)
		}
	}
}
