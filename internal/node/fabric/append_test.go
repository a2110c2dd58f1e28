package fabric_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/serving/service"
)

func TestDocumentIsCreatedOnceAndReadEverywhere(t *testing.T) {
	c := newCluster(t)
	require.Equal(t, wire.ErrorCode_ERROR_CODE_NOT_FOUND, c.submitRead(5, 0).Error.GetCode())
	require.True(t, c.submitRequest(1, &wire.Request{Operation: &wire.Request_Create{Create: &wire.Create{}}}).Created)
	require.False(t, c.submitRequest(6, &wire.Request{Operation: &wire.Request_Create{Create: &wire.Create{}}}).Created)
	ack := c.appendEdits(6, 1, "a", "")[0]
	require.Equal(t, "site1", ack.Owner)
	require.GreaterOrEqual(t, len(ack.StoredAt), 2)
	for siteIndex := range 2 * sitesPerArea {
		require.Equal(t, []string{"a", ""}, c.readEdits(siteIndex, 0))
	}
}

func TestEditCostsOneRoundTripAndFourMessages(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "a")
	c.RunFor(10 * time.Second)
	messageCount := 0
	c.OnSend = func(from, to *world.Node, frame *wire.Frame) bool {
		for _, message := range frame.Messages {
			if from.Self.Site != to.Self.Site && message.Key == location.DocumentKey(documentID) {
				messageCount++
			}
		}
		return true
	}
	start := c.Now()
	c.appendEdits(0, 2, "b")
	require.Less(t, c.Now()-start, nearRTT+time.Millisecond)
	c.RunFor(5 * time.Second)
	require.Equal(t, 4, messageCount)
}

func TestSpareVoterCommitsWhenTheNearestOneStalls(t *testing.T) {
	t.Run("RTTs above a sync", func(t *testing.T) { checkSpareVoter(t, newCluster(t), time.Millisecond) })
	t.Run("RTTs below a sync", func(t *testing.T) {
		checkSpareVoter(t, startSites(&cluster{t: t, siteRTT: 200 * time.Microsecond}, 2*sitesPerArea, farRTT), 20*time.Microsecond)
	})
}

func checkSpareVoter(t *testing.T, c *cluster, rttStep time.Duration) {
	c.rttStep = rttStep
	for clientSeq := range uint64(20) {
		c.appendEdits(0, clientSeq+1, "a")
		c.RunFor(time.Second)
	}
	var nearest *world.Node
	var sendTimes []time.Duration
	isStalled := false
	c.OnSend = func(_, to *world.Node, frame *wire.Frame) bool {
		for _, message := range frame.Messages {
			if len(message.GetRaft().GetEntries()) > 0 {
				nearest = cmp.Or(nearest, to)
				sendTimes = append(sendTimes, c.Now())
			}
		}
		return !isStalled || to != nearest
	}
	c.appendEdits(0, 21, "b")
	c.RunFor(time.Second)
	require.Equal(t, 160*time.Millisecond, sendTimes[1]-sendTimes[0])

	isStalled = true
	c.appendEdits(0, 22, "c")
	require.Equal(t, 40*time.Millisecond, sendTimes[3]-sendTimes[2])
}

func TestClosedDocumentLeavesMemoryAndReopens(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "a")
	c.RunFor(40 * time.Second)
	for _, holder := range c.listHolders() {
		require.Nil(t, getFabric(holder).Engine().Find(location.DocumentKey(documentID)))
		require.False(t, getFabric(holder).Engine().Catalog().FindState(location.DocumentKey(documentID)).HasTail)
	}
	start := c.Now()
	require.Equal(t, []string{"a"}, c.readEdits(0, 0))
	require.Less(t, c.Now()-start, 3*nearRTT)
}

func TestRetryNamesTheEpochsThatOrderedItsEdits(t *testing.T) {
	c := newCluster(t)
	first := c.appendEdits(0, 1, "a", "b")[0]
	c.moveDocument(5)
	acks := c.appendEdits(2, 1, "a", "b", "c")
	require.Len(t, acks, 2)
	require.Equal(t, []any{uint64(1), uint32(2), first.Epoch, "site0"}, []any{
		acks[0].FirstSeq, acks[0].Count, acks[0].Epoch, acks[0].Owner,
	})
	require.Equal(t, []any{uint64(3), uint32(1), "site5"}, []any{acks[1].FirstSeq, acks[1].Count, acks[1].Owner})
	require.Equal(t, []string{"a", "b", "c"}, c.readEdits(7, 0))
}

