package client_test

import (
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/gateway"
	"github.com/bivane/fabric/internal/gateway/discovery"
	"github.com/bivane/fabric/internal/gateway/gatewaytest"
	"github.com/bivane/fabric/internal/serving/service/servicetest"
)

const testTimeout = time.Minute

// testCluster is one gateway for each site, in front of one in-memory service.
type testCluster struct {
	*servicetest.Service
	t     testing.TB
	sites []client.Site
	nodes map[string]*testNode
}

// testNode injects faults between clients and one gateway.
type testNode struct {
	*gatewaytest.Server
	health        atomic.Pointer[wire.Error]
	healthChanges chan struct{}
	catalog       discovery.Catalog

	mutex       sync.Mutex
	crashed     bool
	connections []net.Conn
	// resumed is not nil during a pause.
	resumed chan struct{}
}

func startCluster(t testing.TB, config gateway.Config, siteNames ...string) *testCluster {
	cluster := &testCluster{Service: servicetest.New(t), t: t, nodes: map[string]*testNode{}}
	for _, name := range siteNames {
		node := &testNode{}
		config.Service = cluster.Service
		config.Site = name
		config.Node = name + "-1"
		config.CheckHealth = node.health.Load
		node.healthChanges = make(chan struct{}, 1)
		config.HealthChanges = node.healthChanges
		config.Sites = &node.catalog
		node.Server = gatewaytest.Start(t, config)
		cluster.nodes[name] = node
		cluster.sites = append(cluster.sites, client.Site{Name: name, FailureDomain: name, URLs: []string{node.URL}})
	}
	for index, name := range siteNames {
		var listed []*protocol.Site
		for _, site := range slices.Concat(cluster.sites[index:], cluster.sites[:index]) {
			listed = append(listed, &protocol.Site{Name: site.Name, FailureDomain: site.FailureDomain, Urls: site.URLs, RttMs: 1000 * float64(len(listed))})
		}
		cluster.nodes[name].catalog.SetNearbySites(listed)
	}
	return cluster
}

// newClient returns a client and the names of the sites that it connects to.
func (c *testCluster) newClient(config client.Config) (*client.Client, <-chan string) {
	connects := make(chan string, 1000)
	if config.URLs == nil && config.Sites == nil {
		config.Sites = c.sites
	}
	config.Dial, config.OnConnect = c.dialNode, func(site, _ string) { connects <- site }
	config.ReturnInterval = 200 * time.Millisecond
	created, err := client.New(config)
	require.NoError(c.t, err)
	c.t.Cleanup(created.Close)
	return created, connects
}

func (c *testCluster) dialNode(ctx context.Context, network, address string) (net.Conn, error) {
	for _, node := range c.nodes {
		if strings.HasSuffix(node.URL, address) {
			return node.dial(ctx, network, address)
		}
	}
	return nil, errors.New("unknown address " + address)
}

func (c *testCluster) readEdits(documentID string) (edits []string) {
	for _, edit := range c.ReadAll(documentID).GetEdits() {
		edits = append(edits, string(edit.Data))
	}
	return edits
}

func (n *testNode) dial(ctx context.Context, network, address string) (net.Conn, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.crashed {
		return nil, errors.New("connection refused")
	}
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	n.connections = append(n.connections, conn)
	return pausableConn{conn, n}, nil
}

func (n *testNode) setCrashed(crashed bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, conn := range n.connections {
		conn.Close()
	}
	n.crashed, n.connections = crashed, nil
}

// pauseOutput withholds everything that the node sends until resume is called or the test ends.
func (n *testNode) pauseOutput(t testing.TB) (resume func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	resumed := make(chan struct{})
	n.resumed, resume = resumed, sync.OnceFunc(func() { close(resumed) })
	t.Cleanup(resume)
	return resume
}

type pausableConn struct {
	net.Conn
	node *testNode
}

func (c pausableConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.node.mutex.Lock()
	resumed := c.node.resumed
	c.node.mutex.Unlock()
	if resumed != nil {
		<-resumed
	}
	return count, err
}

func newContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return ctx
}

func receiveValue[T any](t testing.TB, values <-chan T) T {
	t.Helper()
	select {
	case value := <-values:
		return value
	case <-time.After(testTimeout):
		t.Fatalf("no value arrived within %v", testTimeout)
		panic("unreachable")
	}
}

// waitForSite skips the connections to other sites, which may win a race on a busy machine.
func waitForSite(t testing.TB, connects <-chan string, site string) {
	t.Helper()
	for receiveValue(t, connects) != site {
		continue
	}
}

func openSession(t testing.TB, c *client.Client, documentID string, options client.SessionOptions) *client.Session {
	session, err := c.Open(documentID, options)
	require.NoError(t, err)
	return session
}

func appendEdit(t testing.TB, session *client.Session, data string) client.Ack {
	t.Helper()
	ack, err := session.Append(newContext(t), []byte(data))
	require.NoError(t, err)
	return ack
}

func submitEdit(t testing.TB, session *client.Session, data string) {
	t.Helper()
	_, err := session.Submit([]byte(data))
	require.NoError(t, err)
}

// sendTo returns a callback that sends its argument to a new buffered channel.
func sendTo[T any](capacity int) (func(T), chan T) {
	values := make(chan T, capacity)
	return func(value T) { values <- value }, values
}
