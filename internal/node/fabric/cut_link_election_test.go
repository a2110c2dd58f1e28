package fabric_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

// journal/bug-only-connected-voter-is-not-elected.md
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
	deadline := c.Now() + failoverTimeout
	failure := c.submitAppend(connectedSite, newAppend(3, "c")).Error
	for failure != nil && c.Now() < deadline {
		c.RunFor(100 * time.Millisecond)
		failure = c.submitAppend(connectedSite, newAppend(3, "c")).Error
	}
	var symptom error
	if failure != nil {
		symptom = fmt.Errorf("appends still fail after %v at the site that reaches a quorum: %s", failoverTimeout, failure.Message)
	}

	partition.Heal()
	c.RunFor(5 * time.Second)
	c.appendEdits(connectedSite, 3, "c")
	require.Equal(t, []string{"a", "b", "c"}, c.readEdits(connectedSite, 0))
	require.NoError(t, symptom)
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
