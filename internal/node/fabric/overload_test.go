package fabric_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/emulation/geography"
	"github.com/bivane/fabric/internal/harness/knownbug"
	"github.com/bivane/fabric/internal/harness/simulation/testbed"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/host/timeouts"
	"github.com/bivane/fabric/internal/network/overlay"
	"github.com/bivane/fabric/internal/node/fabric"
	"github.com/bivane/fabric/internal/serving/service"
)

const distantSite = 5

// requestPath is a document at site 0, and the node that routes it for distantSite.
type requestPath struct {
	*cluster
	router, owner *world.Node
	// requests and lookupCount are what router has sent.
	requests    []*wire.Request
	lookupCount int
	// observeMessage sees the messages of all nodes.
	observeMessage func(*wire.Message)
}

func newRequestPath(t *testing.T) *requestPath {
	p := &requestPath{cluster: newCluster(t), observeMessage: func(*wire.Message) {}}
	p.appendEdits(0, 1, "first")
	p.readEdits(distantSite, 0)
	p.owner = p.listRankedReplicas()[0]
	p.router = p.getSiteNodes(distantSite)[p.owner.Index]
	p.OnSend = func(from, _ *world.Node, frame *wire.Frame) bool {
		for _, message := range frame.Messages {
			if from == p.router && message.GetRequest() != nil {
				p.requests = append(p.requests, message.GetRequest())
			} else if from == p.router && message.GetLookup() != nil {
				p.lookupCount++
			}
			p.observeMessage(message)
		}
		return true
	}
	return p
}

func newAppendRequest(edits *wire.Append) *wire.Request {
	return &wire.Request{Operation: &wire.Request_Append{Append: edits}}
}

// startRequests submits requests at the router in one turn.
func (p *requestPath) startRequests(requests ...*wire.Request) (waitForResponses func() []*wire.Response) {
	responses := make([]*wire.Response, len(requests))
	p.router.Do(func() {
		for index, request := range requests {
			getFabric(p.router).Service().Submit(documentID, request, func(response *wire.Response) { responses[index] = response })
		}
	})
	return func() []*wire.Response { return p.waitForResponses(responses) }
}

func (p *requestPath) waitForResponses(responses []*wire.Response) []*wire.Response {
	require.True(p.t, p.RunUntil(time.Minute, func() bool { return !slices.Contains(responses, nil) }))
	return responses
}

// callOwner sends requests in one frame, without a route.
func (p *requestPath) callOwner(requests ...*wire.Request) []*wire.Response {
	responses := make([]*wire.Response, len(requests))
	p.router.Do(func() {
		for index, request := range requests {
			getFabric(p.router).Links().GetPeer(p.owner.Self).Call(wire.NewRequestMessage(location.DocumentKey(documentID), request), time.Minute,
				func(reply *wire.Message, _ error) { responses[index] = reply.GetResponse() })
		}
	})
	return p.waitForResponses(responses)
}

func exhaustMemory(node *world.Node) (release func()) {
	const capacityBytes = 64 << 20
	controller := node.Environment().Admission
	controller.SetMemory(capacityBytes, 0)
	controller.Reserve(admission.Edit, capacityBytes)
	return func() { controller.Release(admission.Edit, capacityBytes) }
}

func TestRouterObeysRetryHintAndSessionMergesTheBacklog(t *testing.T) {
	const editCount = 100
	p := newRequestPath(t)
	editor, release := p.openSession(distantSite, service.OpenOptions{Editor: true}), exhaustMemory(p.owner)
	responses, expected := make([]*wire.Response, editCount), []string{}
	for index := range editCount {
		expected = append(expected, fmt.Sprint(index))
		editor.node.Do(func() {
			editor.Append(newAppend(uint64(2+index), expected[index]), func(response *wire.Response) { responses[index] = response })
		})
		if p.RunFor(10 * time.Millisecond); index == 0 {
			p.RunFor(time.Second)
		}
	}
	require.Nil(t, responses[0])
	release()
	for index, response := range p.waitForResponses(responses) {
		require.Nil(t, response.Error)
		require.Equal(t, []uint64{uint64(2 + index), 1}, []uint64{response.Acks[0].FirstSeq, uint64(response.Acks[0].Count)})
	}
	require.LessOrEqual(t, len(p.requests), int(2*time.Second/(farRTT+admission.BusyDelay))+3)
	require.Zero(t, p.lookupCount)
	require.Zero(t, p.owner.Environment().Admission.GetReservedBytes(admission.Edit))
	require.Equal(t, expected, p.readEdits(0, 1))
}

func TestRefusalReachesTheClientAtTheDeadline(t *testing.T) {
	p := newRequestPath(t)
	exhaustMemory(p.owner)
	request, startedAt := newAppendRequest(newAppend(2, "refused")), p.Now()
	request.SetElapsed(timeouts.RequestDeadline - time.Second)
	failure := p.startRequests(request)()[0].Error
	require.Equal(t, wire.ErrorCode_ERROR_CODE_OVERLOADED, failure.GetCode())
	require.Equal(t, admission.BusyDelay, failure.GetRetryAfter())
	require.InDelta(t, time.Second, p.Now()-startedAt, float64(time.Millisecond))
	require.Greater(t, p.requests[len(p.requests)-1].GetElapsed(), timeouts.RequestDeadline-3*farRTT)
}

