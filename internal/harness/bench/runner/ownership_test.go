package runner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/harness/bench/faults"
	"github.com/bivane/fabric/internal/harness/bench/scenario"
)

func TestOnlyAFaultAtAReplicaProlongsTheRecoveryFromACrash(t *testing.T) {
	newInjection := func(kind scenario.FaultKind, site int, start, end time.Duration) faults.Injection {
		return faults.Injection{Fault: scenario.Fault{Kind: kind}, Start: start, End: end, Nodes: []faults.Node{{Site: site}}}
	}
	r := &runner{healTimes: make([]time.Duration, 4), injections: []faults.Injection{
		newInjection(scenario.Crash, 0, 0, 10*time.Second),
		newInjection(scenario.Isolate, 1, 5*time.Second, time.Minute),
		newInjection(scenario.ClockSkew, 2, 0, time.Hour),
		newInjection(scenario.Isolate, 3, 20*time.Second, time.Hour),
	}}
	require.Equal(t, time.Minute, r.findRecoveryStart(0, []int{0, 1, 2}))
	require.Equal(t, 10*time.Second, r.findRecoveryStart(0, []int{0, 2, 3}))
}
