package result

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRecoveriesOfSeveralHostsKeepEveryLateWrite(t *testing.T) {
	late, prompt := Route{Fault: 1, EntrySite: "a", Owner: "b"}, Route{EntrySite: "a", Owner: "a"}
	var merged Measurements
	for range 2 {
		var host, decoded Measurements
		for index := range 3 * MaxSampleCount {
			host.Recoveries.RecordProbe(Recovery{Route: late, IsWritable: true, RecoveryMs: float64(10_250 - index)})
		}
		host.Recoveries.RecordProbe(Recovery{Route: prompt, IsWritable: true, RecoveryMs: 5})
		host.Recoveries.RecordProbe(Recovery{Route: prompt, RecoveryMs: 7})
		encoded, err := json.Marshal(&host)
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(encoded, &decoded))
		merged.Merge(&decoded)
	}
	require.Equal(t, []RouteRecovery{{late, 600, 500, 10_250}, {prompt, 4, 2, 7}}, merged.Recoveries.ListSlowestRoutes())
	require.Equal(t, []int{2, 500}, []int{merged.Recoveries.CountLateProbes(0), merged.Recoveries.CountLateProbes(1)})
	probes := merged.Recoveries.ListSlowestProbes()
	require.Len(t, probes, MaxSampleCount)
	require.Equal(t, []float64{10_250, 10_201}, []float64{probes[0].RecoveryMs, probes[MaxSampleCount-1].RecoveryMs})
}