func TestAppendRefusals(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, make([]string, service.ClientWindowSize+1)...)
	conditional := newAppend(service.ClientWindowSize+2, "")
	conditional.ExpectedSeq = new(uint64(1))
	for _, refusal := range []struct {
		request  *wire.Append
		expected wire.ErrorCode
	}{
		{newAppend(1, ""), wire.ErrorCode_ERROR_CODE_ALREADY_APPLIED},
		{newAppend(2, "other"), wire.ErrorCode_ERROR_CODE_CLIENT_SEQ_REUSED},
		{newAppend(service.ClientWindowSize+3, ""), wire.ErrorCode_ERROR_CODE_CLIENT_SEQ_GAP},
		{conditional, wire.ErrorCode_ERROR_CODE_EXPECTED_SEQ_MISMATCH},
	} {
		require.Equal(t, refusal.expected, c.submitAppend(1, refusal.request).Error.GetCode())
	}
	require.Equal(t, uint64(2), c.appendEdits(1, 2, "")[0].FirstSeq)
	require.Len(t, c.readEdits(0, 0), service.ClientWindowSize+1)
}

func TestReadsAfterEverySnapshotPosition(t *testing.T) {
	c := newCluster(t)
	edits := []string{"a", "b", "c", "d", "e", "f"}
	c.appendEdits(0, 1, edits[:3]...)
	c.moveDocument(1)
	c.appendEdits(0, 4, edits[3])
	c.appendEdits(0, 5, edits[4:]...)
	for seq := uint64(1); seq <= 6; seq++ {
		snapshot := &wire.Snapshot{Seq: seq, Data: fmt.Append(nil, "snapshot", seq)}
		require.Nil(t, c.submitRequest(2, &wire.Request{Operation: &wire.Request_Snapshot{Snapshot: snapshot}}).Error)
		c.moveDocument(int(seq))
		require.Equal(t, append([]string{string(snapshot.Data)}, edits[seq:]...), c.readEdits(3, seq-1))
		for after := seq; after < 6; after++ {
			require.Equal(t, edits[after:], c.readEdits(3, after))
		}
	}
	require.Equal(t, uint64(2), c.appendEdits(0, 2, "b")[0].FirstSeq)
}

func TestPausedSubscriberResumesWithoutGap(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "a")
	viewer := c.openSession(6, service.OpenOptions{})
	viewer.isFull = true
	for index, edit := range []string{"b", "c", "d"} {
		c.appendEdits(0, uint64(index+2), edit)
	}
	c.RunFor(time.Second)
	require.Equal(t, []string{"a", "b"}, viewer.contents)
	viewer.isFull = false
	viewer.node.Do(viewer.Resume)
	c.RunFor(time.Second)
	require.Equal(t, []string{"a", "b", "c", "d"}, viewer.contents)
}

func TestDeletionErasesAnOfflineReplica(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "a")
	viewer := c.openSession(6, service.OpenOptions{})
	offline := c.listHolders()[2]
	offline.Crash()
	require.Nil(t, c.submitRequest(5, &wire.Request{Operation: &wire.Request_Delete{Delete: &wire.Delete{}}}).Error)
	c.RunFor(time.Minute)
	offline.Start()
	c.RunFor(10 * time.Second)
	require.Empty(t, c.listHolders())
	require.Equal(t, wire.ErrorCode_ERROR_CODE_DELETED, viewer.failure.GetCode())
	require.Equal(t, wire.ErrorCode_ERROR_CODE_DELETED, c.submitAppend(7, newAppend(2, "b")).Error.GetCode())
}

func TestGapIsRetryableOnlyUntilTheClientResends(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "first")
	editor := c.openSession(5, service.OpenOptions{Editor: true})
	isolation := c.Isolate(c.Nodes()[:sitesPerArea*nodesPerSite]...)
	require.True(t, c.appendInSession(editor, newAppend(3, "")).Error.IsRetryable())
	isolation.Heal()
	c.RunFor(2 * service.RequestTimeout)
	require.Equal(t, []string{"first"}, c.readEdits(5, 0))

	require.True(t, c.appendInSession(editor, newAppend(4, "")).Error.IsRetryable(), "the client may have sent this before it saw the error")
	failure := c.appendInSession(editor, newAppend(3, "", "")).Error
	require.Equal(t, wire.ErrorCode_ERROR_CODE_CLIENT_SEQ_GAP, failure.GetCode())
	require.EqualValues(t, 2, failure.NextClientSeq)
}

func TestAppendsBehindAGapFailTogether(t *testing.T) {
	const appendCount = 150
	c := newCluster(t)
	c.appendEdits(0, 1, "first")
	editor, failureCount := c.openSession(5, service.OpenOptions{Editor: true}), 0
	editor.node.Do(func() {
		for index := range uint64(appendCount) {
			editor.Append(newAppend(3+index, ""), func(response *wire.Response) {
				require.EqualValues(t, 2, response.Error.GetNextClientSeq())
				failureCount++
			})
		}
	})
	c.RunFor(3 * farRTT)
	require.Equal(t, appendCount, failureCount)
}

