package wire_test

import (
	"testing"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/wire/wiretest"
)

// journal/bugs/copy-loses-residency.md
func TestCopiesOfMessagesKeepEveryField(t *testing.T) {
	wiretest.RequireCopiedFields(t, func(page *wire.Page) *wire.Page { return page.CopyHeader(page.Edits) },
		"snapshot", "snapshot_index", "has_no_editor", "seq_before_editors")
	wiretest.RequireCopiedFields(t, func(chunk *wire.Chunk) *wire.Chunk { return chunk.CopyWithPairs(chunk.Pairs) })
	wiretest.RequireCopiedFields(t, func(edit *wire.Edit) *wire.Edit { return edit.CopyWithData(edit.Data) })
}
