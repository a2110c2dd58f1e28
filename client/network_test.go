package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/gateway/discovery"
)

// The sites form a grid, and are named by their positions in it, such as "3-5".
const gridWidth, gridSpacingMs = 10, 20

type position struct{ x, y float64 }

func (p position) computeRTTMs(other position) float64 {
	return gridSpacingMs * math.Hypot(p.x-other.x, p.y-other.y)
}

// dialOutcome is what happens to a new connection.
type dialOutcome uint8

const (
	served dialOutcome = iota
	ignored
	reset
	refusedByStoppingNode
)

// gridNetwork is one user's network and the sites behind it, for synctest. The nodes acknowledge every edit.
type gridNetwork struct {
	positions map[string]position
	catalogs  map[string]*discovery.Catalog

	mutex       sync.Mutex
	user        position
	accessRTTMs float64
	decideDial  func(site string) dialOutcome
	dialedSites []string
	// generation rises when all open connections fall silent.
	generation int
	// nodeEnds holds the last connection to each site.
	nodeEnds map[string]net.Conn
}

// newGridNetwork gives each site one URL for nodeCount nodes.
func newGridNetwork(user position, accessRTTMs float64, nodeCount uint32) *gridNetwork {
	n := &gridNetwork{
		positions: map[string]position{}, catalogs: map[string]*discovery.Catalog{}, nodeEnds: map[string]net.Conn{},
		user: user, accessRTTMs: accessRTTMs, decideDial: decideAlways(served),
	}
	var sites []*protocol.Site
	for index := range int32(gridWidth * gridWidth) {
		x, y := index/gridWidth, index%gridWidth
		name := fmt.Sprintf("%d-%d", x, y)
		n.positions[name] = position{float64(x), float64(y)}
		sites = append(sites, &protocol.Site{
			Name: name, FailureDomain: name, Urls: []string{"http://" + name}, NodeCount: &nodeCount,
			Coordinate: &protocol.Coordinate{Vector: []int32{10 * gridSpacingMs * x, 10 * gridSpacingMs * y}},
		})
	}
	for name, local := range n.positions {
		nearby := make([]*protocol.Site, 1)
		for _, site := range sites {
			listed := site.CloneVT()
			if listed.RttMs = local.computeRTTMs(n.positions[site.Name]); site.Name == name {
				nearby[0] = listed
			} else if listed.RttMs <= gridSpacingMs {
				nearby = append(nearby, listed)
			}
		}
		n.catalogs[name] = &discovery.Catalog{}
		n.catalogs[name].SetNearbySites(nearby)
		n.catalogs[name].SetKnownSites(sites)
	}
	return n
}

func decideAlways(outcome dialOutcome) func(string) dialOutcome {
	return func(string) dialOutcome { return outcome }
}

// startEditor returns a session of a client whose only seed is the corner "0-0".
func (n *gridNetwork) startEditor(t *testing.T, siteHint []byte) (*client.Client, *client.Session) {
	c, err := client.New(client.Config{URLs: []string{"http://0-0"}, SiteHint: siteHint, Dial: n.dialSite})
	require.NoError(t, err)
	t.Cleanup(func() {
		c.Close()
		time.Sleep(time.Second) // The bytes in flight arrive. synctest fails if a connection stays open.
	})
	return c, openSession(t, c, "notes", client.SessionOptions{})
}

func (n *gridNetwork) applyChange(change func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	change()
}

func (n *gridNetwork) takeDialedSites() (sites []string) {
	n.applyChange(func() { sites, n.dialedSites = n.dialedSites, nil })
	return sites
}

func (n *gridNetwork) dialSite(_ context.Context, _, address string) (net.Conn, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	site := strings.TrimSuffix(address, ":80")
	outcome, generation := n.decideDial(site), n.generation
	if n.dialedSites = append(n.dialedSites, site); outcome == reset {
		return nil, errors.New("connection refused")
	}
	rtt := time.Duration((n.accessRTTMs + n.user.computeRTTMs(n.positions[site])) * float64(time.Millisecond))
	isSilent := func() (isSilent bool) {
		n.applyChange(func() { isSilent = outcome == ignored || n.generation != generation })
		return isSilent
	}
	clientEnd, clientRelay := net.Pipe()
	nodeEnd, nodeRelay := net.Pipe()
	n.nodeEnds[site] = nodeEnd
	go relayBytes(clientRelay, nodeRelay, rtt/2, 2*rtt, isSilent) // TCP and TLS take two round trips.
	go relayBytes(nodeRelay, clientRelay, rtt/2, 0, isSilent)
	go n.serveClient(nodeEnd, site, outcome)
	return clientEnd, nil
}

func relayBytes(source io.Reader, target io.WriteCloser, delay, firstDelay time.Duration, isSilent func() bool) {
	writes := make(chan func(), 1000)
	defer close(writes)
	go func() {
		for write := range writes {
			write()
		}
		target.Close()
	}()
	for buffer := make([]byte, 16<<10); ; firstDelay = 0 {
		count, err := source.Read(buffer)
		if err != nil {
			return
		}
		if data, dueAt := bytes.Clone(buffer[:count]), time.Now().Add(firstDelay+delay); !isSilent() {
			writes <- func() {
				time.Sleep(time.Until(dueAt))
				_, _ = target.Write(data)
			}
		}
	}
}

func (n *gridNetwork) serveClient(conn net.Conn, site string, outcome dialOutcome) {
	serveWebSocket(conn, func(uri string) {
		first := newHello(site)
		_ = n.catalogs[site].FillHello(first.GetHello(), httptest.NewRequest("", uri, nil))
		if outcome == refusedByStoppingNode {
			first = shutdownNotice
		}
		sendFrame(conn, first)
	}, func(message *protocol.ClientMessage) {
		switch body := message.Body.(type) {
		case *protocol.ClientMessage_Ping:
			sendFrame(conn, &protocol.ServerMessage{Body: &protocol.ServerMessage_Pong{Pong: &protocol.Pong{Nonce: body.Ping.Nonce}}})
		case *protocol.ClientMessage_Open:
			sendFrame(conn, newOpened(message.Id, 0))
		case *protocol.ClientMessage_Append:
			acks := []*protocol.Ack{{FirstSeq: body.Append.FirstClientSeq, Count: uint32(len(body.Append.Edits))}}
			sendFrame(conn, newAppendResult(message.Id, &protocol.AppendResult{FirstClientSeq: body.Append.FirstClientSeq, Acks: acks}))
		}
	})
}

var shutdownNotice = &protocol.ServerMessage{
	Body: &protocol.ServerMessage_GoAway{GoAway: protocol.NewError(protocol.CodeShuttingDown, "the node is stopping")},
}
