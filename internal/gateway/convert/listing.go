package convert

import (
	"cmp"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/security/auth"
)

// newFilter selects what a token's prefix would cover.
func newFilter(prefix string) *wire.IDFilter {
	return &wire.IDFilter{Prefix: prefix, NeedsSlash: !auth.PrefixCovers(prefix, prefix+"a")}
}

// NewListRequest returns the fabric's request for a listing. A limit of 0 is the largest.
func NewListRequest(prefix, after string, limit uint64) (*wire.Request, *protocol.Error) {
	if limit > protocol.MaxListedDocuments {
		return nil, protocol.NewError(protocol.CodeInvalidRequest, "limit is %d; it must be at most %d", limit, protocol.MaxListedDocuments)
	}
	list := &wire.ListDocuments{Filter: newFilter(prefix), AfterId: after, Limit: uint32(cmp.Or(limit, protocol.MaxListedDocuments))}
	return &wire.Request{Operation: &wire.Request_ListDocuments{ListDocuments: list}},
		cmp.Or(protocol.ValidatePrefix("prefix", prefix), protocol.ValidatePrefix("value of after", after))
}

// NewChangesRequest returns the fabric's request for a poll of the change feed.
func NewChangesRequest(prefix, cursor string) (*wire.Request, *protocol.Error) {
	read := &wire.ReadChanges{Filter: newFilter(prefix), Cursor: cursor}
	return &wire.Request{Operation: &wire.Request_ReadChanges{ReadChanges: read}}, protocol.ValidatePrefix("prefix", prefix)
}

// DocumentList converts the answer to a listing.
func DocumentList(page *wire.SummaryPage) *protocol.DocumentList {
	list := &protocol.DocumentList{More: page.More}
	for _, summary := range page.Summaries {
		list.Documents = append(list.Documents, &protocol.ListedDocument{
			Id: summary.DocumentId, Seq: summary.Seq, SizeBytes: summary.SizeBytes, UpdatedAtMs: summary.UpdatedMs,
		})
	}
	return list
}

// ChangePage converts the answer to a poll.
func ChangePage(page *wire.SummaryPage) *protocol.ChangePage {
	converted := &protocol.ChangePage{Cursor: page.Cursor, More: page.More}
	for _, summary := range page.Summaries {
		converted.Changes = append(converted.Changes, &protocol.Change{
			Id: summary.DocumentId, Seq: summary.Seq, HistoryId: summary.HistoryId, Deleted: summary.Deleted,
		})
	}
	return converted
}
