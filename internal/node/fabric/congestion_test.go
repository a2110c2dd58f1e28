package fabric_test

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/emulation/geography"
	"github.com/bivane/fabric/internal/harness/knownbug"
	"github.com/bivane/fabric/internal/harness/simulation/testbed"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/network/overlay"
	"github.com/bivane/fabric/internal/node/fabric"
	"github.com/bivane/fabric/internal/serving/service"
)

var (
	congestionSeed = flag.Uint64("congestion-seed", 1, "seed of BenchmarkColdOpensUnderCongestion")
	packetRate     = flag.Int("packet-rate", 150, "packets a second that a node's share of its uplink carries")
)

const openConcurrency = 560

// BenchmarkColdOpensUnderCongestion writes and reads each open document at a random site, in a closed
// loop that saturates the uplinks. Its metrics are in simulated time.
func BenchmarkColdOpensUnderCongestion(b *testing.B) {
	const documentCount = 2000
	w := startCongestedSites(b, documentCount, *packetRate)
	frameCount := 0
	w.OnSend = func(_, _ *world.Node, _ *wire.Frame) bool {
		frameCount++
		return true
	}
	startedAt := w.Now()
	finishedCount := runOpens(w, documentCount, openConcurrency, true)
	var suspicionCount, failoverCount uint64
	for _, node := range w.Nodes() {
		suspicionCount += getFabric(node).Links().Statistics().SuspicionCount
		failoverCount += getFabric(node).Statistics().Failovers
	}
	b.ReportMetric(float64(finishedCount)/(w.Now()-startedAt).Seconds(), "opens/s")
	b.ReportMetric(float64(frameCount)/float64(finishedCount), "frames/open")
	b.ReportMetric(float64(suspicionCount), "suspicions")
	b.ReportMetric(float64(failoverCount), "failovers")
}

func TestColdOpensFinishOnVerySlowUplinks(t *testing.T) {
	t.Parallel()
	var symptom error
	w := startCongestedSites(t, openConcurrency, 50)
	if finishedCount := runOpens(w, openConcurrency, openConcurrency, true); finishedCount < openConcurrency/10 {
		symptom = fmt.Errorf("%d of %d opens finished within 20 s", finishedCount, openConcurrency)
	}
	knownbug.ExpectFailure(t, symptom)
}

// startCongestedSites returns 80 sites with documentCount open documents. Each ten of them share an uplink.
func startCongestedSites(b testing.TB, documentCount, packetsPerSecond int) *world.World {
	const siteCount, uplinkCount = 80, 8
	w := startSingleNodeSites(b, siteCount)
	runOpens(w, documentCount, openConcurrency, false)
	w.RunFor(5 * time.Second)
	uplinks := make([]world.Uplink, uplinkCount)
	for index, node := range w.Nodes() {
		node.Uplink = &uplinks[index%uplinkCount]
		node.Uplink.PacketsPerSecond += packetsPerSecond
	}
	return w
}

func startSingleNodeSites(b testing.TB, siteCount int) *world.World {
	points := make([]geography.Point, siteCount)
	c := testbed.New(testbed.Config{
		World: world.Config{Seed: *congestionSeed}, Sites: testbed.NewSites(siteCount),
		SiteRTT:    func(a, b int) time.Duration { return geography.PropagationRTT(points[a], points[b]) },
		NewProgram: testbed.NewFabricFactory(fabric.Config{Overlay: overlay.Config{Seeds: []string{"site0", "site1"}}}),
	})
	for index := range points {
		points[index] = geography.Point{Latitude: 100*c.Random.Float64() - 40, Longitude: 260*c.Random.Float64() - 120}
		c.StartNode(getSiteName(index), getSiteName(index))
	}
	c.RunFor(10 * time.Second)
	require.NoError(b, c.Initialize())
	c.RunFor(20*time.Second - c.Now())
	return c.World
}

// runOpens opens and edits each document at a random node, and returns how many finished within
// 20 s. A visit also reads the document and closes its session.
func runOpens(w *world.World, documentCount, concurrency int, isVisit bool) (finishedCount int) {
	startedCount := 0
	var startNext func()
	startNext = func() {
		if startedCount == documentCount {
			return
		}
		startedCount++
		id, node := fmt.Sprint(startedCount), w.Nodes()[w.Random.IntN(len(w.Nodes()))]
		edit := &wire.Append{ClientId: fmt.Sprint(isVisit), FirstClientSeq: 1, Edits: [][]byte{{1}}}
		node.Do(func() {
			entry := getFabric(node).Service()
			session := entry.Open(service.OpenOptions{DocumentID: id, ClientID: edit.ClientId, Editor: true}, &recorder{})
			finishOpen := func() {
				finishedCount++
				if isVisit {
					session.Close()
				}
				w.AfterFunc(0, startNext)
			}
			readDocument := func(done func(*wire.Response)) {
				entry.Submit(id, &wire.Request{Operation: &wire.Request_Read{Read: &wire.Read{}}}, done)
			}
			retryRequest(node, func(done func(*wire.Response)) { session.Append(edit, done) }, func() {
				retryRequest(node, readDocument, finishOpen)
			})
		})
	}
	for range concurrency {
		startNext()
	}
	w.RunUntil(20*time.Second, func() bool { return finishedCount == documentCount })
	return finishedCount
}

func retryRequest(node *world.Node, submit func(func(*wire.Response)), done func()) {
	submit(func(response *wire.Response) {
		if response.Error == nil {
			done()
		} else {
			node.Environment().Clock.AfterFunc(500*time.Millisecond, func() { retryRequest(node, submit, done) })
		}
	})
}

func TestCongestedNodeStopsSuspectingItsPeers(t *testing.T) {
	c := newCluster(t)
	c.RunFor(20 * time.Second) // The home shards settle first.
	node := c.Nodes()[0]
	node.Uplink = &world.Uplink{PacketsPerSecond: 30}
	links := getFabric(node).Links()
	for _, other := range c.Nodes()[nodesPerSite:] {
		var callPeer func()
		callPeer = func() {
			links.GetPeer(other.Self).Call(wire.NewLookupMessage("dnotes", false), time.Minute, func(*wire.Message, error) {
				node.Environment().Clock.AfterFunc(10*time.Millisecond, callPeer)
			})
		}
		node.Do(callPeer)
	}
	c.RunFor(20 * time.Second)
	suspicionCount := links.Statistics().SuspicionCount
	c.RunFor(10 * time.Second)
	require.Equal(t, suspicionCount, links.Statistics().SuspicionCount)
	for _, peer := range links.Peers() {
		require.False(t, peer.IsSuspected(), peer.Node().Name)
	}
}