func TestOwnerDropsAnExpiredRequest(t *testing.T) {
	p := newRequestPath(t)
	request := newAppendRequest(newAppend(2, "expired"))
	request.SetElapsed(timeouts.RequestDeadline + time.Millisecond)
	require.Equal(t, wire.ErrorCode_ERROR_CODE_UNAVAILABLE, p.callOwner(request)[0].Error.GetCode())
	require.Empty(t, p.readEdits(0, 1))
}

func TestEditFromAPeerOvertakesItsBackgroundRequest(t *testing.T) {
	p := newRequestPath(t)
	var commands []*wire.DocumentCommand
	p.observeMessage = func(message *wire.Message) {
		for _, entry := range message.GetRaft().GetEntries() {
			if message.Key == location.DocumentKey(documentID) {
				commands = append(commands, &wire.DocumentCommand{})
				require.NoError(t, commands[len(commands)-1].UnmarshalVT(entry.Data))
			}
		}
	}
	p.callOwner(&wire.Request{Operation: &wire.Request_Snapshot{Snapshot: &wire.Snapshot{Seq: 1}}}, newAppendRequest(newAppend(2, "second")))
	require.Len(t, commands[0].Edits, 1)
}

func TestRedirectOfOneRequestDoesNotResendTheOthers(t *testing.T) {
	p := newRequestPath(t)
	p.observeMessage = func(message *wire.Message) {
		if message.GetRequest().GetLocate() != nil && len(p.requests) == 1 {
			p.owner.Environment().Admission.Post(admission.Control, func() {
				getFabric(p.owner).Links().GetPeer(p.router.Self).Reply(message, wire.NewResponseMessage(replication.NewRedirect()))
			})
		}
	}
	waitForLocation := p.startRequests(wire.NewLocateRequest())
	p.RunFor(farRTT / 4)
	require.Nil(t, p.startRequests(newAppendRequest(newAppend(2, "second")))()[0].Error)
	require.EqualValues(t, 1, waitForLocation()[0].RedirectCount)
	require.Len(t, p.requests, 3)
}

func TestOverloadedHomeShardCausesNoSearch(t *testing.T) {
	p := newRequestPath(t)
	for _, node := range p.Nodes() {
		exhaustMemory(node)
	}
	p.router.Do(func() {
		getFabric(p.router).Service().Submit("missing", wire.NewLocateRequest(), func(*wire.Response) {})
	})
	p.RunFor(time.Second)
	firstCount := p.lookupCount
	p.RunFor(service.RequestTimeout)
	require.Greater(t, len(p.requests), 10, "the home shard refuses the reads")
	require.Equal(t, firstCount, p.lookupCount)
}

func TestRefusalInsideAMergedAppendAnswersOnlyItsOwnPart(t *testing.T) {
	p := newRequestPath(t)
	p.appendEdits(0, 2, "second", "third")
	editor, responses := p.openSession(distantSite, service.OpenOptions{Editor: true}), make([]*wire.Response, 3)
	editor.node.Do(func() {
		for index, edits := range []*wire.Append{newAppend(1, "first"), newAppend(2, "second", "other bytes"), newAppend(4, "fourth")} {
			edits.ElapsedMs = 1
			editor.Append(edits, func(response *wire.Response) { responses[index] = response })
		}
	})
	for index, response := range p.waitForResponses(responses) {
		require.Equal(t, []uint64{1 << index, 1}, []uint64{response.Acks[0].FirstSeq, uint64(response.Acks[0].Count)})
		require.Equal(t, index == 1, response.Error.GetCode() == wire.ErrorCode_ERROR_CODE_CLIENT_SEQ_REUSED)
	}
	require.Len(t, p.requests[len(p.requests)-2].GetAppend().Edits, 4)
}

func TestRouteWithoutAQuorumWaitsForAVoterInsteadOfPolling(t *testing.T) {
	p := newRequestPath(t)
	partition := p.Isolate(p.listHolders()...)
	waitForResponses := p.startRequests(newAppendRequest(newAppend(2, "second")))
	p.RunFor(3500 * time.Millisecond)
	require.LessOrEqual(t, getFabric(p.router).Statistics().Routing.Lookups, uint64(5))
	partition.Heal()
	owner := getFabric(p.router).Links().GetPeer(p.owner.Self)
	require.True(t, p.RunUntil(time.Minute, func() bool { return !owner.IsOverdue() }))
	returnedAt := p.Now()
	require.Nil(t, waitForResponses()[0].Error)
	require.Less(t, p.Now()-returnedAt, 5*farRTT)
}

