package fabric_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/knownbug"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/network/link"
	"github.com/bivane/fabric/internal/serving/routing"
	"github.com/bivane/fabric/internal/serving/service"
)

// measureReopen returns the time to the ack of an edit that a client resends at siteIndex after it
// has left the site that gave it previous.
func (c *cluster) measureReopen(siteIndex int, previous *wire.Ack) time.Duration {
	node, startedAt := c.getSiteNodes(siteIndex)[0], c.Now()
	var response *wire.Response
	node.Do(func() {
		getFabric(node).Service().Open(service.OpenOptions{
			DocumentID: documentID, ClientID: "writer", Editor: true,
			RouteToken: routing.NewToken(previous.Epoch, previous.Owner), SuspectedSite: previous.Owner,
		}, &recorder{}).Append(newAppend(previous.FirstSeq+1, "resent"), func(result *wire.Response) { response = result })
	})
	require.True(c.t, c.RunUntil(time.Minute, func() bool { return response != nil }))
	require.Nil(c.t, response.Error)
	return c.Now() - startedAt
}

func TestClientsSilenceCountsTowardTheSuspicion(t *testing.T) {
	c := newCluster(t)
	ack := c.appendEdits(0, 1, "first")[0]
	entrySite := 1 + 2 + 3 // The site of the area that has neither a replica nor a route.
	for _, holder := range c.listHolders() {
		entrySite -= holder.Index / nodesPerSite
	}
	c.Isolate(c.getSiteNodes(0)...)
	c.RunFor(300 * time.Millisecond)
	require.Less(t, c.measureReopen(entrySite, ack), 250*time.Millisecond)
}

func TestOnlyAnActiveDocumentGetsAnOwnerBeforeItsClientsReturn(t *testing.T) {
	for idleDuration, isElected := range map[time.Duration]bool{time.Second: true, 5 * time.Second: false} {
		t.Run(idleDuration.String(), func(t *testing.T) {
			c := newCluster(t)
			c.appendEdits(0, 1, "first")
			replicas := c.listRankedReplicas()
			c.RunFor(5 * time.Second)
			c.appendEdits(0, 2, "second")
			c.RunFor(idleDuration)
			replicas[0].Crash()
			c.RunFor(500 * time.Millisecond)
			require.Equal(t, isElected, getFabric(replicas[1]).Engine().Find(location.DocumentKey(documentID)).IsOwner())
		})
	}
}

func TestVoterGrantsAPreVoteBeforeItSuspectsTheOwner(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "first")
	replicas := c.listRankedReplicas()
	c.RunFor(20 * time.Second)
	c.appendEdits(0, 2, "second")
	c.RunFor(3 * time.Second)
	getOwnerPeer := func(node *world.Node) *link.Peer { return getFabric(node).Links().GetPeer(replicas[0].Self) }
	c.Isolate(replicas[0])
	replicas[1].Do(getOwnerPeer(replicas[1]).Probe)
	require.True(t, c.RunUntil(time.Second, getOwnerPeer(replicas[1]).IsSuspected))
	candidate := getFabric(replicas[1]).Engine().Find(location.DocumentKey(documentID))
	replicas[1].Do(func() { candidate.AwaitOwner(func() {}) })
	require.True(t, c.RunUntil(time.Second, candidate.IsOwner))
	require.False(t, getOwnerPeer(replicas[2]).IsSuspected())
}

func TestFalseReportLeavesTheOwner(t *testing.T) {
	c := newCluster(t)
	ack := c.appendEdits(0, 1, "first")[0]
	c.RunFor(100 * time.Millisecond)
	owner := c.listHolders()[0]
	owner.Pause()
	c.AfterFunc(180*time.Millisecond, owner.Resume)
	c.measureReopen(1, ack)
	require.Equal(t, ack.Epoch, c.appendEdits(1, 3, "third")[0].Epoch)
}

func TestDistantEditorFailsOverInTwoRoundTrips(t *testing.T) {
	t.Parallel()
	const areaRTT = 250 * time.Millisecond
	c := startClusterWithRTT(t, areaRTT)
	c.appendEdits(0, 1, "first")
	c.openSession(5, service.OpenOptions{Editor: true})
	c.RunFor(time.Second)
	c.Isolate(c.getSiteNodes(0)...)
	startedAt := c.Now()
	c.appendEdits(5, 2, "second")
	require.Less(t, c.Now()-startedAt, 2*areaRTT+300*time.Millisecond)
}

func TestOwnerWithoutQuorumIsReplacedWithinASecond(t *testing.T) {
	for name, entrySite := range map[string]int{"at a voter": 1, "at a site that reaches the owner": 5} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			ack := c.appendEdits(0, 1, "first")[0]
			c.openSession(entrySite, service.OpenOptions{Editor: true})
			c.RunFor(time.Second)
			owners, replicas := c.getSiteNodes(0), c.listReplicaSiteNodes()
			c.Block(func(from, to *world.Node) bool { return slices.Contains(owners, from) && slices.Contains(replicas, to) })
			startedAt := c.Now()
			require.Equal(t, wire.ErrorCode_ERROR_CODE_SITE_ISOLATED, c.submitAppend(0, newAppend(2, "resent")).Error.GetCode())
			c.measureReopen(entrySite, ack)
			require.Less(t, c.Now()-startedAt, 800*time.Millisecond)
		})
	}
}

