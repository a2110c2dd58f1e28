package listing

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/bivane/fabric/internal/format/location"
)

func TestCursorSurvivesItsEncodingAndNoChangeOfIt(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var original, decoded cursor
		random, width := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)), rapid.IntRange(0, 64).Draw(t, "width")
		lowest := random.Uint64() >> max(width, 1) << width >> 1
		for index := range original.positions {
			original.positions[index] = lowest + random.Uint64()>>(64-width)
			original.digests[index%groupCount] = random.Uint32()
		}
		validity := scope{clusterID: 1, prefix: "team"}
		text := original.encode(validity)
		require.True(t, decoded.decode(text, validity))
		require.Equal(t, original, decoded)
		require.True(t, width > 34 || len(text) < 6000, len(text))
		require.False(t, decoded.decode(text, scope{clusterID: 2, prefix: "team"}))
		require.False(t, decoded.decode(text, scope{clusterID: 1, prefix: "team/"}))
		require.False(t, decoded.decode(text[:random.IntN(len(text))], validity))
	})
}

func TestRevivalResetsOnlyItsGroupOfShardsAndOnlyOnce(t *testing.T) {
	var revived cursor
	var historyIDs [location.ShardCount]uint64
	revived.positions[groupSize-1], revived.positions[groupSize], historyIDs[0] = 7, 8, 99
	revived.applyRevivals(&historyIDs)
	require.Equal(t, []uint64{0, 8}, revived.positions[groupSize-1:][:2])
	revived.positions[0] = 3
	revived.applyRevivals(&historyIDs)
	require.EqualValues(t, 3, revived.positions[0])
}
