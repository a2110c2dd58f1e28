package fabric_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/harness/knownbug"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

// journal/bug-only-connected-voter-is-not-elected.md
func TestOnlyVoterThatReachesAQuorumIsElected(t *testing.T) {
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
	knownbug.ExpectFailure(t, symptom)
}
