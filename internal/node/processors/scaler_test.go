package processors

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOneProcessorIsUsedOnlyUnderSteadyLightLoad(t *testing.T) {
	samples := map[rune]sample{
		'l': {utilization: 0.2}, 'i': {utilization: 0.001}, 'h': {utilization: 0.9}, 'c': {utilization: 0.2, heapGrowth: 0.9},
		'q': {utilization: 0.3, queueDelay: time.Second}, 't': {utilization: 0.3, lateness: 50 * time.Millisecond},
	}
	for name, testCase := range map[string]struct{ samples, expected string }{
		"light load":                   {"llll", "nn11"},
		"a heavy interval":             {"lllhlll", "nn1nnn1"},
		"a collection is near":         {"lllccclll", "nn1nnnnn1"},
		"a short pause":                {"llliil", "nn1111"},
		"an idle process":              {"llliiiilll", "nn111nnnn1"},
		"a queue at a low utilization": {"lllq" + strings.Repeat("l", 33), "nn1n" + strings.Repeat("n", 32) + "1"},
		"late timers":                  {"llltlhllll", "nn1nnnnnnn"},
		"heavy and light in turn":      {"llhllhll", "nnnnnnnn"},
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
