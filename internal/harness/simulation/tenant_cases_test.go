package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/testbed"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/host/admission"
)

const floodingTenant, otherTenant admission.Tenant = 1, 2

// repeatRequest keeps one request of tenant in progress at node, and passes the latency of each success to record.
func (s *script) repeatRequest(node *world.Node, tenant *admission.Tenant, record func(time.Duration)) {
	request, sentAt := wire.NewLocateRequest(), s.Now()
	request.Tenant = uint32(*tenant)
	testbed.ConnectTo(node).Submit(s.id, request, func(response *wire.Response) {
		if response.Error == nil {
			record(s.Now() - sentAt)
		}
		s.AfterFunc(time.Millisecond, func() { s.repeatRequest(node, tenant, record) })
	})
}

func TestOwnerLimitsATenantThatFloodsItThroughOtherSites(t *testing.T) {
	require.NoError(t, checkFloodedOwner(t, 3, 1000))
}

func TestOwnerLimitsAFloodWhoseRequestsItMustRefuse(t *testing.T) {
	for _, test := range []struct {
		cpuSlowdown     float64
		requestsPerSite int
	}{{3, 3000}, {10, 1000}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) { require.NoError(t, checkFloodedOwner(t, test.cpuSlowdown, test.requestsPerSite)) })
	}
}

func TestOwnerLimitsAFloodThroughAnotherNodeOfItsSite(t *testing.T) {
	s := newScript(t, func(config *clusterConfig) { config.nodeCounts[5] = 2 })
	nodes := s.getNodes("A")
	if getFabric(nodes[0]).Engine().Find(s.key) == nil {
		slices.Reverse(nodes)
	}
	require.NoError(t, s.checkFlood(nodes[0], nodes[1:], 3, 9000))
}

func TestOwnerLimitsAFloodWhileAFollowerFlaps(t *testing.T) {
	for _, cpuSlowdown := range []float64{3, 10} {
		t.Run(fmt.Sprint(cpuSlowdown), func(t *testing.T) {
			const outageDuration, flapInterval = 1500 * time.Millisecond, 2 * time.Second
			s, outageCount := newScript(t), 0
			owner, follower := s.getNode("A"), s.getNode("C")
			var flap func()
			flap = func() {
				heal := s.Isolate(follower).Heal
				s.AfterFunc(outageDuration, func() {
					if !getFabric(owner).Links().GetPeer(follower.Self).IsAvailable() {
						outageCount++
					}
					heal()
				})
				s.AfterFunc(flapInterval, flap)
			}
			flap()
			require.NoError(t, s.checkFlood(owner, s.getNodes("DEF"), cpuSlowdown, 1000))
			require.GreaterOrEqual(t, outageCount, 4, "outages that the owner has noticed")
		})
	}
}

func checkFloodedOwner(t *testing.T, cpuSlowdown float64, requestsPerSite int) error {
	s := newScript(t)
	return s.checkFlood(s.getNode("A"), s.getNodes("DEF"), cpuSlowdown, requestsPerSite)
}

// checkFlood returns an error if a flood, which enters at idle nodes, delays another tenant's requests at owner.
func (s *script) checkFlood(owner *world.Node, entryNodes []*world.Node, cpuSlowdown float64, requestsPerNode int) (symptom error) {
	const maxAddedDelay = 20 * time.Millisecond
	t := s.t
	owner.SetCPUSlowdown(cpuSlowdown)
	var latencies []time.Duration
	tenant, floodCount := floodingTenant, 0
	measureLatency := func() time.Duration {
		s.runFor(time.Second)
		latencies, floodCount = nil, 0
		s.runFor(3 * time.Second)
		slices.Sort(latencies)
		return latencies[len(latencies)*99/100]
	}
	s.repeatRequest(s.getNode("B"), new(otherTenant), func(latency time.Duration) { latencies = append(latencies, latency) })
	normalLatency := measureLatency()
	for range requestsPerNode {
		for _, node := range entryNodes {
			s.repeatRequest(node, &tenant, func(time.Duration) { floodCount++ })
		}
	}
	limitedLatency := measureLatency()
	limitedCount := floodCount
	if addedDelay := limitedLatency - normalLatency; addedDelay >= maxAddedDelay {
		symptom = fmt.Errorf("the flood adds %v to the p99 of another tenant", addedDelay)
	}

	t.Logf("the flood adds %v, and has %d answers", limitedLatency-normalLatency, limitedCount)

	tenant = admission.NoTenant
	require.Greater(t, measureLatency()-normalLatency, maxAddedDelay, "the flood must saturate the owner")
	if symptom == nil && limitedCount <= floodCount/5 {
		symptom = fmt.Errorf("the flooding tenant had %d answers, and %d without a limit", limitedCount, floodCount)
	}
	require.True(t, getFabric(owner).Engine().Find(s.key).IsOwner())
	return symptom
}
