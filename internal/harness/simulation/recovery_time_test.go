package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/emulation/geography"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

// newSparseConfig has six sites on four continents, so that most round trips take 200 to 320 ms.
func newSparseConfig(documentCount int) clusterConfig {
	newSite := func(name, domain string, latitude, longitude float64) geography.Site {
		return geography.Site{Name: name, FailureDomain: domain, Point: geography.Point{Latitude: latitude, Longitude: longitude}}
	}
	sites := []geography.Site{
		newSite("lyon", "fr", 45.8, 4.8), newSite("leeds", "uk", 53.8, -1.6),
		newSite("tokyo", "jp", 35.7, 139.7), newSite("osaka", "jp", 34.7, 135.5),
		newSite("sydney", "au", -33.9, 151.2), newSite("sao-paulo", "br", -23.5, -46.6),
	}
	config := newScriptConfig()
	config.sites, config.nodeCounts, config.documentIDs = geography.NewMap(sites), slices.Repeat([]int{1}, len(sites)), nil
	for index := range documentCount {
		config.documentIDs = append(config.documentIDs, fmt.Sprintf("doc%02d", index))
	}
	return config
}

// writeAll writes to every document at once, through nodes in turn, and returns the longest latency.
func (s *script) writeAll(nodes ...*world.Node) time.Duration {
	start := s.Now()
	var writers []*client
	for index, d := range s.documents {
		writer := d.addClient(httpClient, func() *world.Node { return nodes[index%len(nodes)] })
		writer.submitEdits(1, 0)
		writers = append(writers, writer)
	}
	s.runUntil(func() bool {
		return !slices.ContainsFunc(writers, func(writer *client) bool { return writer.AckedCount() == 0 })
	})
	return s.Now() - start
}

// The limit is too short for replicas that recover one after the other, or that wait for a pass of the sweep.
func TestDistantReplicasRecoverConcurrently(t *testing.T) {
	s := newEmptyScript(t, newSparseConfig(36))
	s.writeAll(s.Nodes()...)
	s.runFor(time.Second)
	s.restartNodes(s.getNodes("lyon osaka sydney")...)
	s.restartOnEmptyDisk(s.getNode("sao-paulo"))
	latency := s.writeAll(s.getNode("tokyo"))
	require.Less(t, latency, 5*time.Second)
}

func TestRemovedNodeIsNoLongerNamedAsObstacle(t *testing.T) {
	s := newScript(t)
	s.destroyNode(s.getNode("C"))
	s.restartNodes(s.getNodes("AB")...)
	s.runFor(3 * time.Second)
	restarted := getFabric(s.getNode("A"))
	require.Contains(t, restarted.Recovery().DescribeProgress().Message, `node "C1"`)
	s.declareLost(s.getNode("C"))
	s.runUntil(func() bool { return restarted.Membership().IsLost(s.getNode("C").Self) })
	require.True(t, s.isRecovering("A"))
	require.NotContains(t, restarted.Recovery().DescribeProgress().Message, `node "C1"`)
}

func TestRecoveredReplicaDoesNotCheckALostLeader(t *testing.T) {
	s := newScript(t)
	s.wipeDisk(s.getNode("A"))
	s.restartNodes(s.getNode("B"))
	isAcknowledged := s.startWrite("B")
	s.runFor(time.Second)
	checkCount := s.countSteps("signal."+wire.SignalKind_SIGNAL_KIND_CHECK_LEADER.String(), "B", "A")
	s.getNode("A").Start()
	s.runUntil(isAcknowledged)
	require.Zero(t, *checkCount)
}

func TestNodeWithoutARecordRedirectsToAnotherVoter(t *testing.T) {
	s := newScript(t)
	var response *wire.Response
	request := &wire.Request{GroupId: s.group.Configuration().GroupId, Operation: &wire.Request_Read{Read: &wire.Read{}}}
	s.sendRequest("X", "Y", request, func(received *wire.Response) { response = received })
	s.runUntil(func() bool { return response != nil })
	require.Equal(t, wire.ErrorCode_ERROR_CODE_REDIRECT, response.Error.GetCode())
	require.True(t, response.IsCutOff)
}

func TestHomeShardReadIsNotRepeatedWhenItsOwnerIsSlow(t *testing.T) {
	s := newEmptyScript(t, newScriptConfig())
	s.writeAt("X")
	s.runFor(3 * time.Second)
	readCount := s.countSteps(stepShardRead, "Z", anySite)
	s.restartNodes(s.getNodes("XYZ")...)
	_, owner, _ := s.runUntilStep(stepShardRead, "Z", anySite)
	owner.Pause()
	s.runFor(700 * time.Millisecond)
	owner.Resume()
	s.runUntil(func() bool { return !s.isRecovering("Z") })
	require.Equal(t, 1, *readCount)
}
