package fabric_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/testbed"
	"github.com/bivane/fabric/internal/host/timeouts"
)

// startWithOpenDocuments returns four sites, whose first keeps all documents open.
func startWithOpenDocuments(t *testing.T) *crowdedCluster {
	c := startWithoutMemoryLimit(t, 4)
	c.editAllDocuments(c.owner)
	c.owner.Do(func() {
		for _, id := range c.documentIDs {
			getFabric(c.owner).Engine().Find(location.DocumentKey(id)).Pin()
		}
	})
	c.RunFor(time.Second)
	return c
}

// startWithCrowdedOwner is startWithOpenDocuments whose owner also has 400 appends a second, to a further document.
func startWithCrowdedOwner(t *testing.T) *crowdedCluster {
	c := startWithOpenDocuments(t)
	typedID := "typed"
	for location.HomeShardIndex(location.DocumentKey(typedID)) >= crowdedShardCount {
		typedID += "x"
	}
	appendCount := uint64(0)
	var submitAppend func()
	submitAppend = func() {
		appendCount++
		edit := &wire.Append{ClientId: "typist", FirstClientSeq: appendCount, Edits: [][]byte{{1}}}
		testbed.ConnectTo(c.owner).Submit(typedID, newAppendRequest(edit), func(*wire.Response) {})
		c.AfterFunc(time.Second/400, submitAppend)
	}
	submitAppend()
	return c
}

func TestOwnerWithFewEditsReplacesASilentVoterAtOnce(t *testing.T) {
	c := startWithOpenDocuments(t)
	c.follower.Pause()
	c.RunFor(2 * timeouts.OpenRepair)
	require.NoError(t, c.checkReplicas(c.follower))
}

func TestFewOpenDocumentsReplaceAVoterThatSoonReturns(t *testing.T) {
	c := startWithCrowdedOwner(t)
	spare := c.Nodes()[3]
	c.follower.Pause()
	c.editAllDocuments(c.owner)
	c.RunFor(timeouts.OpenRepair - 2*time.Second)
	require.Greater(t, countDocumentReplicas(spare), 100, "repairs start at OpenRepair")

	c.RunFor(8 * time.Second)
	c.follower.Resume()
	c.RunFor(time.Minute)
	require.Less(t, countDocumentReplicas(spare), crowdedDocumentCount/2)
	require.NoError(t, c.checkReplicas(nil))
}

func TestEveryOpenDocumentReplacesAVoterThatStaysSilent(t *testing.T) {
	c := startWithCrowdedOwner(t)
	c.follower.Pause()
	c.RunFor(timeouts.ClosedRepair + 5*time.Second)
	require.NoError(t, c.checkReplicas(c.follower))
}

func TestDocumentWhoseSilentVoterLacksAnEditIsRepairedFirst(t *testing.T) {
	c := startWithCrowdedOwner(t)
	c.follower.Pause()
	c.RunFor(2 * timeouts.OpenRepair)
	isRepaired := func(id string) bool {
		return getFabric(c.Nodes()[3]).Engine().Catalog().HasState(location.DocumentKey(id))
	}
	editedIDs := slices.DeleteFunc(slices.Clone(c.documentIDs), isRepaired)
	require.Greater(t, len(editedIDs), crowdedDocumentCount/2)
	editedIDs = editedIDs[len(editedIDs)/2:][:20]
	for _, id := range editedIDs {
		require.Nil(t, c.Submit(c.owner, id, newAppendRequest(newAppend(c.editCount+1, "a"))).Error)
	}
	c.RunFor(2 * time.Second)
	require.Empty(t, slices.DeleteFunc(editedIDs, isRepaired))
}

func TestEmptiedVoterOfOpenDocumentsIsReplacedAtOnce(t *testing.T) {
	c := startWithCrowdedOwner(t)
	restartOnEmptyDisk(c.follower)
	c.RunFor(timeouts.OpenRepair)
	require.NoError(t, c.checkReplicas(nil))
}
