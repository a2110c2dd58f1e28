package fabric_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/serving/service"
)

// typeDuring sends an edit every 10 ms from a site while action runs, checks that a viewer receives
// each once and in order, and returns the longest wait for an ack.
func (c *cluster) typeDuring(siteIndex int, action func()) (longestWait time.Duration) {
	c.appendEdits(0, 1, strings.Repeat("x", 600<<10))
	editor := c.openSession(siteIndex, service.OpenOptions{Editor: true, After: 1})
	viewer := c.openSession(7, service.OpenOptions{After: 1})
	var expected []string
	ackCount := 0
	for index := range 400 {
		edit := fmt.Sprint(index)
		expected = append(expected, edit)
		c.AfterFunc(time.Duration(index)*10*time.Millisecond, func() {
			sentAt := c.Now()
			editor.node.Do(func() {
				editor.Append(newAppend(uint64(index+2), edit), func(response *wire.Response) {
					require.Nil(c.t, response.Error)
					ackCount++
					longestWait = max(longestWait, c.Now()-sentAt)
				})
			})
		})
	}
	c.RunFor(500 * time.Millisecond)
	action()
	c.RunFor(15 * time.Second)
	require.Equal(c.t, len(expected), ackCount)
	require.Equal(c.t, expected, viewer.contents)
	require.Equal(c.t, expected, editor.contents)
	return longestWait
}

func TestMoveDelaysAnEditByUnderThreeRoundTrips(t *testing.T) {
	c := newCluster(t)
	require.Less(t, c.typeDuring(5, func() { c.moveDocument(5) }), 3*farRTT)
	require.Len(t, c.listHolders(), 3)
	for _, holder := range c.listHolders() {
		require.GreaterOrEqual(t, holder.Index, sitesPerArea*nodesPerSite)
	}
}

func TestFailoverTakesUnderASecond(t *testing.T) {
	for name, injectFault := range map[string]func(*world.Node){
		"crash":     (*world.Node).Crash,
		"pause":     (*world.Node).Pause,
		"hung disk": func(node *world.Node) { node.Disk.SetHung(true) },
		"planned":   func(node *world.Node) { node.Do(getFabric(node).HandOver) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			longestWait := c.typeDuring(3, func() {
				for _, node := range c.getSiteNodes(0) {
					injectFault(node)
				}
			})
			require.Less(t, longestWait, time.Second)
		})
	}
}

func TestClosedDocumentIsRepaired(t *testing.T) {
	for name, injectFault := range map[string]func(*world.Node){
		"destroyed": (*world.Node).Crash,
		"wiped":     func(node *world.Node) { node.Disk.Wipe(); node.Start() },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.appendEdits(0, 1, "a")
			c.RunFor(time.Minute)
			for _, original := range c.listHolders() {
				injectFault(original)
				c.RunFor(45 * time.Second)
				require.Len(t, c.listHolders(), 3)
			}
			require.Equal(t, []string{"a"}, c.readEdits(7, 0))
		})
	}
}

func TestClusterRecoversFromPowerLoss(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "a")
	for _, node := range c.Nodes() {
		node.CutPower()
	}
	for _, node := range c.Nodes() {
		node.Start()
	}
	c.appendEdits(6, 2, "b")
	require.Equal(t, []string{"a", "b"}, c.readEdits(2, 0))
	c.RunFor(5 * time.Second)
	for _, node := range c.Nodes() {
		require.Zero(t, getFabric(node).Statistics().Replication.RecoveringReplicas)
	}
}

func TestDrainedSiteHoldsNothing(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "a")
	for _, node := range c.getSiteNodes(0) {
		setLocalDraining(node, true)
	}
	c.RunFor(30 * time.Second)
	for _, node := range c.getSiteNodes(0) {
		require.Zero(t, getFabric(node).Statistics().Replication.StoredReplicas)
	}
	require.Equal(t, []string{"a"}, c.readEdits(0, 0))
}

func TestRequestKeepsItsDeadlineWhenTheRoutingNodeFails(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "a")
	holders := c.listHolders()
	routingIndex := holders[0].Index % nodesPerSite
	for _, holder := range holders {
		holder.Crash()
	}
	c.AfterFunc(4*time.Second, c.getSiteNodes(5)[routingIndex].Crash)
	gateway := c.getSiteNodes(5)[1-routingIndex]
	var failure *wire.Error
	gateway.Do(func() {
		request := &wire.Request{Operation: &wire.Request_Append{Append: newAppend(2, "b")}}
		getFabric(gateway).Service().Submit(documentID, request, func(response *wire.Response) { failure = response.Error })
	})
	c.RunFor(service.RequestTimeout + 100*time.Millisecond)
	require.True(t, failure.IsRetryable())
}

func TestDeletionWaitsForAMoveInProgress(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "a")
	owner := c.listHolders()[0]
	move := &wire.Request{Operation: &wire.Request_Move{Move: &wire.Move{Site: getSiteName(4)}}}
	owner.Do(func() { getFabric(owner).Service().Submit(documentID, move, func(*wire.Response) {}) })
	require.True(t, c.RunUntil(time.Second, func() bool { return getFabric(owner).Statistics().Migration.ActiveMoves == 1 }))

	startedAt := c.Now()
	require.Nil(t, c.submitRequest(0, &wire.Request{Operation: &wire.Request_Delete{Delete: &wire.Delete{}}}).Error)
	require.Less(t, c.Now()-startedAt, 8*farRTT)
	require.EqualValues(t, 1, getFabric(owner).Statistics().Migration.CompletedMoves)
	require.True(t, c.RunUntil(10*time.Second, func() bool { return len(c.listHolders()) == 0 }))
}
