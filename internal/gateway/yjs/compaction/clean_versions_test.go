package compaction

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs/yjstest"
	"github.com/bivane/fabric/internal/serving/service"
)

func TestReadsBesideAnEditorMergeACleanVersionOnce(t *testing.T) {
	e := newEraser(&Handler{})
	page := &wire.Page{Seq: 1, SeqBeforeEditors: 1, Edits: []*wire.Edit{{Seq: 1, Data: yjstest.EncodeInsertion(1, 0, "text")}}}
	require.False(t, e.needsCheck("notes", nil, page))
	require.Zero(t, testing.AllocsPerRun(100, func() { e.needsCheck("notes", nil, page) }))
}

func TestPartOfAVersionDoesNotMarkItClean(t *testing.T) {
	e := newEraser(&Handler{})
	edits := []*wire.Edit{
		{Seq: 1, ClientId: "author", Data: yjstest.EncodeInsertion(1, 0, "secret")},
		{Seq: 2, ClientId: "other", Data: yjstest.EncodeDeletion(1, 0, 6)},
	}
	page := &wire.Page{Seq: 2, SeqBeforeEditors: 2, Edits: edits}
	require.True(t, e.needsCheck("notes", nil, &wire.Page{Seq: 2, SeqBeforeEditors: 2, Edits: edits[1:]}))
	require.False(t, e.needsCheck("notes", &service.OpenOptions{ClientID: "author"}, page))
	require.True(t, e.needsCheck("notes", nil, page))
}
