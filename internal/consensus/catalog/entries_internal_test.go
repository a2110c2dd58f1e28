package catalog

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSearchTagsEqualsABinarySearch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		// A narrow span gives equal tags, far from the guess.
		span := 1 << random.IntN(17)
		start, tags := random.IntN(1<<16-span+1), make([]uint16, random.IntN(100))
		for index := range tags {
			tags[index] = uint16(start + random.IntN(span))
		}
		slices.Sort(tags)
		for _, tag := range []uint16{0, 1<<16 - 1, uint16(start + random.IntN(span))} {
			expected, _ := slices.BinarySearch(tags, tag)
			require.Equal(t, expected, searchTags(tags, tag), "tag %d in %v", tag, tags)
		}
	}
}