func TestDeferredAppendKeepsItsDeadline(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "first")
	editor := c.openSession(5, service.OpenOptions{Editor: true})
	heal := c.Isolate(c.Nodes()[:sitesPerArea*nodesPerSite]...).Heal
	var response *wire.Response
	editor.node.Do(func() {
		editor.Append(newAppend(2, ""), func(first *wire.Response) {
			require.Nil(t, first.Error)
			c.AfterFunc(3*nearRTT, func() { c.Isolate(c.Nodes()[:sitesPerArea*nodesPerSite]...) })
		})
		editor.Append(newAppend(4, ""), func(second *wire.Response) { response = second })
	})
	c.AfterFunc(2*farRTT, heal)
	require.True(t, c.RunUntil(service.RequestTimeout+nearRTT, func() bool { return response != nil }))
	require.Equal(t, wire.ErrorCode_ERROR_CODE_UNAVAILABLE, response.Error.GetCode())
}

// startAppendsAtOwner creates the document, and submits edits 2 to 4 at its owner's own node.
func (c *cluster) startAppendsAtOwner(done func(*wire.Response)) (owner *world.Node) {
	c.appendEdits(0, 1, "first")
	c.RunFor(time.Second)
	owner = c.listHolders()[0]
	owner.Do(func() {
		for clientSeq := uint64(2); clientSeq <= 4; clientSeq++ {
			getFabric(owner).Service().Submit(documentID, &wire.Request{Operation: &wire.Request_Append{Append: newAppend(clientSeq, "")}}, done)
		}
	})
	return owner
}

func TestAppendsAtTheOwnerTimeOutOnce(t *testing.T) {
	c, responseCount := newCluster(t), 0
	owner := c.startAppendsAtOwner(func(response *wire.Response) {
		require.Equal(t, wire.ErrorCode_ERROR_CODE_UNAVAILABLE, response.Error.GetCode())
		responseCount++
	})
	for _, isHung := range []bool{true, false} {
		for _, node := range c.Nodes() {
			node.Disk.SetHung(isHung)
		}
		c.RunFor(service.RequestTimeout + nearRTT)
		require.Equal(t, 3, responseCount)
	}
	require.Zero(t, getFabric(owner).Statistics().Routing.PendingRequests)
}

func TestAppendsAtTheOwnerFollowAHandoverInOrder(t *testing.T) {
	c := newCluster(t)
	var seqs []uint64
	owner := c.startAppendsAtOwner(func(response *wire.Response) {
		require.Nil(t, response.Error)
		require.Positive(t, response.RedirectCount)
		seqs = append(seqs, response.Acks[0].FirstSeq)
	})
	owner.Do(getFabric(owner).HandOver)
	c.RunFor(time.Second)
	require.Equal(t, []uint64{2, 3, 4}, seqs)
	require.Zero(t, getFabric(owner).Statistics().Routing.PendingRequests)
}

func TestWindowsOfIdleClientsSurviveSeveralCheckpoints(t *testing.T) {
	const clientCount, editsPerClient = 12, 70
	c := newCluster(t)
	requireAck := func(index uint64) {
		request := newAppend(1+index%editsPerClient, fmt.Sprint(index))
		request.ClientId = fmt.Sprint("writer-", index/editsPerClient)
		response := c.submitAppend(0, request)
		require.Nil(t, response.Error)
		require.Equal(t, index+1, response.Acks[0].FirstSeq)
	}
	for index := range uint64(2 * clientCount * editsPerClient) {
		requireAck(index % (clientCount * editsPerClient))
	}
}

// contender is a closed-loop editor that retries a conditional append as soon as it conflicts.
type contender struct {
	*recorder
	cluster       *cluster
	random        *rand.Rand
	clientID      string
	isConditional bool
	accessRTT     time.Duration
	latencies     []time.Duration
	startedAt     time.Duration
}

func (c *cluster) startContender(index, siteIndex int, accessRTT time.Duration, isConditional bool) *contender {
	editor := &contender{
		cluster: c, random: rand.New(rand.NewPCG(1, uint64(index))),
		clientID: fmt.Sprint(index), isConditional: isConditional, accessRTT: accessRTT,
	}
	editor.recorder = c.openSession(siteIndex, service.OpenOptions{ClientID: editor.clientID, Editor: true})
	editor.startEdit()
	return editor
}

func (e *contender) startEdit() {
	e.startedAt = e.cluster.Now()
	e.sendAttempt()
}

// sendAttempt charges the whole access RTT to the age of the expected seq.
func (e *contender) sendAttempt() {
	request := &wire.Append{ClientId: e.clientID, FirstClientSeq: uint64(len(e.latencies) + 1), Edits: [][]byte{nil}}
	if e.isConditional {
		request.ExpectedSeq = new(uint64(len(e.contents)))
	}
	e.cluster.AfterFunc(e.accessRTT, func() { e.node.Do(func() { e.Append(request, e.handleResponse) }) })
}

