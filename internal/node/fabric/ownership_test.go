package fabric_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/placement/repair"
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

// The document moves from site 0 to site 4. The editor is at the old owner, beside it, at the new
// owner, or beside that without a replica.
func TestEditWaitsAtMostThreeRTTsInAHandover(t *testing.T) {
	const editCount = 200
	for _, entrySite := range []int{0, 3, 4, 7} {
		t.Run(fmt.Sprint("entry site ", entrySite), func(t *testing.T) {
			c := newCluster(t)
			c.rttStep = 200 * time.Microsecond
			c.RunFor(30 * time.Second)
			c.appendEdits(0, 1, "first")
			editor := c.openSession(entrySite, service.OpenOptions{ClientID: "writer", Editor: true})
			var ackCount int
			var maxLatency time.Duration
			for index := range editCount {
				c.AfterFunc(time.Duration(index)*nearRTT, func() {
					sentAt := c.Now()
					editor.node.Do(func() {
						editor.Append(newAppend(uint64(index+2), "edit"), func(response *wire.Response) {
							require.Nil(t, response.Error)
							ackCount++
							maxLatency = max(maxLatency, c.Now()-sentAt)
						})
					})
				})
			}
			c.moveDocument(4)
			require.Less(t, ackCount, editCount, "the move must end while the editor types")
			require.True(t, c.RunUntil(5*time.Second, func() bool { return ackCount == editCount }))
			require.Less(t, c.listHolders()[2].Index, 7*nodesPerSite, "site 7 must hold no replica")
			require.LessOrEqual(t, maxLatency, 3*farRTT+20*time.Millisecond)
		})
	}
}

func (c *cluster) waitUntilClosed(owner *world.Node) {
	require.True(c.t, c.RunUntil(time.Minute, func() bool { return getFabric(owner).Engine().Find(location.DocumentKey(documentID)) == nil }))
	c.RunFor(10 * time.Second)
}

// measureOpenAndEdit returns the time until a new session at node is open and has the ack of request.
func (c *cluster) measureOpenAndEdit(node *world.Node, request *wire.Append) (time.Duration, *wire.Ack) {
	startedAt, session := c.Now(), &recorder{}
	var response *wire.Response
	node.Do(func() {
		session.Session = getFabric(node).Service().Open(service.OpenOptions{DocumentID: documentID, ClientID: "writer", Editor: true}, session)
		session.Append(request, func(result *wire.Response) { response = result })
	})
	require.True(c.t, c.RunUntil(time.Minute, func() bool { return response != nil && session.isOpened }))
	require.Nil(c.t, response.Error)
	node.Do(session.Close)
	return c.Now() - startedAt, response.Acks[0]
}

func TestClosedDocumentOpensAndCommitsInOneRoundTrip(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "a")
	replicas := c.listRankedReplicas()
	c.RunFor(time.Second)
	openDuration, previous := c.measureOpenAndEdit(replicas[0], newAppend(2, "b"))
	c.waitUntilClosed(replicas[0])
	replicas[2].Crash()
	replicas[2].Start()
	c.RunFor(15 * time.Second)

	closedDuration, ack := c.measureOpenAndEdit(replicas[0], newAppend(3, "c"))
	require.Less(t, closedDuration, openDuration*11/10)
	require.Equal(t, previous.Epoch, ack.Epoch)

	c.waitUntilClosed(replicas[0])
	require.Subset(t, c.appendEdits(0, 3, "c")[0].StoredAt, ack.StoredAt, "the ack of a retry")
}

func TestFollowersOfAnIdleOpenDocumentClose(t *testing.T) {
	c := newCluster(t)
	session, key := c.openSession(0, service.OpenOptions{Editor: true}), location.DocumentKey(documentID)
	epoch := c.appendEdits(0, 1, "a")[0].Epoch
	replicas := c.listRankedReplicas()
	for clientSeq := range uint64(2) {
		c.RunFor(40 * time.Second)
		require.True(t, getFabric(replicas[0]).Engine().Find(key).IsOwner())
		for _, follower := range replicas[1:] {
			engine := getFabric(follower).Engine()
			require.Nil(t, engine.Find(key))
			require.False(t, engine.Catalog().FindState(key).HasTail)
		}
		require.Equal(t, epoch, c.appendEdits(0, 2+clientSeq, "b")[0].Epoch)
	}
	c.RunFor(40 * time.Second)
	replicas[0].Crash()
	c.appendEdits(1, 4, "c")
	require.Equal(t, []string{"a", "b", "b", "c"}, c.readEdits(1, 0))
	require.Nil(t, session.failure)
}

func TestOwnerWithAnOldDiskDoesNotResumeItsTerm(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "a")
	owner := c.listRankedReplicas()[0]
	c.waitUntilClosed(owner)
	c.syncDisk(owner)
	image := owner.Disk.CopyImage()
	epoch := c.appendEdits(0, 1, "a")[0].Epoch
	owner.Crash()
	owner.Disk.RollBack(image)
	owner.Start()
	c.RunFor(15 * time.Second)
	require.Greater(t, c.appendEdits(0, 2, "b")[0].Epoch, epoch)
}

