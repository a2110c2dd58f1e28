package fabric_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/archive"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/baseline"
	"github.com/bivane/fabric/internal/harness/simulation/testbed"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/overlay"
	"github.com/bivane/fabric/internal/node/fabric"
	"github.com/bivane/fabric/internal/placement"
	"github.com/bivane/fabric/internal/serving/service"
)

const (
	documentID   = "notes"
	sitesPerArea = 4
	nodesPerSite = 2
	nearRTT      = 10 * time.Millisecond
	farRTT       = 100 * time.Millisecond
)

// cluster is two distant areas of four sites each. Documents move only on command.
type cluster struct {
	*testbed.Cluster
	t    testing.TB
	seed uint64
	// siteRTT, unless it is 0, replaces nearRTT.
	siteRTT time.Duration
	// rttStep makes the RTTs within an area differ.
	rttStep time.Duration
	// replicaCount and maxReplicas are the settings of each node that starts from now on.
	replicaCount, maxReplicas int
	transferBytesPerSecond    int
	startsUnfinalized         bool
	// archiveConfig, if it has an interval, makes archivers of the nodes of archiverSiteIndexes.
	archiveConfig archive.Config
	// labelledSiteIndexes have the label "inside". With followsEditors, documents also move by themselves.
	labelledSiteIndexes []int
	followsEditors      bool
	// prepareFabric, unless it is nil, runs at each start of a node.
	prepareFabric func(*fabric.Fabric, *host.Environment)
}

func newCluster(t *testing.T) *cluster {
	t.Parallel()
	return startCluster(t)
}

func startCluster(t testing.TB) *cluster { return startClusterWithRTT(t, farRTT) }

func startClusterWithRTT(t testing.TB, areaRTT time.Duration) *cluster {
	return startSites(&cluster{t: t}, 2*sitesPerArea, areaRTT)
}

func newSizedCluster(t *testing.T, siteCount, replicaCount int) *cluster {
	t.Parallel()
	return startSites(&cluster{t: t, replicaCount: replicaCount}, siteCount, farRTT)
}

func startSites(c *cluster, siteCount int, areaRTT time.Duration) *cluster {
	c.Cluster = testbed.New(testbed.Config{
		World: world.Config{Seed: cmp.Or(c.seed, 1)}, Sites: testbed.NewSites(2 * sitesPerArea),
		SiteRTT: func(a, b int) time.Duration {
			if a/sitesPerArea == b/sitesPerArea {
				return cmp.Or(c.siteRTT, nearRTT)
			}
			return areaRTT
		},
		ExtraRTT: func(from, to *world.Node) time.Duration {
			if a, b := c.GetSiteIndex(from), c.GetSiteIndex(to); a == b || a/sitesPerArea != b/sitesPerArea {
				return 0
			}
			return c.rttStep * time.Duration(from.Index+to.Index)
		},
		ListLabels: c.listLabels,
		NewProgram: func(_ *world.Node, env *host.Environment) world.Program {
			started := fabric.New(env, fabric.Config{
				Archive: c.getArchiveConfig(env.Self),
				Overlay: overlay.Config{Seeds: []string{"site0-0", "site4-0"}}, MaxReplicas: c.maxReplicas,
				Placement: c.getPlacementConfig(), ReplicaCount: c.replicaCount, TransferBytesPerSecond: c.transferBytesPerSecond,
				StartsUnfinalized: c.startsUnfinalized,
			})
			if c.prepareFabric != nil {
				c.prepareFabric(started, env)
			}
			return started
		},
	})
	for range siteCount {
		c.addSite()
	}
	c.RunFor(5 * time.Second)
	require.NoError(c.t, c.Initialize())
	c.RunFor(10*time.Second - c.Now())
	return c
}

func (c *cluster) getPlacementConfig() placement.Config {
	if c.followsEditors {
		return placement.Config{}
	}
	return placement.Config{Policy: baseline.Static{}}
}

