package pagememo_test

import (
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/gateway/pagememo"
)

func TestPagesShareTheEncodingsOfIdenticalRuns(t *testing.T) {
	edits := make([]*wire.Edit, 3000)
	for index := range edits {
		edits[index] = &wire.Edit{Seq: uint64(index + 1)}
	}
	var memo pagememo.Memo[int]
	var held []*int
	countEncodedEdits := func(edits []*wire.Edit) (editCount int) {
		for run := range pagememo.ListRuns(&wire.Page{Edits: edits}) {
			held = append(held, memo.GetEncoding(run, func(run pagememo.Run) int {
				editCount += len(run.Edits)
				return editCount
			}))
		}
		return editCount
	}
	require.Equal(t, 2500, countEncodedEdits(edits[:2500]))
	runtime.GC()
	require.Zero(t, countEncodedEdits(slices.Clone(edits[:2500])))
	require.Equal(t, 24+952, countEncodedEdits(edits[1000:]), "only the partial runs at both ends are new")
	changed := slices.Clone(edits[:2048])
	changed[5] = &wire.Edit{Seq: 6}
	require.Equal(t, 1024, countEncodedEdits(changed))

	clear(held)
	runtime.GC()
	require.Equal(t, 2500, countEncodedEdits(edits[:2500]))
}
