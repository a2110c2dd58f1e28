package yjs_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/format/yjs/yjstest"
)

func TestOutlineAnswersLikeItsDocument(t *testing.T) {
	const clientCount, updateCount, textWithOrigin = 4, 40, byte(0x84)
	for seed := range uint64(200) {
		random, clocks := rand.New(rand.NewPCG(seed, 0)), [clientCount]int{}
		var updates []*yjs.Update
		for range updateCount {
			client, other := random.IntN(clientCount), random.IntN(clientCount)
			data := encodeInsertion(client, clocks[client], "ab")
			if clocks[other] > 0 {
				data = yjstest.Encode(1, 1, client, clocks[client], textWithOrigin, other, random.IntN(clocks[other]), "ab", 0)
			}
			if clocks[other] > 0 && random.IntN(4) == 0 {
				data = yjs.MergeValidUpdates([][]byte{data, encodeDeletion(other, random.IntN(clocks[other]), 1)})
			}
			updates, clocks[client] = append(updates, parseUpdate(t, data)), clocks[client]+2
		}
		for range seed % updateCount {
			a, b := random.IntN(updateCount), random.IntN(updateCount)
			updates[a], updates[b] = updates[b], updates[a]
		}
		var document yjs.Document
		var outline yjs.Outline
		for _, applied := range updates {
			document.Apply(applied)
			outline.Apply(applied)
			require.Equal(t, document.StateVector(), outline.StateVector(), "seed %d", seed)
			update := updates[random.IntN(updateCount)]
			require.Equal(t, document.Subtract(update).Encode(), outline.Subtract(update).Encode(), "seed %d", seed)
			expectedExtension, expected := document.ExtendVector(nil, update)
			actualExtension, actual := outline.ExtendVector(nil, update)
			require.Equal(t, expected, actual, "seed %d", seed)
			require.Equal(t, expectedExtension, actualExtension, "seed %d", seed)
		}
	}
}