func TestUnansweredRequestLeavesTheMemoryBudgetAtItsDeadline(t *testing.T) {
	c, _ := startTransferCluster(t, 4<<10, 1, 300<<10)
	controller := c.listRankedReplicas()[0].Environment().Admission
	c.startDistantMove()
	c.RunFor(time.Second)
	request := newDeleteRequest()
	request.SetElapsed(timeouts.RequestDeadline - farRTT)
	require.True(t, c.submitRequest(1, request).Error.IsRetryable(), "the deletion waits for the move")
	c.RunFor(farRTT)
	require.Zero(t, controller.GetReservedBytes(admission.Read))
}

// markBusy gives node the delay of a busy one, without slowing it.
func markBusy(node *world.Node) {
	node.Do(func() { node.Environment().Admission.SetClientDelay(admission.Read, admission.BusyDelay) })
}

func TestBusyNodeSendsTheEditsOfAnOpenBeforeItsRead(t *testing.T) {
	p := newRequestPath(t)
	markBusy(p.router)
	listener, requestCountAtAck := &recorder{}, 0
	p.router.Do(func() {
		options := service.OpenOptions{DocumentID: documentID, ClientID: "writer", Editor: true, HasEdits: true}
		getFabric(p.router).Service().Open(options, listener).Append(newAppend(2, "second"), func(*wire.Response) {
			requestCountAtAck = len(p.requests)
		})
	})
	p.RunFor(5 * farRTT)
	require.Equal(t, 1, requestCountAtAck)
	require.Equal(t, []string{"first", "second"}, listener.contents)
}

func TestBusyNodeReportsOnlyALastingPartition(t *testing.T) {
	p := newRequestPath(t)
	markBusy(p.router)
	holders := p.listHolders()
	p.Block(func(from, to *world.Node) bool {
		return from == p.router && slices.Contains(holders, to) || to == p.router && slices.Contains(holders, from)
	})
	for _, expected := range []wire.ErrorCode{wire.ErrorCode_ERROR_CODE_UNAVAILABLE, wire.ErrorCode_ERROR_CODE_SITE_ISOLATED} {
		require.Equal(t, expected, p.startRequests(newAppendRequest(newAppend(2, "second")))()[0].Error.GetCode())
	}
}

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

// At the start of the congestion, every node takes itself for isolated.
func TestCongestionCausesFewFailovers(t *testing.T) {
	t.Parallel()
	w := startCongestedSites(t, openConcurrency, 100)
	require.Equal(t, openConcurrency, runOpens(w, openConcurrency, openConcurrency, true))
	var failoverCount uint64
	for _, node := range w.Nodes() {
		failoverCount += getFabric(node).Statistics().Failovers
	}
	require.Less(t, int(failoverCount), openConcurrency/20)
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

// loadNodes gives each of nodes new sessions, and events that wait about 90 ms, for duration.
func (c *cluster) loadNodes(duration time.Duration, nodes ...*world.Node) {
	const period = 100 * time.Millisecond
	for range duration / period {
		for _, node := range nodes {
			node.SetCPUSlowdown(1)
			node.Do(func() {
				getFabric(node).Offload().IsSpilled(0)
				getFabric(node).Service().Open(service.OpenOptions{DocumentID: node.Self.Name, ClientID: c.Now().String(), Editor: true}, &recorder{})
				node.Environment().Clock.AfterFunc(time.Millisecond, func() {})
				node.ChargeCPU(period - 5*time.Millisecond)
			})
			node.Do(func() {})
		}
		c.RunFor(period)
	}
}

func TestNodeThatStaysBusySpillsAndTakesWorkBackSlowly(t *testing.T) {
	c := newCluster(t)
	t.Cleanup(c.Close)
	controller := getFabric(c.Nodes()[0]).Offload()
	isSpillingForNeighbour := func() bool { return getFabric(c.Nodes()[2]).Overlay().PeekSite(getSiteName(0)).IsSpilling(0) }
	c.loadNodes(8*time.Second, c.getSiteNodes(0)...)
	require.True(t, controller.IsSpilled(1<<63))
	require.True(t, isSpillingForNeighbour())

	c.RunFor(30 * time.Second)
	require.InDelta(t, 0.5, controller.GetShare(), 0.05)
	c.RunFor(35 * time.Second)
	require.False(t, controller.IsSpilled(0))
	require.False(t, isSpillingForNeighbour())
}

func TestRegionThatIsBusyAsAWholeSpillsNothing(t *testing.T) {
	c := newCluster(t)
	t.Cleanup(c.Close)
	region := c.Nodes()[:sitesPerArea*nodesPerSite]
	for range 2 {
		c.loadNodes(8*time.Second, region...)
		for _, node := range region {
			require.Zero(t, getFabric(node).Offload().GetShare())
		}
		c.RunFor(5 * time.Second)
	}
}

func TestSpillingEndsAtOnceWhenTheNeighboursBecomeBusy(t *testing.T) {
	c := newCluster(t)
	t.Cleanup(c.Close)
	controller := getFabric(c.Nodes()[0]).Offload()
	c.loadNodes(8*time.Second, c.Nodes()[0])
	require.True(t, controller.IsSpilled(0))
	c.loadNodes(8*time.Second, c.Nodes()[:sitesPerArea*nodesPerSite]...)
	require.False(t, controller.IsSpilled(0))
}
