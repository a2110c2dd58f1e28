package simulation

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/checker"
	"github.com/bivane/fabric/internal/harness/emulation/geography"
	"github.com/bivane/fabric/internal/harness/simulation/invariant"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

const (
	diskLossProbability = 0.01
	// The size of a document is log-uniform between these.
	minAgedDocumentBytes, maxAgedDocumentBytes = 1000, 250_000
	// settlingTime is how much of a period without an outage is simulated. The rest is skipped.
	settlingTime = 3 * time.Minute
)

// AgeingConfig describes days of the churn of ChurnConfig, in which nobody opens a document. One outage in 100 also
// destroys the site's disks, and nobody declares that.
type AgeingConfig struct {
	Seed                           uint64
	Sites                          *geography.Map
	NodesPerSite, DocumentsPerSite int
	Duration                       time.Duration
}

// AgeingResult compares the end of such a run with its start.
type AgeingResult struct {
	Elapsed                                   time.Duration
	DocumentCount, OutageCount, DiskLossCount int
	// FastOpenCount documents open at their editor's site at most 20% and 2 ms slower than at first.
	FastOpenCount int
	// TransferBytes is the state that new replicas of documents received, and MessageBytes all that was sent for documents and home shards.
	TransferBytes, MessageBytes int
	// UnavailableTime is the sum over the documents of the time without a quorum that runs and has recovered.
	UnavailableTime time.Duration
	// ExposedTime is that sum for the time in which a voter's disk was destroyed and not replaced.
	ExposedTime time.Duration
	// StoredGrowth is the ratio of the stored bytes, and MaxShare the highest ratio of a node's replicas to its site's mean.
	StoredGrowth, MaxShare float64
	Violation              *invariant.Violation
}

// String returns the result in one line.
func (a AgeingResult) String() string {
	return fmt.Sprintf("%.1f days, %d outages, %d with lost disks: %d of %d documents open as fast as at first; %.1f MB transferred, %.1f MB sent; "+
		"document-seconds: %.0f unavailable, %.0f with a lost disk; %.2f times the stored bytes; the fullest node has %.2f times its share",
		a.Elapsed.Hours()/24, a.OutageCount, a.DiskLossCount, a.FastOpenCount, a.DocumentCount, float64(a.TransferBytes)/1e6, float64(a.MessageBytes)/1e6,
		a.UnavailableTime.Seconds(), a.ExposedTime.Seconds(), a.StoredGrowth, a.MaxShare)
}

type ageingRun struct {
	*injector
	// schedule draws the documents and the outages, so that they do not depend on what the nodes do.
	schedule *rand.Rand
	result   AgeingResult
	// outages holds, for each site that is down, whether its disks are destroyed.
	outages map[string]bool
}

// RunAgeing runs config and verifies every document. It ends early if ctx does.
func RunAgeing(ctx context.Context, config AgeingConfig) AgeingResult {
	layout := clusterConfig{
		world: world.Config{Seed: config.Seed, BytesPerSecond: 25 << 20}, documentIDs: listEvenlySpacedIDs(12),
		sites: config.Sites, nodeCounts: slices.Repeat([]int{config.NodesPerSite}, len(config.Sites.Sites)),
	}
	layout.fabric.ReplicaCount = 3
	r := &ageingRun{injector: newInjector(newCluster(layout)), schedule: rand.New(rand.NewPCG(config.Seed, 2)), outages: map[string]bool{}}
	r.result.Violation = r.runToEnd(func() { r.runDays(ctx, config) }).Violation
	return r.result
}

// listEvenlySpacedIDs returns a document ID in each of count equal parts of the ring. Later documents
// have the same home shards, so these decide whether the nodes of a site get equal shares.
func listEvenlySpacedIDs(count uint64) (ids []string) {
	for number := 0; uint64(len(ids)) < count; number++ {
		if id := fmt.Sprint("d", number); location.Position(location.DocumentKey(id))/(math.MaxUint64/count) == uint64(len(ids)) {
			ids = append(ids, id)
		}
	}
	return ids
}

func (r *ageingRun) runDays(ctx context.Context, config AgeingConfig) {
	r.initializeCluster()
	r.advanceTime(time.Minute)
	for len(r.documents) < config.DocumentsPerSite*len(config.Sites.Sites) {
		r.addDocument()
	}
	for index, d := range r.documents {
		sizeBytes := minAgedDocumentBytes * math.Pow(maxAgedDocumentBytes/minAgedDocumentBytes, r.schedule.Float64())
		d.addClient(httpClient, func() *world.Node { return r.getEditorNode(index) }).submitEdits(1, int(sizeBytes))
		r.advanceTime(10 * time.Millisecond)
	}
	firstLatencies, firstStoredBytes := r.measureOpens(), r.countStoredBytes()
	r.advanceTime(settlingTime)
	r.OnSend = r.countBytes
	r.repeatEvery(time.Second, r.sampleAvailability)
	meanInterval := float64(time.Hour) / hourlyFaultFraction / float64(len(config.Sites.Sites))
	for r.result.Elapsed < config.Duration && !r.hasEnded() && ctx.Err() == nil {
		r.startOutage()
		interval := time.Duration(r.schedule.ExpFloat64() * meanInterval)
		r.result.Elapsed += interval
		r.RunUntil(interval, func() bool { return r.hasEnded() || len(r.outages) == 0 && r.Now() > r.changedAt+settlingTime })
	}
	r.healAll()
	for index, latency := range r.measureOpens() {
		if latency <= firstLatencies[index]*6/5+2*time.Millisecond {
			r.result.FastOpenCount++
		}
	}
	r.result.DocumentCount, r.result.StoredGrowth = len(r.documents), float64(r.countStoredBytes())/float64(firstStoredBytes)
	r.result.MaxShare = r.computeMaxShare(config.NodesPerSite)
	r.checkContents()
	r.waitForConvergence()
}

