// Package testbed builds a cluster of sites on a simulated world, and models its clients. The
// simulator, the replay of scenarios and the tests of the protocol packages all start from it.
package testbed

import (
	"errors"
	"fmt"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/emulation/geography"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/node/fabric"
)

const (
	intraSiteRTT = 100 * time.Microsecond
	// PollInterval is the shortest interval at which WaitUntil evaluates its check.
	PollInterval = 100 * time.Millisecond
	setupTimeout = 10 * time.Minute
)

// Config describes a cluster. A site is identified by its index in Sites.
type Config struct {
	// World configures everything but the RTTs.
	World world.Config
	Sites []geography.Site
	// SiteRTT returns the round-trip time between two different sites. Its result may change.
	SiteRTT func(a, b int) time.Duration
	// ExtraRTT, if set, returns a delay to add to the round-trip time between two nodes.
	ExtraRTT func(from, to *world.Node) time.Duration
	// ListLabels, if set, returns the labels of a new node.
	ListLabels func(name string, site geography.Site) []string
	// NewProgram runs at each start of a node.
	NewProgram func(node *world.Node, env *host.Environment) world.Program
}

// Cluster is a world whose nodes belong to sites.
type Cluster struct {
	*world.World
	// FailureDomains holds the true failure domain of each site, by its name.
	FailureDomains map[string]string
	Traffic        Traffic

	gateways    map[*world.Node]*gateway
	config      Config
	siteIndexes map[string]int
}

// NewSites returns count sites, each in its own failure domain, with the names "site0", "site1" and so on.
func NewSites(count int) (sites []geography.Site) {
	for index := range count {
		sites = append(sites, geography.Site{Name: FormatSiteName(index), FailureDomain: FormatSiteName(index)})
	}
	return sites
}

// FormatSiteName returns the name that NewSites gives to the site with index.
func FormatSiteName(index int) string { return fmt.Sprint("site", index) }

// New returns a cluster without nodes.
func New(config Config) *Cluster {
	c := &Cluster{config: config, FailureDomains: map[string]string{}, siteIndexes: map[string]int{}, gateways: map[*world.Node]*gateway{}}
	for index, site := range config.Sites {
		c.AddSite(site.Name, index)
	}
	config.World.RTT = c.GetRTT
	c.World = world.New(config.World)
	return c
}

// AddSite adds a site without nodes, in the location and the failure domain of siteIndex.
func (c *Cluster) AddSite(name string, siteIndex int) {
	c.siteIndexes[name], c.FailureDomains[name] = siteIndex, c.config.Sites[siteIndex].FailureDomain
}

// StartNode adds a node to site and starts it. Its name is also its address.
func (c *Cluster) StartNode(name, site string) *world.Node {
	described := c.config.Sites[c.siteIndexes[site]]
	self := &wire.Node{Name: name, Site: site, FailureDomain: described.FailureDomain}
	var labels []string
	if c.config.ListLabels != nil {
		labels = c.config.ListLabels(name, described)
	}
	return c.AddNode(self, func(env *host.Environment) world.Program {
		return c.config.NewProgram(c.FindNode(env.Self.Address), env)
	}, labels...)
}

// GetSiteIndex returns the index of the site of node.
func (c *Cluster) GetSiteIndex(node *world.Node) int { return c.siteIndexes[node.Self.Site] }

// GetRTT returns the present round-trip time between two nodes.
func (c *Cluster) GetRTT(from, to *world.Node) time.Duration {
	rtt := intraSiteRTT
	if a, b := c.GetSiteIndex(from), c.GetSiteIndex(to); a != b {
		rtt = max(rtt, c.config.SiteRTT(a, b))
	}
	if c.config.ExtraRTT != nil {
		rtt += c.config.ExtraRTT(from, to)
	}
	return rtt
}

// WaitUntil polls check until it returns nil, and returns its last error if timeout passes first.
func (c *Cluster) WaitUntil(timeout time.Duration, check func() error) error {
	for start := c.Now(); ; {
		err, elapsed := check(), c.Now()-start
		if err == nil || elapsed >= timeout {
			return err
		}
		// A check may scan every store, so a long wait evaluates it less often.
		c.RunFor(min(max(PollInterval, elapsed/20), time.Second, timeout-elapsed))
	}
}

// NewFabricFactory returns a Config.NewProgram that runs the fabric with config.
func NewFabricFactory(config fabric.Config) func(*world.Node, *host.Environment) world.Program {
	return func(_ *world.Node, env *host.Environment) world.Program { return fabric.New(env, config) }
}

// GetFabric returns the program of a running node, which must be a fabric.
func GetFabric(node *world.Node) *fabric.Fabric { return node.Program().(*fabric.Fabric) }

// Initialize waits until every fabric has joined the overlay, and then runs `bivane init` at the first.
func (c *Cluster) Initialize() error {
	if err := c.WaitUntil(setupTimeout, c.checkFabricsJoined); err != nil {
		return err
	}
	first, outcome, isAnswered := c.Nodes()[0], errors.New("init has not answered"), false
	first.Do(func() { GetFabric(first).Initialize(func(err error) { outcome, isAnswered = err, true }) })
	c.RunUntil(setupTimeout, func() bool { return isAnswered })
	return outcome
}

func (c *Cluster) checkFabricsJoined() error {
	for _, node := range c.Nodes() {
		if !GetFabric(node).Overlay().IsJoined() {
			return fmt.Errorf("node %s has not joined", node)
		}
	}
	return nil
}

// Submit sends request to node and runs the cluster until the response. It returns nil after a minute without one.
func (c *Cluster) Submit(node *world.Node, documentID string, request *wire.Request) (response *wire.Response) {
	ConnectTo(node).Submit(documentID, request, func(result *wire.Response) { response = result })
	c.RunUntil(time.Minute, func() bool { return response != nil })
	return response
}
