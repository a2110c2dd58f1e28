package yjs_test

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/yjs"
)

func loadDocument(t testing.TB, updates ...[]byte) *yjs.Document {
	document := &yjs.Document{}
	for _, data := range updates {
		document.Apply(parseUpdate(t, data))
	}
	return document
}

func compactDocument(t testing.TB, document *yjs.Document) []byte {
	encoded, err := document.Compact()
	require.NoError(t, err)
	return encoded
}

func TestStateVectorStopsAtAGap(t *testing.T) {
	document := loadDocument(t, encodeInsertion(1, 0, "ab"), encodeInsertion(1, 3, "d"), encodeInsertion(2, 1, "y"))
	require.Equal(t, yjs.StateVector{1: 2}, document.StateVector())

	reloaded := loadDocument(t, compactDocument(t, document), encodeInsertion(1, 2, "c"), encodeInsertion(2, 0, "x"))
	require.Equal(t, yjs.StateVector{1: 4, 2: 2}, reloaded.StateVector())
}

func TestSubtractReturnsOnlyWhatIsNew(t *testing.T) {
	document := loadDocument(t, encodeInsertion(1, 0, "a😀"), encodeDeletion(1, 0, 1))
	require.Equal(t, encodeInsertion(1, 3, "bc"), document.Subtract(parseUpdate(t, encodeInsertion(1, 0, "a😀bc"))).Encode())
	require.Equal(t, encodeDeletion(1, 1, 2), document.Subtract(parseUpdate(t, encodeDeletion(1, 0, 3))).Encode())
	require.True(t, document.Subtract(parseUpdate(t, compactDocument(t, document))).IsEmpty())
}

func TestDifferenceInsideASurrogatePair(t *testing.T) {
	document := loadDocument(t, encodeInsertion(1, 0, "a😀b"))
	require.Equal(t, encodeInsertion(1, 2, "\uFFFDb"), document.EncodeDifference(yjs.StateVector{1: 2}))
}

func TestCompactionJoinsTypingAndDiscardsDeletedContent(t *testing.T) {
	document := loadDocument(t, encodeDeletion(1, 2, 6), encodeInsertion(1, 1, "bsecret"), encodeInsertion(1, 0, "a"))
	expected := encode(1, 2, 1, 0, 4, 1, "text", "ab", byte(0x81), 1, 1, 6, 1, 1, 1, 2, 6)
	require.Equal(t, expected, compactDocument(t, document))
}

func TestCompactionKeepsTheStartOfAStructThatHoldsBothOriginsOfAnItem(t *testing.T) {
	// Yjs reads this as "abcd", and as "adbc" if "a" and "bc" are one struct.
	update := encode(1, 3, 1, 0, 4, 1, "text", "a", byte(0x84), 1, 0, "bc", byte(0xC4), 1, 2, 1, 1, "d", 0)
	require.Equal(t, update, compactDocument(t, loadDocument(t, update)))
}

func TestCompactionDiscardsDeeplyNestedDeletedTypes(t *testing.T) {
	const depth = 50_000
	document := loadDocument(t, encodeRootItem(7, 0))
	for clock := 1; clock <= depth; clock++ {
		document.Apply(parseUpdate(t, encode(1, 1, 7, clock, 7, 0, 7, clock-1, 0, 0)))
	}
	document.Apply(parseUpdate(t, encodeDeletion(7, 0, 1)))
	require.Equal(t, encode(1, 2, 7, 0, 1, 1, "root", 1, 0, depth, 1, 7, 1, 0, depth+1), compactDocument(t, document))
}

func TestCompactionRetainsCyclicReferences(t *testing.T) {
	cycle := encode(2, 1, 2, 0, byte(0x84), 1, 0, "b", 1, 1, 0, byte(0x84), 2, 0, "a", 0)
	require.Equal(t, cycle, compactDocument(t, loadDocument(t, cycle)))
}

func TestMemoryFollowsTheLiveContent(t *testing.T) {
	document, text := loadDocument(t), strings.Repeat("x", 1000)
	for clock := 0; clock < 10_000_000; clock += len(text) {
		document.Apply(parseUpdate(t, encodeInsertion(1, clock, text)))
		document.Apply(parseUpdate(t, encodeDeletion(1, clock, len(text))))
	}
	require.Less(t, document.MemoryBytes(), 200_000)
}

func BenchmarkLoadKeystrokes(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 1))
	var updates [][]byte
	for clock := range 100_000 {
		updates = append(updates, encodeInsertion(1, clock, "x"))
		if clock%10 == 0 {
			updates = append(updates, encodeDeletion(1, random.IntN(clock+1), 1))
		}
	}
	for b.Loop() {
		compactDocument(b, loadDocument(b, updates...))
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(updates)), "ns/update")
}

func TestDocumentDoesNotModifyAnUpdateWhoseBlocksItShares(t *testing.T) {
	// The skip struct leaves spare capacity after the two blocks.
	update := parseUpdate(t, encode(1, 3, 1, 1, 4, 1, "text", "b", 10, 1, 4, 1, "text", "d", 0))
	var first, second yjs.Document
	first.Apply(update)
	expected := first.EncodeDifference(nil)
	second.Apply(update)
	second.Apply(parseUpdate(t, encodeInsertion(1, 0, "a")))
	second.EncodeDifference(nil)
	require.Equal(t, expected, first.EncodeDifference(nil))
}

func TestCloneAndOriginalDoNotSeeEachOthersLaterBlocks(t *testing.T) {
	var original yjs.Document
	for _, clock := range []int{0, 6, 4} {
		original.Apply(parseUpdate(t, encodeInsertion(1, clock, "a")))
	}
	clone, expected := original.Clone(), original.EncodeDifference(nil)
	original.Apply(parseUpdate(t, encodeInsertion(1, 2, "b")))
	changed := original.EncodeDifference(nil)
	require.Equal(t, expected, clone.EncodeDifference(nil))
	clone.Apply(parseUpdate(t, encodeInsertion(1, 1, "c")))
	clone.EncodeDifference(nil)
	require.Equal(t, changed, original.EncodeDifference(nil))
}
