package histogram

import (
	"encoding/json"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMergedQuantilesNeverUnderstate(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var merged Histogram
	var values []float64
	for range 4 {
		var part, decoded Histogram
		for range 250 {
			value := float64(float32(math.Exp(3*random.NormFloat64()) - 1))
			values = append(values, value)
			part.Record(value)
		}
		encoded, err := json.Marshal(part)
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(encoded, &decoded))
		merged.Merge(&decoded)
	}
	slices.Sort(values)
	for index, exact := range values {
		actual := merged.Quantile(float64(index+1) / float64(len(values)))
		require.GreaterOrEqual(t, actual, exact)
		require.InEpsilon(t, exact, actual, 0.004)
	}
	require.Equal(t, slices.Max(values), merged.Quantile(1))
}

func TestInfiniteValuesRankLast(t *testing.T) {
	var h Histogram
	require.Zero(t, h.Quantile(0.5))
	h.RecordMany(3, 99)
	h.Record(math.Inf(1))
	require.Equal(t, []float64{3, math.Inf(1), math.Inf(1)}, []float64{h.Quantile(0.99), h.Quantile(0.999), h.Mean()})
}
