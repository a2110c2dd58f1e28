// Package simulation runs the production fabric on a simulated world, with clients and faults that
// are drawn from a seed. It checks the invariants from inside and the promises from outside.
package simulation

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/checker"
	"github.com/bivane/fabric/internal/harness/emulation/geography"
	"github.com/bivane/fabric/internal/harness/simulation/invariant"
	"github.com/bivane/fabric/internal/harness/simulation/testbed"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/node/fabric"
)

const pollInterval = testbed.PollInterval

type clusterConfig struct {
	world  world.Config
	fabric fabric.Config
	sites  *geography.Map
	// nodeCounts holds the number of nodes of each site.
	nodeCounts  []int
	documentIDs []string
	trace       io.Writer
	hasArchive  bool
	// labelledSites names the sites whose nodes, and whose replacements, have residencyLabel.
	labelledSites []string
}

// cluster is a fabric on a simulated world, with its monitor and its documents' histories.
type cluster struct {
	*testbed.Cluster
	config    clusterConfig
	monitor   *invariant.Monitor
	checker   *checker.Checker
	documents []*document
	machines  []*machine // by node index
	// labelledObjects is the archive of the documents with residencyLabel.
	labelledObjects *world.ObjectStore
	// lastDocumentNumber is the last ID that addDocument has tried.
	lastDocumentNumber int
	// convergedNodeCount is the number of nodes that existed when the cluster was last fully joined.
	convergedNodeCount int
	// violation is the first one. The run ends soon after it.
	violation *invariant.Violation
	// isBeyondFaultBound ends the run without a verdict on what follows. Only a run with random faults may end so.
	isBeyondFaultBound, mayExceedFaultBound bool
	counters                                Counters
	// owners holds the last node to become the owner of each key.
	owners     map[string]*world.Node
	onFailover func(previousSite string)
	// onStep sees each protocol step as it is sent, and drops its frame by returning false.
	onStep func(step string, from, to *world.Node, message *wire.Message) bool
}

// machine is what the cluster knows of a node beyond its world.Node.
type machine struct {
	extraRTT    time.Duration
	isDestroyed bool
	// isRemoved is set once the operator has decided to remove the node, which may still run.
	isRemoved bool
	// haltedBoot is the last boot that was told to halt.
	haltedBoot testbed.Connection
}

func newCluster(config clusterConfig) *cluster {
	c := &cluster{counters: Counters{}, owners: map[string]*world.Node{}, onFailover: func(string) {}}
	config.world.Log = config.trace
	for siteIndex := range min(3, len(config.sites.Sites)) {
		config.fabric.Overlay.Seeds = append(config.fabric.Overlay.Seeds, config.sites.Sites[siteIndex].Name+"1")
	}
	c.Cluster = testbed.New(testbed.Config{
		World: config.world, Sites: config.sites.Sites, SiteRTT: config.sites.RTT, ExtraRTT: c.getExtraRTT, NewProgram: c.newProgram,
		ListLabels: c.listLabels,
	})
	c.config, c.monitor = config, invariant.NewMonitor(c.reportViolation)
	if c.labelledObjects = c.NewObjectStore(^config.world.Seed); config.hasArchive {
		c.Objects.Faults, c.labelledObjects.Faults = objectFaults, objectFaults
	}
	c.OnSend, c.OnReceive, c.OnDuplicate = c.handleSend, c.handleReceive, c.handleDuplicate
	c.checker = &checker.Checker{FailureDomains: c.FailureDomains, Report: func(violation checker.Violation) {
		c.reportf(string(violation.Kind), "%s: %s", violation.Document, violation.Detail)
	}}
	for _, id := range config.documentIDs {
		d := c.trackDocument(id)
		if shardIndex := location.HomeShardIndex(d.key); !slices.Contains(c.config.fabric.InitialShards, shardIndex) {
			c.config.fabric.InitialShards = append(c.config.fabric.InitialShards, shardIndex)
		}
	}
	for siteIndex, site := range config.sites.Sites {
		for number := range config.nodeCounts[siteIndex] {
			c.startNode(fmt.Sprint(site.Name, number+1), site.Name)
		}
	}
	return c
}

func (c *cluster) startNode(name, site string) *world.Node {
	c.machines = append(c.machines, &machine{})
	return c.StartNode(name, site)
}

func (c *cluster) newProgram(node *world.Node, env *host.Environment) world.Program {
	config := c.config.fabric
	config.Archive = c.getArchiveConfig(node)
	config.Observer = c.monitor.ObserveBoot(node, env)
	config.Observer.OnOwnership = func(key string, record *wire.Record, cause, previousSite string) {
		c.counters["ownership."+cause]++
		if c.owners[key] = node; cause == fabric.CauseFailover {
			c.onFailover(previousSite)
		}
		c.tracef("%s owns %s (%s from %s): %v", env.Self.Name, key, cause, previousSite, summary{record})
	}
	return fabric.New(env, config)
}

