package simulation

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/knownbug"
	"github.com/bivane/fabric/internal/harness/simulation/testbed"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/serving/service"
)

// newScriptWithSlowTransfer returns a document whose snapshot needs about 12 s for each link.
func newScriptWithSlowTransfer(t *testing.T) *script {
	s := newScript(t, func(config *clusterConfig) { config.world.BytesPerSecond = largeSnapshotBytes / 12 })
	s.largeSnapshotSeqs = []uint64{1}
	s.writeSnapshot(s.getNode("A"), 1)
	s.runFor(time.Minute)
	s.writeAt("A")
	// On a cold link, the first chunks would delay the probes on the control connection.
	s.getNode("A").Do(func() { getFabric(s.getNode("A")).Links().GetPeer(s.getNode("X").Self).PrepareBulk() })
	s.runFor(time.Second)
	return s
}

// requireReadAnswer reads at site, and requires a page or an error within the time of I10. onStart runs after the request is sent.
func (s *script) requireReadAnswer(site string, onStart func()) (response *wire.Response) {
	s.t.Helper()
	request := &wire.Request{Operation: &wire.Request_Read{Read: &wire.Read{}}}
	testbed.ConnectTo(s.getNode(site)).Submit(s.id, request, func(answer *wire.Response) {
		require.Nil(s.t, response, "the read has two answers")
		response = answer
	})
	onStart()
	require.True(s.t, s.RunUntil(service.RequestTimeout, func() bool { return response != nil }), "the read has no answer")
	return response
}

func TestDeferredOpenKeepsItsDeadline(t *testing.T) {
	s := newScript(t)
	for _, node := range s.getNodes("ABC") {
		s.injected.addActiveFault(node.Resume)
		node.Pause()
	}
	s.getNode("G").KeepBusy(150 * time.Millisecond)
	s.runFor(time.Second)
	require.True(t, s.getNode("G").Environment().Admission.IsBusy())
	listener := &errorListener{}
	testbed.ConnectTo(s.getNode("G")).CallService(func(fabric service.Service) {
		// The edit is never answered, so the read is deferred for as long as it can be.
		fabric.Open(service.OpenOptions{DocumentID: s.id, ClientID: "deferred", Editor: true, HasEdits: true}, listener)
	})
	require.True(t, s.RunUntil(service.RequestTimeout, func() bool { return listener.failure != nil }), "the open has no answer")
	require.True(t, listener.failure.IsRetryable())
}

// errorListener keeps the first error of a session.
type errorListener struct {
	service.Listener
	failure *wire.Error
}

func (l *errorListener) HandleError(failure *wire.Error) { l.failure = failure }

func TestInterruptedTransferDoesNotRestartTheDeadline(t *testing.T) {
	s := newScriptWithSlowTransfer(t)
	response := s.requireReadAnswer("X", func() {
		s.AfterFunc(2*time.Second, func() { s.injected.addActiveFault(pauseFault.inject(s.injected, s.getNodes("ABC"))) })
	})
	require.True(t, response.Error.IsRetryable())
}

func TestRetriesOfAReadShareOneSlowTransfer(t *testing.T) {
	s := newScriptWithSlowTransfer(t)
	sentBytes := s.getNode("A").SentBytes
	response := s.requireReadAnswer("X", func() {})
	require.True(t, response.Error.IsRetryable())
	for attemptCount := 1; response.Error != nil; attemptCount++ {
		require.Less(t, attemptCount, 8)
		s.runFor(time.Second)
		response = s.requireReadAnswer("X", func() {})
	}
	require.GreaterOrEqual(t, len(response.Page.Snapshot.Data), largeSnapshotBytes/2)
	require.Less(t, s.getNode("A").SentBytes-sentBytes, largeSnapshotBytes*3/2)
}

func newInterimRead() *wire.Request {
	return &wire.Request{AcceptsInterim: true, Operation: &wire.Request_Read{Read: &wire.Read{}}}
}

// startSlowRead requires an interim response within the time of I10. Its result is nil until the answer.
func (s *script) startSlowRead() (getResponse func() *wire.Response) {
	var response *wire.Response
	hasInterim := false
	testbed.ConnectTo(s.getNode("X")).Submit(s.id, newInterimRead(), func(answer *wire.Response) {
		require.Nil(s.t, response, "a response follows the answer")
		if hasInterim = true; !answer.IsInterim {
			response = answer
		}
	})
	require.True(s.t, s.RunUntil(service.RequestTimeout, func() bool { return hasInterim }))
	require.Nil(s.t, response)
	return func() *wire.Response { return response }
}

