package fabric_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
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