func (c *cluster) addSite() {
	site := getSiteName(len(c.Nodes()) / nodesPerSite)
	for index := range nodesPerSite {
		c.StartNode(fmt.Sprintf("%s-%d", site, index), site)
	}
}

var (
	getSiteName = testbed.FormatSiteName
	getFabric   = testbed.GetFabric
)

func (c *cluster) getSiteNodes(siteIndex int) []*world.Node {
	return c.Nodes()[siteIndex*nodesPerSite:][:nodesPerSite]
}

func (c *cluster) submitRequest(siteIndex int, request *wire.Request) (response *wire.Response) {
	c.t.Helper()
	response = c.Submit(c.getSiteNodes(siteIndex)[0], documentID, request)
	require.NotNil(c.t, response)
	return response
}

func newAppend(clientSeq uint64, edits ...string) *wire.Append {
	request := &wire.Append{ClientId: "writer", FirstClientSeq: clientSeq}
	for _, edit := range edits {
		request.Edits = append(request.Edits, []byte(edit))
	}
	return request
}

func (c *cluster) submitAppend(siteIndex int, request *wire.Append) *wire.Response {
	c.t.Helper()
	return c.submitRequest(siteIndex, &wire.Request{Operation: &wire.Request_Append{Append: request}})
}

func (c *cluster) appendEdits(siteIndex int, clientSeq uint64, edits ...string) []*wire.Ack {
	c.t.Helper()
	response := c.submitAppend(siteIndex, newAppend(clientSeq, edits...))
	require.Nil(c.t, response.Error)
	return response.Acks
}

func (c *cluster) submitRead(siteIndex int, after uint64) *wire.Response {
	c.t.Helper()
	return c.submitRequest(siteIndex, &wire.Request{Operation: &wire.Request_Read{Read: &wire.Read{After: after}}})
}

func (c *cluster) readEdits(siteIndex int, after uint64) []string {
	c.t.Helper()
	response := c.submitRead(siteIndex, after)
	require.Nil(c.t, response.Error)
	return listContents(response.Page)
}

func listContents(page *wire.Page) (contents []string) {
	if page.Snapshot != nil {
		contents = append(contents, string(page.Snapshot.Data))
	}
	for _, edit := range page.Edits {
		contents = append(contents, string(edit.Data))
	}
	return contents
}

func (c *cluster) moveDocument(siteIndex int) {
	c.t.Helper()
	response := c.submitRequest(siteIndex, &wire.Request{Operation: &wire.Request_Move{Move: &wire.Move{Site: getSiteName(siteIndex)}}})
	require.Nil(c.t, response.Error)
	require.Equal(c.t, getSiteName(siteIndex), location.Owner(response.Location.Record).Site)
}

// listHolders returns the running nodes that store a replica of the document.
func (c *cluster) listHolders() []*world.Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes()), func(node *world.Node) bool {
		return !node.IsRunning() || getFabric(node).Engine().Catalog().FindState(location.DocumentKey(documentID)) == nil
	})
}

// recorder is a listener that keeps what it receives.
type recorder struct {
	service.Session
	node     *world.Node
	isOpened bool
	isFull   bool
	contents []string
	failure  *wire.Error
	presenceRecorder
}

func (c *cluster) openSession(siteIndex int, options service.OpenOptions) *recorder {
	c.t.Helper()
	r := &recorder{node: c.getSiteNodes(siteIndex)[1]}
	options.DocumentID, options.ClientID = documentID, cmp.Or(options.ClientID, r.node.Self.Name)
	r.node.Do(func() { r.Session = getFabric(r.node).Service().Open(options, r) })
	require.True(c.t, c.RunUntil(10*time.Second, func() bool { return r.isOpened }))
	return r
}

func (r *recorder) HandleOpened(*wire.Page, service.RouteStatistics) { r.isOpened = true }

func (r *recorder) HandlePage(page *wire.Page) bool {
	r.contents = append(r.contents, listContents(page)...)
	return !r.isFull
}

func (r *recorder) HandleRouteToken([]byte) {}

func (r *recorder) HandleError(failure *wire.Error) { r.failure = failure }