func TestDeletionSucceedsWhenTheRoutingNodeFailsBeforeItsReply(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "first")
	router := c.getSiteNodes(5)[1]
	c.OnSend = func(_, to *world.Node, frame *wire.Frame) bool {
		if to == router && to.IsRunning() && slices.ContainsFunc(frame.Messages, func(message *wire.Message) bool {
			return message.Key == location.DocumentKey(documentID) && message.GetResponse() != nil
		}) {
			router.Crash()
		}
		return true
	}
	require.Nil(t, c.submitRequest(5, &wire.Request{Operation: &wire.Request_Delete{Delete: &wire.Delete{}}}).Error)
	require.False(t, router.IsRunning())
}

// journal/bugs/only-connected-voter-is-not-elected.md
func TestOnlyVoterThatReachesAQuorumIsElected(t *testing.T) { checkElectionBesideCutLink(t, false) }

func TestOnlyVoterThatReachesAQuorumIsElectedWhileOthersCampaign(t *testing.T) {
	checkElectionBesideCutLink(t, true)
}

// With hasRivals, the voters at both ends of the cut link look for an owner without a pause.
func checkElectionBesideCutLink(t *testing.T, hasRivals bool) {
	const (
		ownerSite, cutSite, stoppedSite, connectedSite = 0, 1, 2, 3
		failoverTimeout                                = 10 * time.Second
	)
	c := startWithFifthSiteDown(t)
	c.appendEdits(ownerSite, 2, "b")
	partition := c.Block(func(from, to *world.Node) bool {
		a, b := c.GetSiteIndex(from), c.GetSiteIndex(to)
		return a == ownerSite && b == cutSite || a == cutSite && b == ownerSite
	})
	c.RunFor(9 * time.Second)
	stopped := c.findSiteHolder(stoppedSite)
	require.Zero(t, c.takeCensus(stopped).AtRiskGroups, "the node is not safe to stop")
	stopped.Crash()
	// The owner steps down before the next request.
	c.RunFor(10 * time.Second)

	if hasRivals {
		repeatElection(c.findSiteHolder(ownerSite))
		repeatElection(c.findSiteHolder(cutSite))
		connected := getFabric(c.findSiteHolder(connectedSite)).Engine()
		require.True(t, c.RunUntil(failoverTimeout, func() bool {
			replica := connected.Find(location.DocumentKey(documentID))
			return replica != nil && replica.IsOwner()
		}), "the voter that reaches a quorum keeps waiting for the campaigns of the others")
	}
	symptom := c.retryThirdAppend(connectedSite, failoverTimeout)

	partition.Heal()
	c.RunFor(5 * time.Second)
	c.appendEdits(connectedSite, 3, "c")
	require.Equal(t, []string{"a", "b", "c"}, c.readEdits(connectedSite, 0))
	require.NoError(t, symptom)
}

func TestOnlyVoterThatReachesAQuorumIsElectedWithAShorterLog(t *testing.T) {
	require.NoError(t, checkElectionOfReturningVoter(t, false))
}

func TestOnlyVoterThatReachesAQuorumIsElectedAfterAMissedSnapshot(t *testing.T) {
	knownbug.ExpectFailure(t, checkElectionOfReturningVoter(t, true))
}

func checkElectionOfReturningVoter(t *testing.T, missesSnapshot bool) error {
	const ownerSite, cutSite, stoppedSite, connectedSite = 0, 1, 2, 3
	c, expected := startWithFifthSiteDown(t), []string{"a", "b", "c"}
	isolation := c.Block(func(from, to *world.Node) bool {
		return (c.GetSiteIndex(from) == connectedSite) != (c.GetSiteIndex(to) == connectedSite)
	})
	c.appendEdits(ownerSite, 2, "b")
	if missesSnapshot {
		snapshot := &wire.Snapshot{Seq: 2, Data: []byte("ab")}
		require.Nil(t, c.submitRequest(ownerSite, &wire.Request{Operation: &wire.Request_Snapshot{Snapshot: snapshot}}).Error)
		expected = []string{"ab", "c"}
		c.RunFor(time.Second)
		c.readEdits(ownerSite, 0) // The followers learn of the commit.
	}
	partition := c.Block(func(from, to *world.Node) bool {
		a, b := c.GetSiteIndex(from), c.GetSiteIndex(to)
		return a == ownerSite && b == cutSite || a == cutSite && b == ownerSite
	})
	c.findSiteHolder(stoppedSite).Crash()
	// The owner steps down before connectedSite returns.
	c.RunFor(10 * time.Second)
	isolation.Heal()
	symptom := c.retryThirdAppend(connectedSite, 20*time.Second)

	partition.Heal()
	c.RunFor(5 * time.Second)
	c.appendEdits(connectedSite, 3, "c")
	require.Equal(t, expected, c.readEdits(connectedSite, 0))
	return symptom
}

func (c *cluster) retryThirdAppend(siteIndex int, timeout time.Duration) error {
	deadline := c.Now() + timeout
	failure := c.submitAppend(siteIndex, newAppend(3, "c")).Error
	for failure != nil && c.Now() < deadline {
		c.RunFor(100 * time.Millisecond)
		failure = c.submitAppend(siteIndex, newAppend(3, "c")).Error
	}
	if failure != nil {
		return fmt.Errorf("appends still fail after %v at the site that reaches a quorum: %s", timeout, failure.Message)
	}
	return nil
}

func repeatElection(node *world.Node) {
	var startAttempt func()
	startAttempt = func() {
		getFabric(node).Engine().Load(location.DocumentKey(documentID)).AwaitOwner(func() {
			node.Environment().Clock.AfterFunc(time.Millisecond, startAttempt)
		})
	}
	node.Do(startAttempt)
}
