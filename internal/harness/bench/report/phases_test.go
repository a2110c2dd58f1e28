package report

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/harness/bench/result"
)

func TestPhaseCountsUsageUntilMostHostsHaveFinished(t *testing.T) {
	start := time.Unix(1000, 0)
	var hosts []result.HostPhase
	for index, seconds := range []float64{100, 10, 10, 10, 10, 10, 20, 20, 20, 20} {
		hosts = append(hosts, result.HostPhase{
			Name: "load", HostIndex: index, StartedAt: start, EndedAt: start.Add(time.Duration(seconds) * time.Second),
			HostUsage: result.HostUsage{NodeSeconds: seconds, IdleSeconds: seconds},
		})
	}
	phases := buildPhases(hosts)
	require.Len(t, phases, 1)
	phase := phases[0]
	require.Equal(t, []Number{10, 20, 100}, []Number{phase.HalfSeconds, phase.MostSeconds, phase.LastSeconds})
	require.Equal(t, result.HostUsage{NodeSeconds: 150, IdleSeconds: 150}, phase.Usage)
	require.Equal(t, Number(100), phase.WaitSeconds)
	require.Equal(t, 0, phase.Hosts[9].HostIndex)
}