func TestSlowReadSucceedsAlthoughItsSnapshotIsReplaced(t *testing.T) {
	s := newScriptWithSlowTransfer(t)
	getResponse := s.startSlowRead()
	s.writeSnapshot(s.getNode("A"), s.group.Seq())
	require.True(t, s.RunUntil(time.Minute, func() bool { return getResponse() != nil }))
	require.Nil(t, getResponse().Error, "with a snapshot before each retry, no retry would ever succeed")
	require.EqualValues(t, 1, getResponse().Page.Snapshot.Seq)
	require.Equal(t, s.group.Seq(), s.getReplica("A").StateMachine().(interface{ SnapshotSeq() uint64 }).SnapshotSeq())
}

func TestSlowReadIsRefusedOnceNoChunkArrives(t *testing.T) {
	s := newScriptWithSlowTransfer(t)
	getResponse := s.startSlowRead()
	s.runFor(2 * time.Second)
	require.Nil(t, getResponse())
	s.injected.addActiveFault(pauseFault.inject(s.injected, s.getNodes("ABC")))
	// The chunks in flight arrive within a second.
	require.True(t, s.RunUntil(service.RequestTimeout+time.Second, func() bool { return getResponse() != nil }))
	require.True(t, getResponse().Error.IsRetryable())
}

func TestSubscriberIsToldOfAnEditThatASlowLinkDelays(t *testing.T) {
	// The smaller edit is pushed. The larger one is announced, and the session reads it.
	for name, editBytes := range map[string]int{"push": 400 << 10, "read": 600 << 10} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, func(config *clusterConfig) {
				config.nodeCounts[len(config.nodeCounts)-1], config.world.BytesPerSecond = 2, 40<<10
			})
			subscribers := &workload{cluster: s.cluster}
			for _, node := range s.getNodes("Z") {
				subscribers.clients = append(subscribers.clients, s.addClient(viewerClient, func() *world.Node { return node }))
			}
			s.runUntil(func() bool { return subscribers.checkCaughtUp() == nil })
			s.connectClient(httpClient, "A").submitEdits(1, editBytes)
			require.True(t, s.RunUntil(time.Minute, func() bool { return s.group.Seq() == 2 }))
			s.runFor(service.RequestTimeout)
			for _, subscriber := range subscribers.clients {
				require.EqualValues(t, 1, subscriber.reader.Position())
				require.True(t, subscriber.isStalled, "the subscriber has received no error")
			}
			s.RunUntil(2*time.Minute, func() bool { return subscribers.checkCaughtUp() == nil })
			require.NoError(t, subscribers.checkCaughtUp())
			s.requireNoViolation()
		})
	}
}

func TestStarvedNodeTellsItsSubscriber(t *testing.T) {
	s := newScript(t)
	subscriber := s.connectClient(viewerClient, "G")
	s.runUntil(func() bool { return subscriber.isOpened })
	s.getNode("G").SetCPUSlowdown(3000)
	// Each handshake takes seconds of the node's CPU.
	for range 30 {
		s.Dial(s.getNode("G"), s.getNode("G"), func() bool { return false }, func(testbed.Connection) {})
	}
	s.runFor(10 * time.Second)
	s.writeAt("A")
	s.runFor(maxSubscriberSilence)
	var symptom error
	if subscriber.reader.Position() < s.group.Seq() && !subscriber.isStalled {
		symptom = fmt.Errorf("the subscriber has had neither the edit nor an error for %v", maxSubscriberSilence)
	}
	knownbug.ExpectFailure(t, symptom)
}

