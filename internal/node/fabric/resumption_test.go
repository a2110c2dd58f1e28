package fabric_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/serving/service"
)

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
