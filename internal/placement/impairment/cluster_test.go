package impairment_test

import (
	"flag"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/testbed"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/network/overlay"
	"github.com/bivane/fabric/internal/node/fabric"
	"github.com/bivane/fabric/internal/serving/service"
)

const (
	defaultSiteCount, nodesPerSite = 4, 3
	documentCount                  = 9
	siteRTT                        = 10 * time.Millisecond
	editInterval                   = 200 * time.Millisecond
	// normalLatency allows for an owner at a neighbouring site.
	normalLatency = 3 * siteRTT
	reactionTime  = 5 * time.Second
)

var seed = flag.Uint64("seed", 1, "seed of the simulated clusters")

// cluster has documents whose editor and viewer are at the first node of the first site.
type cluster struct {
	*testbed.Cluster
	t *testing.T
	// linkDelays is added to each RTT between a node and the nodes without an entry.
	linkDelays map[*world.Node]time.Duration
	// localDelays is added to each RTT between a node and the others of its site.
	localDelays map[*world.Node]time.Duration
	partition   *world.Partition
	// owners holds the name of each document's last owner, by its key.
	owners      map[string]string
	changeCount int
	// maxLatency is the longest time to an ack or a delivery, among the edits since measuredFrom.
	maxLatency, measuredFrom time.Duration
	editors                  []*testbed.Client
	// isolationCount counts the site_isolated errors of the clients.
	isolationCount int
}

func startCluster(t *testing.T) *cluster { return startClusterWithSites(t, defaultSiteCount) }

func startClusterWithSites(t *testing.T, siteCount int) *cluster {
	t.Parallel()
	c := &cluster{t: t, linkDelays: map[*world.Node]time.Duration{}, owners: map[string]string{}}
	config := fabric.Config{Overlay: overlay.Config{Seeds: []string{"site0-0"}}, Observer: fabric.Observer{OnOwnership: c.recordOwnership}}
	for index := range documentCount {
		config.InitialShards = append(config.InitialShards, location.HomeShardIndex(location.DocumentKey(getDocumentID(index))))
	}
	c.Cluster = testbed.New(testbed.Config{
		World: world.Config{Seed: *seed, Jitter: 0.05, Log: getLog(t)}, Sites: testbed.NewSites(siteCount), NewProgram: testbed.NewFabricFactory(config),
		SiteRTT: func(int, int) time.Duration { return siteRTT },
		ExtraRTT: func(from, to *world.Node) time.Duration {
			delay := (c.linkDelays[from] - c.linkDelays[to]).Abs()
			if from.Self.Site == to.Self.Site {
				delay += (c.localDelays[from] - c.localDelays[to]).Abs()
			}
			return delay
		},
	})
	for index := range siteCount * nodesPerSite {
		site := testbed.FormatSiteName(index / nodesPerSite)
		c.StartNode(fmt.Sprint(site, "-", index%nodesPerSite), site)
	}
	c.RunFor(5 * time.Second)
	require.NoError(t, c.Initialize())
	c.RunFor(5 * time.Second)
	for index := range documentCount {
		c.startEditing(index, c.Nodes()[0])
	}
	c.RunFor(5 * time.Second)
	require.NotZero(t, c.countOwned(c.Nodes()[1]))
	c.changeCount = 0
	return c
}

func getDocumentID(index int) string { return fmt.Sprint("document", index) }

func (c *cluster) recordOwnership(key string, record *wire.Record, _, _ string) {
	if name := location.Owner(record).Name; !location.IsShardKey(key) && c.owners[key] != name {
		c.owners[key] = name
		c.changeCount++
		c.t.Logf("%s owns %s at %v", name, key, c.Now())
	}
}

func (c *cluster) countOwned(node *world.Node) (count int) {
	for _, name := range c.owners {
		if name == node.Self.Name {
			count++
		}
	}
	return count
}

// listFollowers returns those of one document of owner.
func (c *cluster) listFollowers(owner *world.Node) (followers []*world.Node) {
	index := 0
	for c.owners[location.DocumentKey(getDocumentID(index))] != owner.Self.Name {
		index++
	}
	for _, member := range location.RankMembers(c.Submit(owner, getDocumentID(index), wire.NewLocateRequest()).Location.Record)[1:] {
		followers = append(followers, c.FindNode(member.Node.Address))
	}
	return followers
}

func (c *cluster) recordError(failure *wire.Error) {
	if failure.GetCode() == wire.ErrorCode_ERROR_CODE_SITE_ISOLATED {
		c.isolationCount++
	}
}

