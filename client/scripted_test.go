package client_test

import (
	"context"
	"net"
	"testing"
	"testing/synctest"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/client/protocol"
)

// scriptedConn is the node's end of an in-memory connection. It sends only what a synctest test tells it to.
type scriptedConn struct {
	net.Conn
	address  string
	received chan *protocol.ClientMessage
}

// startScriptedClient returns a client of the sites "paris" and "london", and the connections that it dials.
func startScriptedClient(t *testing.T) (*client.Client, chan *scriptedConn) {
	return startScriptedClientWithConfig(t, client.Config{})
}

// startScriptedClientWithConfig sets the Dial of config, and its Sites if it has none.
func startScriptedClientWithConfig(t *testing.T, config client.Config) (*client.Client, chan *scriptedConn) {
	dials := make(chan *scriptedConn, 100)
	if config.Sites == nil {
		config.Sites = []client.Site{{Name: "paris", URLs: []string{"http://paris"}}, {Name: "london", URLs: []string{"http://london"}}}
	}
	config.Dial = func(_ context.Context, _, address string) (net.Conn, error) {
		clientEnd, nodeEnd := net.Pipe()
		conn := &scriptedConn{nodeEnd, address, make(chan *protocol.ClientMessage, 1000)}
		go serveWebSocket(nodeEnd, func(string) { dials <- conn }, func(message *protocol.ClientMessage) { conn.received <- message })
		return clientEnd, nil
	}
	c, err := client.New(config)
	require.NoError(t, err)
	t.Cleanup(c.Close)
	return c, dials
}

func serveWebSocket(conn net.Conn, handleUpgrade func(uri string), handleMessage func(*protocol.ClientMessage)) {
	defer conn.Close()
	var uri string
	upgrader := ws.Upgrader{OnRequest: func(requested []byte) error { uri = string(requested); return nil }}
	if _, err := upgrader.Upgrade(conn); err != nil {
		return
	}
	handleUpgrade(uri)
	for {
		var frame protocol.ClientFrame
		if data, err := wsutil.ReadClientBinary(conn); err != nil || frame.UnmarshalVT(data) != nil {
			return
		}
		for _, message := range frame.Messages {
			handleMessage(message)
		}
	}
}

func sendFrame(conn net.Conn, messages ...*protocol.ServerMessage) {
	data, _ := (&protocol.ServerFrame{Messages: messages}).MarshalVT()
	_ = wsutil.WriteServerBinary(conn, data) // It fails if the client has closed the connection.
}

// takeMessages returns what the client has sent since the last call, once it has nothing more to do.
func (c *scriptedConn) takeMessages() (messages []*protocol.ClientMessage) {
	synctest.Wait()
	for len(c.received) > 0 {
		messages = append(messages, <-c.received)
	}
	return messages
}

func (c *scriptedConn) takeOnlyMessage(t *testing.T) *protocol.ClientMessage {
	t.Helper()
	messages := c.takeMessages()
	require.Len(t, messages, 1)
	return messages[0]
}

func newHello(site string) *protocol.ServerMessage {
	return &protocol.ServerMessage{Body: &protocol.ServerMessage_Hello{Hello: &protocol.Hello{Site: site, Node: site + "-1"}}}
}

func newOpened(id uint32, seq uint64) *protocol.ServerMessage {
	return &protocol.ServerMessage{Id: id, Body: &protocol.ServerMessage_Opened{Opened: &protocol.Opened{Seq: seq}}}
}

func newAppendResult(id uint32, result *protocol.AppendResult) *protocol.ServerMessage {
	return &protocol.ServerMessage{Id: id, Body: &protocol.ServerMessage_AppendResult{AppendResult: result}}
}
