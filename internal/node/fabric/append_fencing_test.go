package fabric_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/serving/service"
)

const lateEntrySite = 5

// listRankedReplicas returns the document's owner and then its other voters.
func (c *cluster) listRankedReplicas() (nodes []*world.Node) {
	response := c.submitRequest(0, &wire.Request{Operation: &wire.Request_Locate{Locate: &wire.Locate{}}})
	for _, member := range location.RankMembers(response.Location.Record) {
		nodes = append(nodes, c.FindNode(member.Node.Address))
	}
	return nodes
}

// submitWithLateAttempt answers request while its first attempt is held on the way to the site's router
// or to the owner. That attempt arrives at the call of release.
func (c *cluster) submitWithLateAttempt(request *wire.Request, isHeldInSite bool) (response *wire.Response, release func()) {
	gateway, router := c.getSiteNodes(lateEntrySite)[0], c.getSiteNodes(lateEntrySite)[1]
	if getFabric(gateway).Overlay().RouterPeer(location.Position(location.DocumentKey(documentID))).IsSelf() {
		gateway, router = router, gateway
	}
	c.readEdits(lateEntrySite, 0)
	sender, receiver := router, c.listRankedReplicas()[0]
	if isHeldInSite {
		sender, receiver = gateway, router
	}
	releaseFrames := sender.HoldConnections(receiver)
	gateway.Do(func() {
		getFabric(gateway).Service().Submit(documentID, request, func(result *wire.Response) { response = result })
	})
	require.True(c.t, c.RunUntil(time.Minute, func() bool { return response != nil }))
	return response, func() {
		releaseFrames()
		c.RunFor(10 * time.Second)
	}
}

func TestAbandonedAttemptHasNoEffectAfterTheFinalAnswer(t *testing.T) {
	newSnapshot := func(seq uint64, data string) *wire.Request {
		return &wire.Request{Operation: &wire.Request_Snapshot{Snapshot: &wire.Snapshot{Seq: seq, Data: []byte(data)}}}
	}
	conditional := &wire.Append{ClientId: "other", FirstClientSeq: 1, Edits: [][]byte{[]byte("late")}, ExpectedSeq: new(uint64(2))}
	refusals := map[wire.ErrorCode]*wire.Request{
		wire.ErrorCode_ERROR_CODE_EXPECTED_SEQ_MISMATCH: {Operation: &wire.Request_Append{Append: conditional}},
		wire.ErrorCode_ERROR_CODE_CLIENT_SEQ_GAP:        {Operation: &wire.Request_Append{Append: newAppend(3, "late")}},
		wire.ErrorCode_ERROR_CODE_SNAPSHOT_BEYOND_END:   newSnapshot(2, "late"),
	}
	for _, isHeldInSite := range []bool{false, true} {
		runCase := func(name string, request *wire.Request, expectedCode wire.ErrorCode, check func(*cluster, func())) {
			t.Run(fmt.Sprintf("%s/isHeldInSite=%t", name, isHeldInSite), func(t *testing.T) {
				c := newCluster(t)
				c.appendEdits(0, 1, "first")
				response, release := c.submitWithLateAttempt(request.CloneVT(), isHeldInSite)
				require.Equal(t, expectedCode, response.Error.GetCode())
				check(c, release)
			})
		}
		for code, request := range refusals {
			runCase(code.String(), request, code, func(c *cluster, release func()) {
				c.appendEdits(0, 2, "second")
				release()
				require.Equal(c.t, []string{"first", "second"}, c.readEdits(0, 0))
			})
		}
		runCase("snapshot", newSnapshot(1, "late"), 0, func(c *cluster, release func()) {
			require.Nil(c.t, c.submitRequest(0, newSnapshot(1, "current")).Error)
			release()
			require.Equal(c.t, []string{"current"}, c.readEdits(0, 0))
		})
		runCase("move", &wire.Request{Operation: &wire.Request_Move{Move: &wire.Move{Site: getSiteName(3)}}}, 0, func(c *cluster, release func()) {
			c.moveDocument(0)
			release()
			require.Equal(c.t, getSiteName(0), c.listRankedReplicas()[0].Self.Site)
		})
	}
}