func TestSubscriberBehindAStarvedRouterIsTold(t *testing.T) {
	s := newScript(t, func(config *clusterConfig) { config.nodeCounts[len(config.nodeCounts)-1] = 2 })
	gateway, router := s.getNodes("Z")[0], s.getNodes("Z")[1]
	if ring := getFabric(gateway).Overlay(); ring.RangePeer(ring.LocalSite(), location.Position(s.key)).IsSelf() {
		gateway, router = router, gateway
	}
	subscriber := s.addClient(viewerClient, func() *world.Node { return gateway })
	s.runUntil(func() bool { return subscriber.isOpened })
	router.SetCPUSlowdown(1000)
	// The router handles these more slowly than they arrive, and its busy notices prevent a suspicion.
	owner := s.getNode("A")
	s.repeatEvery(time.Millisecond, func() {
		owner.Do(func() {
			getFabric(owner).Links().GetPeer(router.Self).Send(&wire.Message{Body: &wire.Message_UnreachablePeers{UnreachablePeers: &wire.UnreachablePeers{}}})
		})
	})
	s.runFor(10 * time.Second)
	s.writeAt("A")
	s.runFor(maxSubscriberSilence)
	var symptom error
	if subscriber.reader.Position() < s.group.Seq() && !subscriber.isStalled {
		symptom = fmt.Errorf("the subscriber has had neither the edit nor an error for %v", maxSubscriberSilence)
	}
	knownbug.ExpectFailure(t, symptom)
}

// startLargeWrite returns the response to a snapshot of 8 MiB, which is nil until the answer.
func (s *script) startLargeWrite(site string) (getResponse func() *wire.Response) {
	var response *wire.Response
	s.largeSnapshotSeqs = []uint64{1}
	request := &wire.Request{Operation: &wire.Request_Snapshot{Snapshot: &wire.Snapshot{Seq: 1, Data: make([]byte, 8<<20)}}}
	testbed.ConnectTo(s.getNode(site)).Submit(s.id, request, func(answer *wire.Response) { response = answer })
	return func() *wire.Response { return response }
}

func TestLargeWriteIsAnsweredWithinTheRequestTimeout(t *testing.T) {
	for _, test := range []struct{ pausedSites, entrySite string }{{"ABC", "X"}, {"AB", "X"}, {"BC", "X"}, {"BC", "A"}} {
		t.Run(test.pausedSites+" from "+test.entrySite, func(t *testing.T) {
			s := newScript(t)
			s.injected.addActiveFault(pauseFault.inject(s.injected, s.getNodes(test.pausedSites)))
			getResponse := s.startLargeWrite(test.entrySite)
			require.True(t, s.RunUntil(service.RequestTimeout, func() bool { return getResponse() != nil }), "the snapshot has no answer")
			require.True(t, getResponse().Error.IsRetryable())
		})
	}
}

// The gateway reports the progress of such a write.
func TestLargeWriteOnASlowLinkFinishesAfterTheDeadline(t *testing.T) {
	s := newScript(t, func(config *clusterConfig) { config.world.BytesPerSecond = 5 << 19 })
	getResponse := s.startLargeWrite("X")
	hasAnswer := func() bool { return getResponse() != nil }
	require.False(t, s.RunUntil(service.RequestTimeout, hasAnswer))
	require.True(t, s.RunUntil(service.RequestTimeout, hasAnswer))
	require.Nil(t, getResponse().Error)
}

func TestLargeWriteSucceedsOnAVerySlowLink(t *testing.T) {
	// Z has two nodes, one of which passes the request to the other. A is the owner, and B a follower.
	for _, entry := range []struct {
		site      string
		nodeIndex int
	}{{"Z", 0}, {"Z", 1}, {"A", 0}, {"B", 0}} {
		for name, test := range map[string]struct {
			bytesPerSecond int
			request        *wire.Request
		}{
			"snapshot": {512 << 10, &wire.Request{Operation: &wire.Request_Snapshot{Snapshot: &wire.Snapshot{Seq: 1, Data: make([]byte, 8<<20)}}}},
			"edit":     {128 << 10, newLargeAppend(2 << 20)},
			"attached": {96 << 10, newLargeAppend(400 << 10)},
		} {
			t.Run(fmt.Sprint(name, entry), func(t *testing.T) {
				s := newScript(t, func(config *clusterConfig) {
					config.nodeCounts[len(config.nodeCounts)-1], config.world.BytesPerSecond = 2, test.bytesPerSecond
				})
				s.largeSnapshotSeqs = []uint64{1}
				var response *wire.Response
				testbed.ConnectTo(s.getNodes(entry.site)[entry.nodeIndex]).Submit(s.id, test.request, func(answer *wire.Response) { response = answer })
				require.True(t, s.RunUntil(2*time.Minute, func() bool { return response != nil }))
				require.Nil(t, response.Error, response.Error.GetMessage())
			})
		}
	}
}

