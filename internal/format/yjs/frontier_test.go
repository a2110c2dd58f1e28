package yjs_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/format/yjs/yjstest"
)

func parseFootprint(t testing.TB, data []byte) *yjs.Footprint {
	footprint, err := yjs.ParseFootprint(data)
	require.NoError(t, err)
	return footprint
}

// generateHistory returns keystrokes in a causal order. Each follows a recent one of any client.
func generateHistory(random *rand.Rand, clientCount, keystrokeCount int) [][]byte {
	updates, ids, clocks := [][]byte{encodeInsertion(0, 0, "x")}, [][2]int{{0, 0}}, map[int]int{0: 1}
	for len(updates) < keystrokeCount {
		client, origin := random.IntN(clientCount), ids[max(0, len(ids)-1-random.IntN(4))]
		updates = append(updates, yjstest.EncodeInsertionAfter(client, clocks[client], "x", origin[0], origin[1]))
		ids = append(ids, [2]int{client, clocks[client]})
		clocks[client]++
	}
	return updates
}

func TestFrontierAgreesWithADocumentInAnyOrder(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		history := generateHistory(random, 2+random.IntN(6), 20+random.IntN(200))
		if seed == 0 {
			history = generateHistory(random, 2, 4000)
		}
		document, frontier := loadDocument(t), yjs.NewFrontier()
		for _, index := range random.Perm(len(history)) {
			data := yjs.MergeValidUpdates(history[index:min(len(history), index+1+random.IntN(2))])
			update, footprint := parseUpdate(t, data), parseFootprint(t, data)
			_, expected := document.ExtendVector(nil, update)
			require.Equal(t, expected, frontier.HasDependencies(footprint), "seed %d", seed)
			if document.Subtract(update) == update {
				require.Equal(t, expected, frontier.CountAddedPendingRuns(footprint) == 0, "seed %d", seed)
			}
			document.Apply(update)
			frontier.Add(footprint)
			require.Zero(t, frontier.CountAddedPendingRuns(footprint), "seed %d", seed)
			if random.IntN(len(history)/4) == 0 {
				var err error
				frontier, err = yjs.ParseFrontier(frontier.Encode())
				require.NoError(t, err)
			}
		}
		require.Equal(t, document.StateVector(), frontier.StateVector(), "seed %d", seed)
		require.Zero(t, frontier.CountPendingRuns(), "seed %d", seed)
	}
}

// A visit of each pending client allocates, so the allocations of a keystroke show whether it scans them.
func TestKeystrokeDoesNotVisitPendingClients(t *testing.T) {
	countAllocations := func(clientCount int) float64 {
		frontier, clock := yjs.NewFrontier(), 0
		frontier.Add(parseFootprint(t, yjstest.EncodeClients(100, clientCount, 1, 1000)))
		return testing.AllocsPerRun(20, func() {
			frontier.Add(parseFootprint(t, encodeInsertion(1, clock, "x")))
			clock++
		})
	}
	require.LessOrEqual(t, countAllocations(10_000), countAllocations(1))
}

func TestLongSequenceKeepsEveryIDAndTheFirstContent(t *testing.T) {
	var updates [][]byte
	for _, index := range rand.New(rand.NewPCG(1, 0)).Perm(10_000) {
		updates = append(updates, encodeInsertion(1, 2*index, "a"), encodeDeletion(2, 2*index, 1))
	}
	expected := &yjs.Document{KeepsDeleted: true}
	for _, data := range updates {
		update := parseUpdate(t, data)
		require.Same(t, update, expected.Apply(update))
		require.True(t, expected.Subtract(update).IsEmpty())
	}
	for index := range 300 {
		updates = append(updates, encodeInsertion(1, 2*index, "b"))
	}
	merged, err := yjs.ParseClientSequence(slices.Concat(updates...))
	require.NoError(t, err)
	require.Equal(t, expected.EncodeDifference(nil), merged.Encode())
}