func TestSnapshotAttemptThatItsRetryOvertakesHasNoEffect(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "first")
	newAttempt := func(data []byte, isRetry bool) *wire.Request {
		return &wire.Request{
			Operation:        &wire.Request_Snapshot{Snapshot: &wire.Snapshot{Seq: 1, Data: data}},
			IsFencedByClient: true, FenceCount: c.readFenceCount(), HasAbandonedAttempt: isRetry,
		}
	}
	stagedData := bytes.Repeat([]byte("A"), 16<<20)
	c.submitInBackground(newAttempt(stagedData, false))
	c.submitInBackground(newAttempt([]byte("late"), true))
	for c.readFenceCount() == 0 {
		c.RunFor(time.Millisecond)
	}
	require.Nil(t, c.submitRequest(0, newAttempt(stagedData, true)).Error)
	c.RunFor(10 * time.Second)
	require.EqualValues(t, len(stagedData), c.submitRequest(0, wire.NewLocateRequest()).Location.SizeBytes)
}

func TestRepeatedAppendNeedsAQuorum(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "first")
	c.Isolate(c.getSiteNodes(0)...)
	require.True(t, c.submitAppend(0, newAppend(1, "first")).Error.IsRetryable())
}

func TestVoterTellsAnIdleOwnerThatItIsDeposed(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "first")
	replicas := c.listRankedReplicas()
	viewer := c.openSession(0, service.OpenOptions{})
	owner, successor := replicas[0], replicas[1]
	cutSites := []string{owner.Self.Site, successor.Self.Site}
	c.Block(func(from, to *world.Node) bool {
		return from.Self.Site != to.Self.Site && slices.Contains(cutSites, from.Self.Site) && slices.Contains(cutSites, to.Self.Site)
	})
	c.RunFor(3 * time.Second)
	for _, node := range c.getSiteNodes(0) {
		node.Pause()
	}
	// A voter that already suspects the owner votes without asking it.
	replicas[2].Do(getFabric(replicas[2]).Links().GetPeer(owner.Self).Probe)
	c.RunFor(700 * time.Millisecond)
	require.Equal(t, successor.Self.Site, c.appendEdits(successor.Index/nodesPerSite, 2, "second")[0].Owner)
	for _, node := range c.getSiteNodes(0) {
		node.Resume()
	}
	c.RunFor(3 * time.Second)
	require.Equal(t, []string{"first", "second"}, viewer.contents)
}

func TestThirdConditionalAttemptSucceedsAmongManyContenders(t *testing.T) {
	const contenderCount = 48
	c := newCluster(t)
	c.appendEdits(0, 1, "first")
	editCounts := make([]uint64, contenderCount)
	var sendAttempt func(index, attemptNumber int, expectedSeq uint64)
	sendAttempt = func(index, attemptNumber int, expectedSeq uint64) {
		require.LessOrEqual(t, attemptNumber, 3)
		node := c.Nodes()[index%len(c.Nodes())]
		edit := &wire.Append{ClientId: fmt.Sprint(index), FirstClientSeq: editCounts[index] + 1, Edits: [][]byte{nil}, ExpectedSeq: &expectedSeq}
		handleResponse := func(response *wire.Response) {
			switch {
			case response.Error == nil:
				editCounts[index]++
				sendAttempt(index, 1, response.Acks[0].FirstSeq)
			case response.Error.IsRetryable():
				sendAttempt(index, attemptNumber, expectedSeq)
			default:
				sendAttempt(index, attemptNumber+1, response.Error.Seq)
			}
		}
		c.AfterFunc(farRTT, func() {
			node.Do(func() {
				getFabric(node).Service().Submit(documentID, &wire.Request{Operation: &wire.Request_Append{Append: edit}}, handleResponse)
			})
		})
	}
	for index := range contenderCount {
		sendAttempt(index, 1, 1)
	}
	c.RunFor(time.Minute)
	require.GreaterOrEqual(t, slices.Min(editCounts), uint64(4))
}

// newSessionRepetition returns the append that a session sends after an attempt without an answer.
func newSessionRepetition(clientSeq uint64, edit string) *wire.Request {
	edits := newAppend(clientSeq, edit)
	edits.PersonId = 1
	return &wire.Request{HasAbandonedAttempt: true, Operation: &wire.Request_Append{Append: edits}}
}

