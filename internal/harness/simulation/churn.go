package simulation

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/checker"
	"github.com/bivane/fabric/internal/harness/emulation/geography"
	"github.com/bivane/fabric/internal/harness/simulation/invariant"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

const (
	hourlyFaultFraction = 0.05
	// The duration of a fault is log-uniform between these.
	minChurnFaultDuration = 10 * time.Second
	maxChurnFaultDuration = time.Hour
	meanEditInterval      = 10 * time.Second
	// clientSilenceTimeout is how long a client waits for a site that does not answer its pings.
	clientSilenceTimeout = 400 * time.Millisecond
	// clientHandshakeRoundTrips covers TCP, TLS and the WebSocket upgrade.
	clientHandshakeRoundTrips = 3
	clientPollInterval        = 50 * time.Millisecond
)

// ChurnConfig describes a long run in which 5% of the sites crash, pause or are cut off each hour.
// Each site has one node.
type ChurnConfig struct {
	Seed     uint64
	Sites    *geography.Map
	Duration time.Duration
	// An open document has one editor throughout. A closed one has a single edit.
	OpenDocumentCount, ClosedDocumentCount int
	// OnProgress receives the result so far after each simulated hour.
	OnProgress func(ChurnResult)
}

// ChurnResult is the outcome of a run under churn.
type ChurnResult struct {
	Elapsed                   time.Duration
	FaultCount, FailoverCount int
	// SlowEditCount of the edits took over a second.
	EditCount, SlowEditCount int
	MaxAckLatency            time.Duration
	// QuorumLossCount is the number of documents that had half of their voters in a fault at once.
	QuorumLossCount int
	Violation       *invariant.Violation
}

type churn struct {
	*injector
	result     ChurnResult
	editors    []*roamingEditor
	isFaulty   map[*world.Node]bool
	lostQuorum map[*document]bool
}

// roamingEditor uses the nearest site that it has not seen fail, as the client libraries do.
type roamingEditor struct {
	*client
	home    *world.Node
	avoided map[*world.Node]bool
}

// RunChurn runs config, heals every fault, and verifies every document. It ends early if ctx does.
func RunChurn(ctx context.Context, config ChurnConfig) ChurnResult {
	layout := clusterConfig{
		world: world.Config{Seed: config.Seed, Jitter: 0.05, BytesPerSecond: 25 << 20},
		sites: config.Sites, nodeCounts: slices.Repeat([]int{1}, len(config.Sites.Sites)),
	}
	layout.fabric.ReplicaCount = 3
	for index := range config.OpenDocumentCount + config.ClosedDocumentCount {
		layout.documentIDs = append(layout.documentIDs, fmt.Sprint(index))
	}
	r := &churn{injector: newInjector(newCluster(layout)), isFaulty: map[*world.Node]bool{}, lostQuorum: map[*document]bool{}}
	r.catchPanic(func() { r.runWorkload(ctx, config) })
	r.result.Violation = r.violation
	return r.result
}

func (r *churn) runWorkload(ctx context.Context, config ChurnConfig) {
	r.initializeCluster()
	r.advanceTime(time.Minute)
	for index, d := range r.documents {
		r.startEditor(d, index < config.OpenDocumentCount)
	}
	r.advanceTime(time.Minute)
	r.injectSiteFault()
	r.repeatAction(time.Duration(float64(time.Hour)/hourlyFaultFraction/float64(len(r.Nodes()))), r.injectSiteFault)
	for _, editor := range r.editors {
		editor.onAck = r.recordLatency
		r.repeatAction(meanEditInterval, func() { editor.submitEdits(1, 0) })
	}
	for r.result.Elapsed < config.Duration && r.violation == nil && ctx.Err() == nil {
		step := min(time.Minute, config.Duration-r.result.Elapsed)
		r.advanceTime(step)
		r.result.Elapsed += step
		r.result.FailoverCount = r.counters["ownership.failover"]
		if r.result.Elapsed%time.Hour == 0 {
			config.OnProgress(r.result)
		}
	}
	r.healAll()
	r.checkWritable(r.documents...)
	for _, editor := range r.editors {
		r.waitUntil("P5 client is stuck", checker.MaxRecoveryTime, editor.checkCaughtUp)
	}
	r.checkContents()
	r.waitForConvergence()
}