func (r *ageingRun) getEditorNode(documentIndex int) *world.Node {
	return r.Nodes()[documentIndex%len(r.Nodes())]
}

func (r *ageingRun) startOutage() {
	site := r.config.sites.Sites[r.schedule.IntN(len(r.config.sites.Sites))].Name
	outage, losesDisks := []fault{crashFault, pauseFault, isolationFault}[r.schedule.IntN(3)], r.schedule.Float64() < diskLossProbability
	duration := float64(minChurnFaultDuration) * math.Pow(float64(maxChurnFaultDuration/minChurnFaultDuration), r.schedule.Float64())
	if _, isDown := r.outages[site]; isDown {
		return
	}
	if r.outages[site] = losesDisks; losesDisks {
		r.result.DiskLossCount++
		outage.inject = onEachNode(r.wipeDisk, (*world.Node).Start)
	}
	r.result.OutageCount++
	heal := outage.inject(r.injector, r.listNodes(func(node *world.Node) bool { return node.Self.Site == site }))
	r.healAfter(time.Duration(duration), r.addActiveFault(func() {
		heal()
		delete(r.outages, site)
	}))
}

// measureOpens lets the cluster settle, and then opens one document after the other at its editor's node.
func (r *ageingRun) measureOpens() (latencies []time.Duration) {
	r.advanceTime(settlingTime)
	r.OnSend = r.handleSend
	for index, d := range r.documents {
		startedAt, viewer := r.Now(), d.addClient(viewerClient, func() *world.Node { return r.getEditorNode(index) })
		r.RunUntil(checker.MaxRecoveryTime, func() bool { return viewer.reader.Position() > 0 })
		latencies = append(latencies, r.Now()-startedAt)
		viewer.Close()
	}
	return latencies
}

func (r *ageingRun) countBytes(from, to *world.Node, frame *wire.Frame) bool {
	for _, message := range frame.Messages {
		if message.GetChunk() != nil && !location.IsShardKey(message.Key) {
			r.result.TransferBytes += message.SizeVT()
		}
		for _, item := range message.GetClosedStep().GetItems() {
			r.result.TransferBytes += item.Chunk.SizeVT()
		}
		if message.Key != "" || message.GetClosedStep() != nil || message.GetQueryBatch() != nil || message.GetReportBatch() != nil {
			r.result.MessageBytes += message.SizeVT()
		}
	}
	return r.handleSend(from, to, frame)
}

func (r *ageingRun) sampleAvailability() {
	hasLostDisks := false
	impaired := r.listNodes(func(node *world.Node) bool {
		isDestroyed, isDown := r.outages[node.Self.Site]
		hasLostDisks = hasLostDisks || isDestroyed
		return isDown || getFabric(node).Engine().Statistics().RecoveringReplicas > 0
	})
	if !hasLostDisks && r.countFailureDomains(impaired) < 2 {
		return
	}
	for _, d := range r.documents {
		isServing := func(voter *wire.Member) bool {
			if _, isDown := r.outages[voter.Node.Site]; isDown {
				return false
			}
			engine := getFabric(r.FindNode(voter.Node.Address)).Engine()
			state := invariant.ReadState(r.FindNode(voter.Node.Address).Disk.Written(), d.key)
			return state.GetReplicaId() == voter.ReplicaId && !engine.Catalog().IsRecovering(state)
		}
		if !location.HasQuorum(d.group.Configuration(), isServing) {
			r.result.UnavailableTime += time.Second
		}
		if slices.ContainsFunc(d.group.Configuration().Members, func(member *wire.Member) bool { return r.outages[member.Node.Site] }) {
			r.result.ExposedTime += time.Second
		}
	}
}

func (r *ageingRun) countStoredBytes() (sizeBytes int) {
	for _, node := range r.Nodes() {
		node.Disk.Written().Scan(disk.NodeMetadata.End, []byte{0xff}, func(key, value []byte) bool {
			sizeBytes += len(key) + len(value)
			return true
		})
	}
	return sizeBytes
}

func (r *ageingRun) computeMaxShare(nodesPerSite int) (maxShare float64) {
	for nodes := range slices.Chunk(r.Nodes(), nodesPerSite) {
		var totalCount, maxCount int
		for _, node := range nodes {
			count := getFabric(node).Engine().Statistics().StoredReplicas
			totalCount, maxCount = totalCount+count, max(maxCount, count)
		}
		maxShare = max(maxShare, float64(maxCount*nodesPerSite)/float64(max(1, totalCount)))
	}
	return maxShare
}
