package placement_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/node/fabric"
	"github.com/bivane/fabric/internal/placement"
	"github.com/bivane/fabric/internal/serving/service"
)

const documentID = "notes"

// The sites lie on a line, in three regions of four. Each constant is the first site of its region.
const west, middle, east = 0, 4, 8

var sitePositionsMs = []int{0, 3, 8, 15, 100, 103, 108, 115, 200, 203, 208, 215}

// cluster has one node at each site, and one document that starts in the west.
type cluster struct {
	*world.World
	t                *testing.T
	owner, moveCount int
	// moveCounts counts the moves by their target site.
	moveCounts map[int]int
	// extraRTTs is added to the RTT of a pair of sites, the lower index first.
	extraRTTs   map[[2]int]time.Duration
	clientCount int
}

func startCluster(t *testing.T, policy placement.Config) *cluster {
	return startSeededCluster(t, policy, 1)
}

func startSeededCluster(t *testing.T, policy placement.Config, seed uint64) *cluster {
	t.Parallel()
	c := &cluster{t: t, moveCounts: map[int]int{}, extraRTTs: map[[2]int]time.Duration{}}
	c.World = world.New(world.Config{Seed: seed, Jitter: 0.05, RTT: func(from, to *world.Node) time.Duration {
		a, b := min(from.Index, to.Index), max(from.Index, to.Index)
		return time.Duration(sitePositionsMs[b]-sitePositionsMs[a])*time.Millisecond + c.extraRTTs[[2]int{a, b}]
	}})
	for site := range sitePositionsMs {
		config := fabric.Config{Placement: policy, InitialShards: []int{location.HomeShardIndex(location.DocumentKey(documentID))}}
		config.Overlay.Seeds = []string{getSiteName(west)}
		config.Observer.OnOwnership = func(key string, _ *wire.Record, cause, _ string) {
			if !location.IsShardKey(key) {
				c.owner = site
				if cause == fabric.CauseMove {
					c.moveCount++
					c.moveCounts[site]++
					t.Logf("moved to site %d at %v", site, c.Now())
				}
			}
		}
		name := getSiteName(site)
		c.AddNode(&wire.Node{Name: name, Site: name, FailureDomain: name}, func(env *host.Environment) world.Program {
			return fabric.New(env, config)
		})
	}
	c.RunFor(10 * time.Second)
	c.runAt(west, func(f *fabric.Fabric) { f.Initialize(func(err error) { require.NoError(t, err) }) })
	c.RunFor(20 * time.Second)
	c.appendWithoutSession(west)
	c.RunFor(5 * time.Second)
	return c
}

func getSiteName(site int) string { return fmt.Sprint("site", site) }

func (c *cluster) runAt(site int, action func(*fabric.Fabric)) {
	node := c.Nodes()[site]
	node.Do(func() { action(node.Program().(*fabric.Fabric)) })
}

func (c *cluster) submitRequest(site int, request *wire.Request) (response *wire.Response) {
	c.runAt(site, func(f *fabric.Fabric) {
		f.Service().Submit(documentID, request, func(result *wire.Response) { response = result })
	})
	require.True(c.t, c.RunUntil(time.Minute, func() bool { return response != nil }))
	require.Nil(c.t, response.Error)
	return response
}

func (c *cluster) newClientID() string {
	c.clientCount++
	return fmt.Sprint("client", c.clientCount)
}

func (c *cluster) appendWithoutSession(site int) {
	edit := &wire.Append{ClientId: c.newClientID(), FirstClientSeq: 1, Edits: [][]byte{{1}}}
	c.submitRequest(site, &wire.Request{Operation: &wire.Request_Append{Append: edit}})
}

// createDocuments creates count more documents in the west, in the one home shard that exists.
func (c *cluster) createDocuments(count int) (ids []string) {
	getShardIndex := func(id string) int { return location.HomeShardIndex(location.DocumentKey(id)) }
	for number := 0; len(ids) < count; number++ {
		if id := fmt.Sprint("document", number); getShardIndex(id) == getShardIndex(documentID) {
			ids = append(ids, id)
		}
	}
	c.runAt(west, func(f *fabric.Fabric) {
		for _, id := range ids {
			request := &wire.Request{Operation: &wire.Request_Append{Append: &wire.Append{ClientId: id, FirstClientSeq: 1, Edits: [][]byte{{1}}}}}
			f.Service().Submit(id, request, func(response *wire.Response) { require.Nil(c.t, response.Error) })
		}
	})
	c.RunFor(5 * time.Second)
	return ids
}

func (c *cluster) openDocuments(site int, ids []string) {
	c.runAt(site, func(f *fabric.Fabric) {
		for _, id := range ids {
			f.Service().Open(service.OpenOptions{DocumentID: id, ClientID: id, Editor: true, SkipHistory: true}, &client{cluster: c})
		}
	})
}

func (c *cluster) locateDocument() *wire.Location {
	return c.submitRequest(c.owner, wire.NewLocateRequest()).Location
}

func (c *cluster) listReplicaSites() (sites []string) {
	for _, member := range c.locateDocument().Record.Configuration.Members {
		sites = append(sites, member.Node.Site)
	}
	return slices.Sorted(slices.Values(sites))
}

func (c *cluster) waitForOwner(site int, timeout time.Duration) {
	c.t.Helper()
	c.RunUntil(timeout, func() bool { return c.owner == site })
	require.Equal(c.t, site, c.owner)
}

type client struct {
	service.Session
	cluster   *cluster
	site      int
	id        string
	clientSeq uint64
}

func (c *cluster) openSession(site int, isEditor bool) *client {
	opened := &client{cluster: c, id: c.newClientID()}
	opened.connectAt(site, isEditor)
	return opened
}

func (e *client) connectAt(site int, isEditor bool) {
	e.site = site
	e.cluster.runAt(site, func(f *fabric.Fabric) {
		e.Session = f.Service().Open(service.OpenOptions{DocumentID: documentID, ClientID: e.id, Editor: isEditor, SkipHistory: true}, e)
	})
}

func (e *client) closeSession() { e.cluster.Nodes()[e.site].Do(e.Close) }

// startTyping sends each edit pause after the previous ack, for duration.
func (e *client) startTyping(duration, pause time.Duration) {
	c, end := e.cluster, e.cluster.Now()+duration
	e.clientSeq++
	c.Nodes()[e.site].Do(func() {
		e.Append(&wire.Append{ClientId: e.id, FirstClientSeq: e.clientSeq, Edits: [][]byte{{1}}}, func(response *wire.Response) {
			require.Nil(c.t, response.Error)
			if c.Now()+pause < end {
				c.AfterFunc(pause, func() { e.startTyping(end-c.Now(), pause) })
			}
		})
	})
}

func (e *client) typeFor(duration time.Duration) {
	e.startTyping(duration-300*time.Millisecond, 200*time.Millisecond)
	e.cluster.RunFor(duration)
}

func (e *client) HandleOpened(*wire.Page, service.RouteStatistics) {}
func (e *client) HandlePage(*wire.Page) bool                       { return true }
func (e *client) HandleRouteToken([]byte)                          {}
func (e *client) HandlePresence([]*wire.Presence)                  {}
func (e *client) HandleError(failure *wire.Error)                  { require.Nil(e.cluster.t, failure) }