func (r *churn) recordLatency(latency time.Duration) {
	r.result.EditCount++
	r.result.MaxAckLatency = max(r.result.MaxAckLatency, latency)
	if latency > time.Second {
		r.result.SlowEditCount++
	}
}

// drawUserNode draws a site by its weight.
func (r *churn) drawUserNode() (drawn *world.Node) {
	var totalWeight float64
	for index, site := range r.config.sites.Sites {
		totalWeight += site.Weight
		if drawn == nil || r.Random.Float64()*totalWeight < site.Weight {
			drawn = r.Nodes()[index]
		}
	}
	return drawn
}

func (r *churn) startEditor(d *document, isOpen bool) {
	editor := &roamingEditor{home: r.drawUserNode(), avoided: map[*world.Node]bool{}}
	kind := httpClient
	if isOpen {
		kind, r.editors = editorClient, append(r.editors, editor)
	}
	editor.client = d.addClient(kind, func() *world.Node {
		return slices.MinFunc(r.Nodes(), func(a, b *world.Node) int {
			return cmp.Compare(editor.getCost(r.cluster, a), editor.getCost(r.cluster, b))
		})
	})
	editor.submitEdits(1, 0)
}

func (e *roamingEditor) getCost(c *cluster, node *world.Node) time.Duration {
	if e.avoided[node] {
		return time.Hour
	}
	return c.GetRTT(e.home, node)
}

func (e *roamingEditor) switchSite() {
	e.Disconnect()
	e.AfterFunc(clientHandshakeRoundTrips*e.GetRTT(e.home, e.ChooseNode()), e.Connect)
}

func (r *churn) injectSiteFault() {
	node := r.drawNode()
	if r.isFaulty[node] {
		return
	}
	r.result.FaultCount++
	r.isFaulty[node] = true
	end := drawOne(r.cluster, crashFault, pauseFault, isolationFault).inject(r.injector, []*world.Node{node})
	r.healAfter(r.drawLogUniform(minChurnFaultDuration, maxChurnFaultDuration), r.addActiveFault(func() {
		end()
		delete(r.isFaulty, node)
		r.scheduleFault(time.Minute, func() { r.returnEditors(node) })
	}))
	r.redirectEditors(node)
	for _, d := range r.documents {
		if !location.HasQuorum(d.group.Configuration(), func(member *wire.Member) bool { return !r.isFaulty[r.getNamedNode(member.Node.Name)] }) {
			r.lostQuorum[d] = true
		}
	}
	r.result.QuorumLossCount = len(r.lostQuorum)
}

// redirectEditors moves the editors of a faulty node when a real client would notice the fault.
func (r *churn) redirectEditors(node *world.Node) {
	if !r.isFaulty[node] {
		return
	}
	for _, editor := range r.editors {
		// An editor that the node has refused is between two attempts.
		if editor.Connection() == nil && editor.ChooseNode() != node || editor.Connection() != nil && editor.Connection().Node != node {
			continue
		}
		isSilent := node.IsPaused() && editor.PendingDuration() >= clientSilenceTimeout
		if isSilent || !node.IsRunning() || getFabric(node).Links().IsIsolated() {
			editor.avoided[node] = true
			editor.switchSite()
		}
	}
	r.AfterFunc(clientPollInterval, func() { r.redirectEditors(node) })
}

func (r *churn) returnEditors(node *world.Node) {
	for _, editor := range r.editors {
		if editor.avoided[node] {
			delete(editor.avoided, node)
			editor.switchSite()
		}
	}
}