func (c *cluster) recordLatency(submittedAt time.Duration) {
	if submittedAt >= c.measuredFrom {
		c.maxLatency = max(c.maxLatency, c.Now()-submittedAt)
	}
}

// startEditing sends edits that hold their own time, and measures their acks and their deliveries.
func (c *cluster) startEditing(index int, gateway *world.Node) {
	editor := c.NewClient(testbed.ClientConfig{
		Options:    service.OpenOptions{DocumentID: getDocumentID(index), ClientID: gateway.Self.Name, Editor: true, SkipHistory: true},
		HasSession: true, ChooseNode: func() *world.Node { return gateway }, OnError: c.recordError,
		OnAppend: func(*wire.Append) func(*wire.Response) {
			return func(response *wire.Response) { c.recordError(response.Error) }
		},
		OnPage: func(page *wire.Page) bool {
			for _, edit := range page.Edits {
				submittedAt, err := time.ParseDuration(string(edit.Data))
				require.NoError(c.t, err)
				c.recordLatency(submittedAt)
			}
			return true
		},
	})
	editor.Connect()
	c.editors = append(c.editors, editor)
	var submitEdit func()
	submitEdit = func() {
		submittedAt := c.Now()
		editor.SubmitEdits(func(*wire.Response) { c.recordLatency(submittedAt) }, []byte(submittedAt.String()))
		c.AfterFunc(editInterval, submitEdit)
	}
	c.AfterFunc(c.DrawDuration(0, editInterval), submitEdit)
}

// measureLatency returns the longest wait of the edits that are submitted in the next duration.
func (c *cluster) measureLatency(duration time.Duration) time.Duration {
	c.maxLatency, c.measuredFrom = 0, c.Now()
	c.RunFor(duration)
	for _, editor := range c.editors {
		c.maxLatency = max(c.maxLatency, editor.PendingDuration())
	}
	return c.maxLatency
}

func getHealth(node *world.Node) overlay.Health {
	return testbed.GetFabric(node).Overlay().LocalNode().Health
}

// listFaultyNodes returns the nodes that /readyz and status name.
func (c *cluster) listFaultyNodes() []string {
	return c.listNodes(func(health overlay.Health) bool { return health.Fault != overlay.FaultNone })
}

func (c *cluster) listNodes(isSelected func(overlay.Health) bool) (names []string) {
	for _, node := range c.Nodes() {
		if isSelected(getHealth(node)) {
			names = append(names, node.Self.Name)
		}
	}
	return names
}

// fault starts or ends a condition of nodes.
type fault func(c *cluster, nodes []*world.Node, isActive bool)

func newLinkDelay(delay time.Duration) fault {
	return func(c *cluster, nodes []*world.Node, isActive bool) {
		clear(c.linkDelays)
		for _, node := range nodes {
			if isActive {
				c.linkDelays[node] = delay
			}
		}
	}
}

func newSyncDelay(delay time.Duration) fault {
	return func(_ *cluster, nodes []*world.Node, isActive bool) {
		for _, node := range nodes {
			node.Disk.SetExtraDelay(map[bool]time.Duration{true: delay}[isActive])
		}
	}
}

func newWANLoss(losesSent, losesReceived bool) fault {
	return func(c *cluster, nodes []*world.Node, isActive bool) {
		if !isActive {
			c.partition.Heal()
			return
		}
		c.partition = c.Block(func(from, to *world.Node) bool {
			return from.Self.Site != to.Self.Site && (losesSent && slices.Contains(nodes, from) || losesReceived && slices.Contains(nodes, to))
		})
	}
}

// startFault sets a fault for good, or if halfPeriod is not 0 toggles it at that interval.
func (c *cluster) startFault(setFault fault, nodes []*world.Node, halfPeriod time.Duration) (stop func()) {
	isActive, isStopped := false, false
	var toggleFault func()
	toggleFault = func() {
		if isStopped {
			return
		}
		isActive = !isActive
		if setFault(c, nodes, isActive); halfPeriod > 0 {
			c.AfterFunc(halfPeriod, toggleFault)
		}
	}
	toggleFault()
	return func() {
		if isStopped = true; isActive {
			setFault(c, nodes, false)
		}
	}
}

// getLog returns the destination of the nodes' logs, which only a verbose run keeps.
func getLog(t *testing.T) io.Writer {
	if testing.Verbose() {
		return t.Output()
	}
	return nil
}