func TestReplacedOwnerThatResumesItsTermGivesNoOldAnswer(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "a")
	owner := c.listRankedReplicas()[0]
	c.waitUntilClosed(owner)
	partition := c.Isolate(owner)
	c.appendEdits(1, 2, "b")
	partition.Heal()
	require.Equal(t, []string{"a", "b"}, c.readEdits(0, 0))
}

func TestIdleDocumentClosesEarlyWhileMemoryIsShort(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "a")
	owner, key := c.listRankedReplicas()[0], location.DocumentKey(documentID)
	c.RunFor(8 * time.Second)
	require.NotNil(t, getFabric(owner).Engine().Find(key))
	owner.Environment().Admission.SetMemory(100<<20, 80<<20)
	c.RunFor(3 * time.Second)
	require.Nil(t, getFabric(owner).Engine().Find(key))
}

func TestRetryNamesItsSitesAfterARepairAndAClose(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "a")
	replicas := c.listRankedReplicas()
	replicas[2].Crash()
	c.RunFor(time.Minute)
	c.waitUntilClosed(replicas[0])
	require.GreaterOrEqual(t, len(c.appendEdits(0, 1, "a")[0].StoredAt), 2)
}

func (c *cluster) takeCensus(node *world.Node) (census repair.Census) {
	isDone := false
	node.Do(func() { getFabric(node).TakeCensus(func(result repair.Census) { census, isDone = result, true }) })
	require.True(c.t, c.RunUntil(time.Minute, func() bool { return isDone }))
	return census
}

func TestReplicaThatWasReplacedDuringAnOutageDoesNotCountAsBehind(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "a")
	replaced := c.listRankedReplicas()[2]
	replaced.Crash()
	c.appendEdits(0, 2, "b")
	c.RunFor(time.Minute)
	replaced.Start()
	engine, key := getFabric(replaced).Engine(), location.DocumentKey(documentID)
	require.True(t, c.RunUntil(10*time.Second, func() bool { return !engine.Catalog().HasState(key) && engine.Statistics().RecoveringReplicas == 0 }))
	c.RunFor(time.Second)
	require.Zero(t, engine.CountReplicasBehind())
}

func TestFollowerIsNeededWhileAnotherAwaitsItsState(t *testing.T) {
	for _, hasRestarted := range []bool{true, false} {
		t.Run(fmt.Sprint("hasRestarted=", hasRestarted), func(t *testing.T) {
			c, _ := startTransferCluster(t, 100<<10, 1, 1)
			replicas := c.listRankedReplicas()
			lagging, needed := replicas[1], replicas[2]
			partition := c.Isolate(lagging)
			c.appendEdits(0, 2, "second")
			snapshot := &wire.Snapshot{Seq: 2, Data: make([]byte, 3<<20)}
			require.Nil(t, c.submitRequest(0, &wire.Request{Operation: &wire.Request_Snapshot{Snapshot: snapshot}}).Error)
			c.RunFor(2 * time.Second)
			if hasRestarted {
				lagging.Crash()
				lagging.Start()
			}
			partition.Heal()

			// The transfer takes 30 s, and every other group has recovered after 15 s.
			c.RunFor(15 * time.Second)
			require.Equal(t, 1, c.takeCensus(needed).AtRiskGroups)
			require.Equal(t, 1, c.takeCensus(replicas[0]).UnderReplicatedSplits)
			require.Equal(t, hasRestarted, getFabric(lagging).Engine().CountReplicasBehind() > 0)
			c.RunFor(25 * time.Second)
			require.Zero(t, c.takeCensus(needed).AtRiskGroups)
			require.Zero(t, getFabric(lagging).Engine().CountReplicasBehind())
		})
	}
}

func TestStoppingOwnerHandsOverToAVoterThatHasTheState(t *testing.T) {
	c, _ := startTransferCluster(t, 100<<10, 1, 1)
	replicas := c.listRankedReplicas()
	partition := c.Isolate(replicas[1])
	c.appendEdits(0, 2, "second")
	snapshot := &wire.Snapshot{Seq: 2, Data: make([]byte, 3<<20)}
	require.Nil(t, c.submitRequest(0, &wire.Request{Operation: &wire.Request_Snapshot{Snapshot: snapshot}}).Error)
	c.RunFor(2 * time.Second)
	partition.Heal()
	c.RunFor(5 * time.Second)

	replicas[0].Do(getFabric(replicas[0]).HandOver)
	c.RunFor(5 * time.Second)
	replica := getFabric(replicas[2]).Engine().Find(location.DocumentKey(documentID))
	require.True(t, replica.IsOwner())
	require.Positive(t, c.takeCensus(replicas[0]).AtRiskGroups)
}
