package yjs_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/format/yjs/yjstest"
)

// costlyShape is a valid sequence of about count updates, or ID ranges, that no editor would produce.
type costlyShape struct {
	name     string
	generate func(count int) [][]byte
}

func generateUpdates(count int, encodeUpdate func(index int) []byte) (updates [][]byte) {
	for index := range count {
		updates = append(updates, encodeUpdate(index))
	}
	return updates
}

// generateChain returns count updates whose clients each follow the next one. The last origin is missing.
func generateChain(count int) [][]byte {
	return generateUpdates(count, func(index int) []byte { return yjstest.EncodeInsertionAfter(100+index, 0, "x", 101+index, 0) })
}

var costlyShapes = []costlyShape{
	{"keystrokes", func(count int) [][]byte {
		return generateUpdates(count, func(index int) []byte { return encodeInsertion(1, index, "x") })
	}},
	{"pending_clients", func(count int) [][]byte {
		keystrokes := generateUpdates(count, func(index int) []byte { return encodeInsertion(1, index, "x") })
		return append([][]byte{yjstest.EncodeClients(100, count, 1, count)}, keystrokes...)
	}},
	{"repeated_end_of_pending_chain", func(count int) [][]byte {
		chain := generateChain(count)
		return append([][]byte{yjs.MergeValidUpdates(chain)}, slices.Repeat(chain[:1], count)...)
	}},
	{"descending_insertions", func(count int) [][]byte {
		return generateUpdates(count, func(index int) []byte { return encodeInsertion(1, 2*(count-index), "x") })
	}},
	{"random_insertions", func(count int) [][]byte {
		clocks := rand.New(rand.NewPCG(1, 0)).Perm(count)
		return generateUpdates(count, func(index int) []byte { return encodeInsertion(1, clocks[index], "x") })
	}},
	{"interleaved_insertions", func(count int) [][]byte {
		return generateUpdates(2, func(half int) []byte {
			return yjs.MergeValidUpdates(generateUpdates(count/2, func(index int) []byte { return encodeInsertion(1, 4*index+2*half+1, "x") }))
		})
	}},
	{"repeated_range_of_pending_runs", func(count int) [][]byte {
		runs := generateUpdates(count, func(index int) []byte { return yjstest.EncodeInsertionAfter(1, index, "x", 2, index) })
		const kindGC = 0
		return append([][]byte{yjs.MergeValidUpdates(runs)}, slices.Repeat([][]byte{encode(1, 1, 1, 0, kindGC, count, 0)}, count)...)
	}},
	{"descending_deletions", func(count int) [][]byte {
		return generateUpdates(count, func(index int) []byte { return encodeDeletion(1, 2*(count-index), 1) })
	}},
}

// benchmarkShapes reports the time for each of count entries, which is equal for all counts if the cost is linear.
func benchmarkShapes(b *testing.B, process func(updates [][]byte)) {
	for _, shape := range costlyShapes {
		for _, count := range []int{20_000, 200_000} {
			b.Run(fmt.Sprintf("%s/%d", shape.name, count), func(b *testing.B) {
				updates := shape.generate(count)
				for b.Loop() {
					process(updates)
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*count), "ns/entry")
			})
		}
	}
}

// BenchmarkScalingOfFrontier measures what an owner does on its event loop.
func BenchmarkScalingOfFrontier(b *testing.B) {
	benchmarkShapes(b, func(updates [][]byte) {
		frontier := yjs.NewFrontier()
		for _, data := range updates {
			footprint, _ := yjs.ParseFootprint(data)
			frontier.CountAddedPendingRuns(footprint)
			frontier.Add(footprint)
		}
		_, _ = yjs.ParseFrontier(frontier.Encode())
	})
}

// BenchmarkScalingOfSequence measures the decoding of a PATCH.
func BenchmarkScalingOfSequence(b *testing.B) {
	benchmarkShapes(b, func(updates [][]byte) {
		if _, err := yjs.ParseClientSequence(slices.Concat(updates...)); err != nil {
			b.Fatal(err)
		}
	})
}

// BenchmarkScalingOfDocument measures the loading and the compaction of stored edits.
func BenchmarkScalingOfDocument(b *testing.B) {
	benchmarkShapes(b, func(updates [][]byte) {
		var document yjs.Document
		for _, data := range updates {
			document.Apply(yjs.ParseValidUpdate(data))
		}
		if _, err := document.Compact(); err != nil {
			b.Fatal(err)
		}
	})
}

// BenchmarkScalingOfOutline measures the loading of stored edits for the release of a queued update.
func BenchmarkScalingOfOutline(b *testing.B) {
	benchmarkShapes(b, func(updates [][]byte) {
		var outline yjs.Outline
		for _, data := range updates {
			outline.Apply(yjs.ParseValidUpdate(data))
		}
		outline.ExtendVector(nil, yjs.ParseValidUpdate(updates[0]))
	})
}
