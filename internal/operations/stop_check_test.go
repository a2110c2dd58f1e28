package operations

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
)

func TestCheckStop(t *testing.T) {
	nodes := []*wire.NodeStatus{
		{Name: "paris-1", Site: "paris", FailureDomain: "france", SafeToStop: true},
		{Name: "lille-1", Site: "lille", FailureDomain: "france", SafeToStop: true},
		{Name: "lille-2", Site: "lille", FailureDomain: "france", State: StateUnreachable},
		{Name: "london-1", Site: "london", FailureDomain: "britain", SafeToStop: true},
		{Name: "oxford-1", Site: "oxford", FailureDomain: "britain"},
		{Name: "rome-1", Site: "rome", FailureDomain: "italy", State: StateUnreachable},
	}
	status := &wire.ClusterStatus{Nodes: nodes}
	dependencies := []*wire.StopDependency{
		{Node: "paris-1", VoterNodes: []string{"london-1"}}, {Node: "london-1", VoterNodes: []string{"rome-1"}},
	}
	for name, test := range map[string]struct {
		selection      StopSelection
		expectedReason string
	}{
		"a failure domain with a stopped node": {StopSelection{FailureDomains: []string{"france"}}, ""},
		"sites without a common split":         {StopSelection{Sites: []string{"lille", "london"}}, ""},
		"voters of one split":                  {StopSelection{Sites: []string{"paris"}, Nodes: []string{"london-1"}}, "the same split"},
		"a node that cannot stop alone":        {StopSelection{FailureDomains: []string{"britain"}}, `needs node "oxford-1"`},
		"a node that only others reach":        {StopSelection{Sites: []string{"rome"}}, "did not report"},
	} {
		t.Run(name, func(t *testing.T) {
			check, err := checkStop(test.selection, status, dependencies)
			require.NoError(t, err)
			require.Equal(t, test.expectedReason == "", check.SafeToStop, check.Reasons)
			if !check.SafeToStop {
				require.Contains(t, check.Reasons[0], test.expectedReason)
			}
		})
	}
	_, err := checkStop(StopSelection{Sites: []string{"paris", "pairs"}}, status, dependencies)
	require.ErrorContains(t, err, `no site "pairs"`)
	_, err = checkStop(StopSelection{}, status, dependencies)
	require.ErrorContains(t, err, "at least one")
}

func TestNoStopIsSafeWithALateCensus(t *testing.T) {
	status := &wire.ClusterStatus{Nodes: []*wire.NodeStatus{{Name: "paris-1", CensusLate: true}, {Name: "rome-1", State: StateUnreachable}}}
	check, err := checkStop(StopSelection{Nodes: []string{"rome-1"}}, status, nil)
	require.NoError(t, err)
	require.False(t, check.SafeToStop)
	require.Equal(t, []string{`node "paris-1" was too busy to count its splits in time`}, check.Reasons)
}
