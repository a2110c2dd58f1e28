package placement_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/testbed"
	"github.com/bivane/fabric/internal/harness/simulation/world"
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
	*testbed.Cluster
	t                *testing.T
	owner, moveCount int
	// changeCount counts the changes of owner, by a move or a failover.
	changeCount int
	// moveCounts counts the moves by their target site.
	moveCounts map[int]int
	// extraRTTs is added to the RTT of a pair of sites, the lower index first.
	extraRTTs   map[[2]int]time.Duration
	clientCount int
	// allowsErrors is set by a test that cuts links.
	allowsErrors bool
}

func startCluster(t *testing.T, policy placement.Config) *cluster {
	return startSeededCluster(t, policy, 1)
}

func startSeededCluster(t *testing.T, policy placement.Config, seed uint64) *cluster {
	t.Parallel()
	c := &cluster{t: t, moveCounts: map[int]int{}, extraRTTs: map[[2]int]time.Duration{}}
	config := fabric.Config{Placement: policy, InitialShards: []int{location.HomeShardIndex(location.DocumentKey(documentID))}}
	config.Overlay.Seeds, config.Observer.OnOwnership = []string{getSiteName(west)}, c.recordOwnership
	c.Cluster = testbed.New(testbed.Config{
		World: world.Config{Seed: seed, Jitter: 0.05}, Sites: testbed.NewSites(len(sitePositionsMs)), NewProgram: testbed.NewFabricFactory(config),
		SiteRTT: func(a, b int) time.Duration {
			a, b = min(a, b), max(a, b)
			return time.Duration(sitePositionsMs[b]-sitePositionsMs[a])*time.Millisecond + c.extraRTTs[[2]int{a, b}]
		},
	})
	for site := range sitePositionsMs {
		c.StartNode(getSiteName(site), getSiteName(site))
	}
	c.RunFor(10 * time.Second)
	require.NoError(t, c.Initialize())
	c.RunFor(30*time.Second - c.Now())
	c.appendWithoutSession(west)
	c.RunFor(5 * time.Second)
	return c
}

var getSiteName = testbed.FormatSiteName

func (c *cluster) recordOwnership(key string, record *wire.Record, cause, _ string) {
	if location.IsShardKey(key) {
		return
	}
	if owner := c.GetSiteIndex(c.FindNode(location.Owner(record).Address)); owner != c.owner {
		c.owner = owner
		c.changeCount++
		c.t.Logf("site %d owns the document at %v: %s", c.owner, c.Now(), cause)
	}
	if cause == fabric.CauseMove {
		c.moveCount++
		c.moveCounts[c.owner]++
	}
}

func (c *cluster) runAt(site int, action func(*fabric.Fabric)) {
	node := c.Nodes()[site]
	node.Do(func() { action(testbed.GetFabric(node)) })
}

func (c *cluster) submitRequest(site int, request *wire.Request) (response *wire.Response) {
	response = c.Submit(c.Nodes()[site], documentID, request)
	require.NotNil(c.t, response)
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
	// Calls within a turn of the node run together in its next turn.
	c.Nodes()[site].Do(func() {
		for _, id := range ids {
			c.newClient(id, id).connectAt(site, true)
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

// client fails the test at any error.
type client struct {
	*testbed.Client
	cluster *cluster
	site    int
	// lastLatency is that of the last ack.
	lastLatency time.Duration
}

func (c *cluster) newClient(documentID, clientID string) *client {
	e := &client{cluster: c}
	requireNoError := func(failure *wire.Error) {
		require.True(c.t, failure == nil || c.allowsErrors && failure.IsRetryable(), failure)
	}
	e.Client = c.NewClient(testbed.ClientConfig{
		Options: service.OpenOptions{DocumentID: documentID, ClientID: clientID, SkipHistory: true}, HasSession: true,
		ChooseNode: func() *world.Node { return c.Nodes()[e.site] }, OnError: requireNoError,
		OnAppend: func(*wire.Append) func(*wire.Response) {
			return func(response *wire.Response) { requireNoError(response.Error) }
		},
	})
	return e
}

func (c *cluster) openSession(site int, isEditor bool) *client {
	opened := c.newClient(documentID, c.newClientID())
	opened.connectAt(site, isEditor)
	return opened
}

// openAs opens an editor's session with the claims of a token.
func (c *cluster) openAs(site int, subject string, isBot bool) *client {
	opened := c.newClient(documentID, c.newClientID())
	opened.Options.Subject, opened.Options.IsBot = subject, isBot
	opened.connectAt(site, true)
	return opened
}

func (c *cluster) requireRegion(region int) {
	c.t.Helper()
	require.Equal(c.t, region, c.owner/4*4, "the owner is site %d", c.owner)
}

func (e *client) setHidden(isHidden bool) {
	e.UseSession(func(session service.Session) { session.SetHidden(isHidden) })
}

// connectAt opens a session at site, and leaves any earlier one open, as a broken connection does.
func (e *client) connectAt(site int, isEditor bool) {
	e.site, e.Options.Editor, e.Options.RouteToken = site, isEditor, nil
	e.AbandonConnection()
	e.Connect()
}

func (e *client) closeSession() { e.Disconnect() }

// startTyping sends each edit pause after the previous ack, for duration.
func (e *client) startTyping(duration, pause time.Duration) {
	c, end := e.cluster, e.cluster.Now()+duration
	e.SubmitEdits(func(*wire.Response) {
		e.lastLatency = c.Now() - (end - duration)
		if c.Now()+pause < end {
			c.AfterFunc(pause, func() { e.startTyping(end-c.Now(), pause) })
		}
	}, []byte{1})
}

func (e *client) typeFor(duration time.Duration) {
	e.startTyping(duration-300*time.Millisecond, 200*time.Millisecond)
	e.cluster.RunFor(duration)
}