func newLargeAppend(sizeBytes int) *wire.Request {
	edits := &wire.Append{ClientId: "large", FirstClientSeq: 1, Edits: [][]byte{make([]byte, sizeBytes)}}
	return &wire.Request{Operation: &wire.Request_Append{Append: edits}}
}

func TestSlowLargeWriteOutlastsAMoveAfterItsDeadline(t *testing.T) {
	s := newScript(t)
	viewer := s.connectClient(viewerClient, "X")
	s.runUntil(func() bool { return viewer.isOpened })
	s.writeAt("X")
	s.getNode("X").Uplink = &world.Uplink{BytesPerSecond: 256 << 10}
	var response *wire.Response
	testbed.ConnectTo(s.getNode("X")).Submit(s.id, newLargeAppend(3<<20), func(answer *wire.Response) { response = answer })
	s.runFor(8 * time.Second)
	s.moveTo("A", "DEF")
	s.writeAt("D")
	require.True(t, s.RunUntil(time.Minute, func() bool { return response != nil }))
	require.Nil(t, response.Error, response.Error.GetMessage())
}

func TestLargeWriteIsRefusedOnceItsProgressStops(t *testing.T) {
	hangDisk := func(node *world.Node) { node.Disk.SetHung(true) }
	for name, test := range map[string]struct {
		entrySite, faultySites string
		faultTime              time.Duration
		injectFault            func(*world.Node)
	}{
		"pause in the transfer":            {"X", "ABC", 10 * time.Second, (*world.Node).Pause},
		"pause in the replication":         {"X", "BC", 30 * time.Second, (*world.Node).Pause},
		"hung disks in the replication":    {"X", "BC", 30 * time.Second, hangDisk},
		"hung disks for an owner's client": {"A", "BC", 12 * time.Second, hangDisk},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, func(config *clusterConfig) { config.world.BytesPerSecond = 384 << 10 })
			getResponse := s.startLargeWrite(test.entrySite)
			hasAnswer := func() bool { return getResponse() != nil }
			require.False(t, s.RunUntil(test.faultTime, hasAnswer))
			for _, node := range s.getNodes(test.faultySites) {
				test.injectFault(node)
			}
			require.True(t, s.RunUntil(3*service.RequestTimeout, hasAnswer))
			require.True(t, getResponse().Error.IsRetryable())
		})
	}
}

func TestSlowReadThatAcceptsAnInterimResponseIsRefusedWithoutProgress(t *testing.T) {
	s := newScriptWithSlowTransfer(t)
	var first *wire.Response
	testbed.ConnectTo(s.getNode("X")).Submit(s.id, newInterimRead(), func(answer *wire.Response) { first = cmp.Or(first, answer) })
	s.AfterFunc(2*time.Second, func() { s.injected.addActiveFault(pauseFault.inject(s.injected, s.getNodes("ABC"))) })
	require.True(t, s.RunUntil(service.RequestTimeout, func() bool { return first != nil }))
	require.True(t, first.Error.IsRetryable())
}

func TestRangesOfASnapshotAreReadFromTheCacheOrAnyReplica(t *testing.T) {
	s := newScript(t)
	s.largeSnapshotSeqs = []uint64{1}
	s.writeSnapshot(s.getNode("A"), 1)
	s.runFor(5 * time.Second)
	page := s.requireReadAnswer("X", func() {}).Page
	readRange := func(site string, offset int) *wire.Response {
		read := &wire.ReadRange{SnapshotIndex: page.SnapshotIndex, SnapshotSeq: 1, Offset: uint64(offset)}
		return s.Submit(s.getNode(site), s.id, &wire.Request{HistoryId: page.HistoryId, Operation: &wire.Request_ReadRange{ReadRange: read}})
	}
	// X has the snapshot in its cache, B in its replica, and Z nowhere.
	for _, site := range []string{"X", "B", "Z"} {
		var data []byte
		for len(data) < len(page.Snapshot.Data) {
			response := readRange(site, len(data))
			require.Nil(t, response.Error)
			data = append(data, response.RangeData...)
		}
		require.Equal(t, page.Snapshot.Data, data)
		require.NotNil(t, readRange(site, len(data)).Error)
	}

	s.writeAt("A")
	s.writeSnapshot(s.getNode("A"), 2)
	s.runFor(2 * time.Minute)
	require.Equal(t, wire.ErrorCode_ERROR_CODE_EXPECTED_SEQ_MISMATCH, readRange("Z", 0).Error.GetCode())
}