func (e *contender) handleResponse(response *wire.Response) {
	const meanThinkTime = 100 * time.Millisecond
	if response.Error != nil {
		require.Equal(e.cluster.t, wire.ErrorCode_ERROR_CODE_EXPECTED_SEQ_MISMATCH, response.Error.Code)
		e.sendAttempt()
		return
	}
	e.latencies = append(e.latencies, e.cluster.Now()-e.startedAt)
	e.cluster.AfterFunc(time.Duration(e.random.ExpFloat64()*float64(meanThinkTime)), e.startEdit)
}

func (e *contender) getPercentile(percent int) time.Duration {
	latencies := slices.Sorted(slices.Values(append(e.latencies, e.cluster.Now()-e.startedAt)))
	return latencies[len(latencies)*percent/100]
}

func TestDistantConditionalEditorIsNotStarved(t *testing.T) {
	for _, isConditional := range []bool{true, false} {
		t.Run(fmt.Sprintf("near editors conditional=%t", isConditional), func(t *testing.T) {
			c := newCluster(t)
			var near *contender
			for index := range 4 {
				near = c.startContender(index, 0, 10*time.Millisecond, isConditional)
			}
			distant := c.startContender(4, 5, 200*time.Millisecond-farRTT, true)
			c.RunFor(time.Minute)
			c.moveDocument(1)
			c.RunFor(time.Minute)
			for _, editor := range []*contender{near, distant} {
				t.Logf("editor %s: %d edits, p50 %v, p99 %v",
					editor.clientID, len(editor.latencies), editor.getPercentile(50), editor.getPercentile(99))
				require.Less(t, editor.getPercentile(99), time.Second)
			}
		})
	}
}

func TestReservationNeedsProgressAndExpires(t *testing.T) {
	c := newCluster(t)
	clientSeq := uint64(0)
	timeAppend := func() time.Duration {
		clientSeq++
		startedAt := c.Now()
		c.appendEdits(0, clientSeq, "x")
		return c.Now() - startedAt
	}
	sendConflict := func(expectedSeq uint64) {
		response := c.submitAppend(5, &wire.Append{ClientId: "distant", FirstClientSeq: 1, Edits: [][]byte{nil}, ExpectedSeq: &expectedSeq})
		require.Equal(t, wire.ErrorCode_ERROR_CODE_EXPECTED_SEQ_MISMATCH, response.Error.GetCode())
	}
	timeAppend()
	for range 3 {
		sendConflict(0)
		require.Less(t, timeAppend(), 2*nearRTT, "a client that does not catch up delays nobody")
	}
	sendConflict(clientSeq - 1)
	require.InDelta(t, float64(farRTT*3/2), float64(timeAppend()), float64(farRTT), "the holder never retries")
	require.Less(t, timeAppend(), 2*nearRTT)
}

func TestGeneratedIDIsRegisteredWithinTheArea(t *testing.T) {
	c := newCluster(t)
	for index, node := range c.Nodes() {
		for number := range 4 {
			stem, startedAt := fmt.Sprint("team/", index, "-", number), c.Now()
			response := c.Submit(node, stem, &wire.Request{Operation: &wire.Request_Create{Create: &wire.Create{CompletesId: true}}})
			require.True(t, response.Created)
			require.Regexp(t, "^"+stem+"[A-Z2-7]{4}$", response.DocumentId)
			// The first ID starts the node's survey.
			require.True(t, number == 0 || c.Now()-startedAt < farRTT, "ID %s took %v", stem, c.Now()-startedAt)
			require.Nil(t, c.Submit(c.Nodes()[len(c.Nodes())-1-index], response.DocumentId, wire.NewLocateRequest()).Error)
			c.RunFor(3 * time.Second)
		}
	}
}

func TestLargeAppendsDoNotEndAReservation(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "x")
	submitConditional := func(expectedSeq uint64) *wire.Error {
		return c.submitAppend(5, &wire.Append{ClientId: "distant", FirstClientSeq: 1, Edits: [][]byte{nil}, ExpectedSeq: &expectedSeq}).Error
	}
	require.NotNil(t, submitConditional(0))
	c.appendEdits(0, 2, "x")
	c.RunFor(time.Second) // The reservation lasts one and a half times this.
	require.NotNil(t, submitConditional(1))
	owner := c.listRankedReplicas()[0]
	for index := range 4 {
		large := &wire.Append{ClientId: fmt.Sprint("large", index), FirstClientSeq: 1, Edits: [][]byte{make([]byte, 3<<20)}}
		owner.Do(func() {
			getFabric(owner).Service().Submit(documentID, newAppendRequest(large), func(*wire.Response) {})
		})
	}
	c.RunFor(time.Second)
	require.Nil(t, submitConditional(2))
}