func (c *cluster) getExtraRTT(from, to *world.Node) time.Duration {
	return c.machines[from.Index].extraRTT + c.machines[to.Index].extraRTT
}

var getFabric = testbed.GetFabric

func (c *cluster) handleSend(from, to *world.Node, frame *wire.Frame) (isKept bool) {
	isKept = true
	for _, message := range frame.Messages {
		c.monitor.CheckSentMessage(from, to, message)
		if c.config.trace != nil && message.GetOverlay() == nil {
			c.tracef("%s>%s %v", from, to, summary{message})
		}
	}
	for _, message := range frame.Messages {
		visitSteps(message, func(step string) {
			c.counters[step]++
			if c.onStep != nil && !c.onStep(step, from, to, message) {
				c.tracef("%s>%s dropped the frame with %s", from, to, step)
				isKept = false
			}
		})
	}
	return isKept
}

func (c *cluster) handleReceive(from, to *world.Node, frame *wire.Frame) {
	for _, message := range frame.Messages {
		c.monitor.NoteReceivedMessage(from, to, message)
	}
}

func (c *cluster) hasEnded() bool { return c.violation != nil || c.isBeyondFaultBound }

func (c *cluster) endBeyondBound(bound string) {
	c.counters["run.beyond_"+bound+"_bound"]++
	c.tracef("END the damage exceeds the %s bound", bound)
	c.isBeyondFaultBound = true
}

func (c *cluster) reportViolation(violation *invariant.Violation) {
	if !c.hasEnded() {
		c.violation = &invariant.Violation{Kind: violation.Kind, Detail: fmt.Sprintf("at %v: %s", c.Now(), violation.Detail)}
		c.tracef("VIOLATION %v", violation)
	}
}

func (c *cluster) reportf(kind, format string, arguments ...any) {
	c.reportViolation(&invariant.Violation{Kind: kind, Detail: fmt.Sprintf(format, arguments...)})
}

// advanceTime runs the cluster for duration, or until the run ends.
func (c *cluster) advanceTime(duration time.Duration) { c.RunUntil(duration, c.hasEnded) }

// repeatEvery runs action now and after each interval.
func (c *cluster) repeatEvery(interval time.Duration, action func()) {
	action()
	c.AfterFunc(interval, func() { c.repeatEvery(interval, action) })
}

// waitUntil polls check until it returns nil. After timeout it reports the error as a violation of kind.
func (c *cluster) waitUntil(kind string, timeout time.Duration, check func() error) {
	err := c.WaitUntil(timeout, func() error {
		if c.hasEnded() {
			return nil
		}
		return check()
	})
	switch {
	case err == nil:
	case c.mayExceedFaultBound && !c.monitor.IsWithinLivenessBound():
		c.endBeyondBound("liveness")
	default:
		c.reportf(kind, "after %v: %v", timeout, err)
	}
}

// listNodes returns the nodes that are not destroyed and that match.
func (c *cluster) listNodes(matches func(*world.Node) bool) []*world.Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes()), func(node *world.Node) bool {
		return c.machines[node.Index].isDestroyed || !matches(node)
	})
}

func (c *cluster) listAllNodes() []*world.Node {
	return c.listNodes(func(*world.Node) bool { return true })
}

func (c *cluster) drawNode() *world.Node { return drawOne(c, c.listAllNodes()...) }

func drawOne[T any](c *cluster, choices ...T) T { return choices[c.Random.IntN(len(choices))] }

// checkEachNode returns a check that fails for the first node on which holds is false.
func (c *cluster) checkEachNode(description string, holds func(*fabric.Fabric) bool) func() error {
	return func() error {
		for _, node := range c.listAllNodes() {
			if !node.IsRunning() || !holds(getFabric(node)) {
				return fmt.Errorf("node %s is not %s", node, description)
			}
		}
		return nil
	}
}

// initializeCluster does what an operator does: it repeats `bivane init` until that succeeds.
func (c *cluster) initializeCluster() {
	c.waitUntil("join", time.Minute, c.checkEachNode("joined", func(f *fabric.Fabric) bool { return f.Overlay().IsJoined() }))
	c.advanceTime(time.Second)
	lastError := errors.New("no node has answered")
	c.waitUntil("init", 2*time.Minute, func() error {
		if node := c.drawNode(); lastError != nil {
			node.Do(func() { getFabric(node).Initialize(func(err error) { lastError = err }) })
		}
		return lastError
	})
	c.waitUntil("init", time.Minute, c.checkEachNode("ready", (*fabric.Fabric).IsReady))
	c.convergedNodeCount = len(c.Nodes())
}
