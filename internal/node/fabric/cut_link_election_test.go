package fabric_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/harness/knownbug"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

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
	t.Run("equal log", func(t *testing.T) { require.NoError(t, checkElectionOfReturningVoter(t, false)) })
	t.Run("shorter log", func(t *testing.T) { knownbug.ExpectFailure(t, checkElectionOfReturningVoter(t, true)) })
}

func checkElectionOfReturningVoter(t *testing.T, missesEdit bool) error {
	const ownerSite, cutSite, stoppedSite, connectedSite = 0, 1, 2, 3
	c := startWithFifthSiteDown(t)
	if !missesEdit {
		c.appendEdits(ownerSite, 2, "b")
		c.RunFor(time.Second)
	}
	isolation := c.Block(func(from, to *world.Node) bool {
		return (c.GetSiteIndex(from) == connectedSite) != (c.GetSiteIndex(to) == connectedSite)
	})
	if missesEdit {
		c.appendEdits(ownerSite, 2, "b")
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
	require.Equal(t, []string{"a", "b", "c"}, c.readEdits(connectedSite, 0))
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
