package processors

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOneProcessorIsUsedOnlyUnderSteadyLightLoad(t *testing.T) {
	samples := map[rune]sample{'l': {0.2, 0.5}, 'i': {0.001, 0.5}, 'h': {0.9, 0.5}, 'c': {0.2, 0.9}}
	for name, testCase := range map[string]struct{ samples, expected string }{
		"light load":              {"llll", "nn11"},
		"a heavy interval":        {"lllhlll", "nn1nnn1"},
		"a collection is near":    {"lllccclll", "nn1nnnnn1"},
		"a short pause":           {"llliil", "nn1111"},
		"an idle process":         {"llliiiilll", "nn111nnnn1"},
		"heavy and light in turn": {"llhllhll", "nnnnnnnn"},
	} {
		var choice policy
		var actual []byte
		for _, letter := range testCase.samples {
			choice.addSample(samples[letter])
			actual = append(actual, map[bool]byte{true: '1', false: 'n'}[choice.usesOneProcessor()])
			require.False(t, choice.usesOneProcessor() && choice.getInterval() > activeInterval, name)
		}
		require.Equal(t, testCase.expected, string(actual), name)
	}
}
