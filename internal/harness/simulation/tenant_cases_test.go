package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/knownbug"
	"github.com/bivane/fabric/internal/harness/simulation/testbed"
	"github.com/bivane/fabric/internal/host/admission"
)

const floodingTenant, otherTenant admission.Tenant = 1, 2

// repeatRequest keeps one request of tenant in progress at site, and passes the latency of each success to record.
func (s *script) repeatRequest(site string, tenant *admission.Tenant, record func(time.Duration)) {
	request, sentAt := wire.NewLocateRequest(), s.Now()
	request.Tenant = uint32(*tenant)
	testbed.ConnectTo(s.getNode(site)).Submit(s.id, request, func(response *wire.Response) {
		if response.Error == nil {
			record(s.Now() - sentAt)
		}
		s.AfterFunc(time.Millisecond, func() { s.repeatRequest(site, tenant, record) })
	})
}

func TestOwnerLimitsATenantThatFloodsItThroughOtherSites(t *testing.T) {
	require.NoError(t, checkFloodedOwner(t, 3, 1000))
}

func TestOwnerLimitsAFloodWhoseRequestsItMustRefuse(t *testing.T) {
	knownbug.ExpectFailure(t, checkFloodedOwner(t, 3, 3000))
}

// checkFloodedOwner returns an error if a flood, which enters at idle sites, delays another tenant's requests.
func checkFloodedOwner(t *testing.T, cpuSlowdown float64, requestsPerSite int) (symptom error) {
	const maxAddedDelay = 20 * time.Millisecond
	s := newScript(t)
	s.getNode("A").SetCPUSlowdown(cpuSlowdown)
	var latencies []time.Duration
	tenant, floodCount := floodingTenant, 0
	measureLatency := func() time.Duration {
		s.runFor(time.Second)
		latencies, floodCount = nil, 0
		s.runFor(3 * time.Second)
		slices.Sort(latencies)
		return latencies[len(latencies)*99/100]
	}
	s.repeatRequest("B", new(otherTenant), func(latency time.Duration) { latencies = append(latencies, latency) })
	normalLatency := measureLatency()
	for range requestsPerSite {
		for _, site := range []string{"D", "E", "F"} {
			s.repeatRequest(site, &tenant, func(time.Duration) { floodCount++ })
		}
	}
	limitedLatency := measureLatency()
	limitedCount := floodCount
	if addedDelay := limitedLatency - normalLatency; addedDelay >= maxAddedDelay {
		symptom = fmt.Errorf("the flood adds %v to the p99 of another tenant", addedDelay)
	}

	tenant = admission.NoTenant
	require.Greater(t, measureLatency()-normalLatency, maxAddedDelay, "the flood must saturate the owner")
	if symptom == nil && limitedCount <= floodCount/5 {
		symptom = fmt.Errorf("the flooding tenant had %d answers, and %d without a limit", limitedCount, floodCount)
	}
	require.True(t, s.isOwner("A"))
	return symptom
}