func TestFencedRequestKeepsItsDeadline(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "first")
	c.submitRequest(0, newSessionRepetition(3, "gap"))
	startedAt, wasResent := c.Now(), false
	// The first attempt that arrives is late and fenced, and no later one arrives.
	c.OnSend = func(from, to *world.Node, frame *wire.Frame) bool {
		return from.Self.Site == to.Self.Site || !slices.ContainsFunc(frame.Messages, func(message *wire.Message) bool {
			wasResent = wasResent || message.GetRequest().GetFenceCount() > 0
			return message.GetRequest().GetAppend() != nil && (wasResent || c.Now() < startedAt+2*time.Second)
		})
	}
	require.True(t, c.submitAppend(lateEntrySite, newAppend(2, "second")).Error.IsRetryable())
	require.True(t, wasResent)
	require.Less(t, c.Now()-startedAt, service.RequestTimeout+farRTT)
}

func TestRefusedRepetitionFencesItsAttemptWithoutACachedFenceCount(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "first")
	newRequest := func() *wire.Request { return newSessionRepetition(3, "late") }
	// The first refusal raises the count to 1, which the gateway of the second has not cached.
	for _, siteIndex := range []int{0, lateEntrySite} {
		require.Equal(t, wire.ErrorCode_ERROR_CODE_CLIENT_SEQ_GAP, c.submitRequest(siteIndex, newRequest()).Error.GetCode())
	}
	c.appendEdits(0, 2, "second")
	lateAttempt := newRequest()
	lateAttempt.HasAbandonedAttempt, lateAttempt.IsFencedByClient, lateAttempt.FenceCount = false, true, 1
	require.Equal(t, wire.ErrorCode_ERROR_CODE_FENCED, c.submitRequest(lateEntrySite, lateAttempt).Error.GetCode())
	require.Equal(t, []string{"first", "second"}, c.readEdits(0, 0))
}

func newDeletionRequest() *wire.Request {
	return &wire.Request{Operation: &wire.Request_Delete{Delete: &wire.Delete{}}}
}

// submitWithLostResponse answers request although the response to its first attempt never leaves the site's router.
func (c *cluster) submitWithLostResponse(request *wire.Request) *wire.Response {
	gateway, router := c.getSiteNodes(lateEntrySite)[0], c.getSiteNodes(lateEntrySite)[1]
	if getFabric(gateway).Overlay().RouterPeer(location.Position(location.DocumentKey(documentID))).IsSelf() {
		gateway, router = router, gateway
	}
	router.HoldConnections(gateway)
	return c.Submit(gateway, documentID, request)
}

func TestRepeatedAttemptRecognizesItsOwnEffect(t *testing.T) {
	c := newCluster(t)
	require.True(t, c.submitWithLostResponse(&wire.Request{Operation: &wire.Request_Create{Create: &wire.Create{}}}).Created)
	c.RunFor(5 * time.Second)
	require.Nil(t, c.submitWithLostResponse(newDeletionRequest()).Error)
}

func TestRepeatedAttemptClaimsNoEffectOfAnotherRequest(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "first")
	require.False(t, c.submitWithLostResponse(&wire.Request{Operation: &wire.Request_Create{Create: &wire.Create{}}}).Created)
	c.RunFor(5 * time.Second)
	owner := c.listRankedReplicas()[0]
	for siteIndex := sitesPerArea; siteIndex < 2*sitesPerArea; siteIndex++ {
		c.readEdits(siteIndex, 0)
	}
	require.Nil(t, c.submitRequest(0, newDeletionRequest()).Error)
	c.RunFor(time.Second)
	// A distant site that still routes to the owner gets no answer to its first attempt.
	owner.Pause()
	for siteIndex := sitesPerArea; siteIndex < 2*sitesPerArea; siteIndex++ {
		require.Equal(t, wire.ErrorCode_ERROR_CODE_DELETED, c.submitRequest(siteIndex, newDeletionRequest()).Error.GetCode())
	}
	require.Equal(t, wire.ErrorCode_ERROR_CODE_DELETED, c.submitWithLostResponse(newDeletionRequest()).Error.GetCode())
}
