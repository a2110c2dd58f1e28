package yjs

import (
	"runtime"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/yjs/yjstest"
)

const mapEntryCount = 100_000

// loadLargeMap returns a document in which client 1 has written mapEntryCount keys.
func loadLargeMap() *Document {
	data := yjstest.Encode(1, mapEntryCount, 1, 0)
	for index := range mapEntryCount {
		data = append(data, yjstest.Encode(flagMapKey|byte(kindString), 1, "map", strconv.Itoa(index), "x")...)
	}
	var document Document
	document.Apply(ParseValidUpdate(append(data, 0)))
	return &document
}

func measureAllocatedBytes(run func()) int {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	run()
	runtime.ReadMemStats(&after)
	return int(after.TotalAlloc - before.TotalAlloc)
}

func TestSearchForOverwrittenValuesNeedsLessMemoryThanTheDocument(t *testing.T) {
	document := loadLargeMap()
	require.Less(t, measureAllocatedBytes(document.deleteOverwrittenValues), document.MemoryBytes()/2)
}

func TestOverwrittenValuesAreSearchedOnlyForNewInsertions(t *testing.T) {
	document := loadLargeMap()
	encodeDifference := func(clock uint64) func() { return func() { document.EncodeDifference(StateVector{1: clock}) } }
	require.Less(t, measureAllocatedBytes(encodeDifference(mapEntryCount)), 4*mapEntryCount)
	encodeDifference(mapEntryCount - 1)()
	require.Less(t, measureAllocatedBytes(encodeDifference(mapEntryCount-1)), 4*mapEntryCount)

	document.Apply(ParseValidUpdate(yjstest.Encode(1, 1, 2, 0, flagMapKey|byte(kindString), 1, "map", "7", "y", 0)))
	encodeDifference(mapEntryCount)()
	require.Equal(t, rangeSet{{7, 8}}, document.getClient(1).deleted.getSet())
}

func TestFirstUpdateOfAClientIsNotCopied(t *testing.T) {
	update, document := ParseValidUpdate(loadLargeMap().EncodeDifference(nil)), Document{}
	require.Less(t, measureAllocatedBytes(func() { document.Apply(update) }), 4*mapEntryCount)
}
