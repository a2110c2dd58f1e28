package listing

import (
	"slices"
	"strings"

	"github.com/bivane/fabric/internal/format/wire"
)

// spareCount documents beyond twice its expected share make it rare that a home shard must be asked again.
const spareCount = 6

// lister merges the home shards' listings into one page. The page is exact, so it fails if one shard does.
type lister struct {
	query
	request *wire.ListDocuments
	// found has the lowest IDs so far, with one beyond the page.
	found []*wire.Summary
	// lastIDs has the progress of each shard that may have more documents.
	lastIDs map[int]string
	failure *wire.Response
}

func startListing(started query, request *wire.ListDocuments) {
	l := &lister{query: started, request: request, lastIDs: map[int]string{}}
	for _, index := range l.ShardIndexes {
		l.lastIDs[index] = request.AfterId
	}
	l.askNextShards()
}

func (l *lister) askNextShards() {
	limit := int(l.request.Limit)
	slices.SortFunc(l.found, func(a, b *wire.Summary) int { return strings.Compare(a.DocumentId, b.DocumentId) })
	l.found = l.found[:min(len(l.found), limit+1)]
	indexes := slices.DeleteFunc(slices.Clone(l.ShardIndexes), func(index int) bool {
		lastID, hasMore := l.lastIDs[index]
		return !hasMore || len(l.found) > limit && lastID >= l.found[limit-1].DocumentId
	})
	switch {
	case l.failure != nil:
		l.finish(l.failure)
	case len(indexes) == 0:
		l.finish(&wire.Response{SummaryPage: &wire.SummaryPage{Summaries: l.found[:min(len(l.found), limit)], More: len(l.found) > limit}})
	default:
		shardLimit := uint32(min(2*limit/len(indexes)+spareCount, limit+1))
		l.askShards(indexes, func(index int) *wire.Request {
			list := &wire.ListDocuments{Filter: l.request.Filter, AfterId: l.lastIDs[index], Limit: shardLimit}
			return &wire.Request{Operation: &wire.Request_ListDocuments{ListDocuments: list}}
		}, l.handleAnswer, l.askNextShards)
	}
}

func (l *lister) handleAnswer(index int, response *wire.Response) {
	page := response.SummaryPage
	l.found = append(l.found, page.GetSummaries()...)
	switch {
	case response.Error != nil:
		l.failure = describeFailure(index, response.Error)
	case page.GetMore():
		l.lastIDs[index] = page.LastId
	default:
		delete(l.lastIDs, index)
	}
}
