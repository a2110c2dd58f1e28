package smallmap_test

import (
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/smallmap"
)

func TestMapBehavesLikeTheBuiltInMap(t *testing.T) {
	for keyCount := 1; keyCount <= 40; keyCount++ {
		random := rand.New(rand.NewPCG(1, uint64(keyCount)))
		var actual smallmap.Map[int, int]
		expected := map[int]int{}
		for step := range 500 {
			key := random.IntN(keyCount)
			switch choice := random.IntN(100); {
			case choice < 60:
				actual.Set(key, step)
				expected[key] = step
			case choice < 96:
				actual.Delete(key)
				delete(expected, key)
			default:
				divisor, visited := 1+choice%2, map[int]int{}
				for key, value := range actual.All() {
					if visited[key] = value; key%divisor == 0 {
						actual.Delete(key)
					}
				}
				require.Equal(t, expected, visited)
				maps.DeleteFunc(expected, func(key, _ int) bool { return key%divisor == 0 })
			}
			require.Equal(t, len(expected), actual.Len())
			for key := range keyCount {
				value, found := actual.Find(key)
				if expectedValue, isExpected := expected[key]; value != expectedValue || found != isExpected {
					require.Failf(t, "wrong value", "key %d of %d at step %d: %d, %v", key, keyCount, step, value, found)
				}
			}
		}
	}
}
