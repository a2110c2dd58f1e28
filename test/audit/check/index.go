package check

import (
	"slices"
	"strings"
	"time"

	"github.com/bivane/fabric/test/audit/history"
)

// index compares the listing and the change feed with the documents.
type index struct {
	*checker
	// documents is ordered by ID.
	documents []*document
	// changes has the highest seq that the feed has reported for each ID, and deletionTimes when it first reported a deletion.
	changes       map[string]uint64
	deletionTimes map[string]time.Duration
}

// checkIndex takes the requests in the order of End.
func (c *checker) checkIndex(documents []*document, requests []*history.Event) {
	x := &index{checker: c, documents: documents, changes: map[string]uint64{}, deletionTimes: map[string]time.Duration{}}
	var lastPoll, lastList *history.Event
	for _, request := range requests {
		if request.Kind == history.Poll {
			lastPoll = request
			x.checkChanges(request)
		} else if lastList = request; request.Error == nil {
			x.checkListing(request)
		}
	}
	if lastPoll != nil {
		x.checkFeedIsComplete(lastPoll)
	}
	if lastList != nil {
		c.expectTrue(slices.ContainsFunc(requests, func(r *history.Event) bool { return r.Kind == history.List && r.IsFinal && r.Error == nil && !r.More }),
			"Listing complete", lastList, "no final listing reached the last page")
	}
}

func (x *index) searchDocument(id string) (position int, isKnown bool) {
	return slices.BinarySearchFunc(x.documents, id, func(d *document, id string) int { return strings.Compare(d.id, id) })
}

// checkSummary requires that the document was created, and has reached the seq. A later read has that seq, unless a revival precedes it.
func (x *index) checkSummary(rule string, request *history.Event, summary history.Summary) {
	position, isKnown := x.searchDocument(summary.ID)
	if !isKnown {
		x.expectTrue(false, rule, request, "no client has named %q", summary.ID)
		return
	}
	d := x.documents[position]
	isContradicted := slices.ContainsFunc(d.events, func(e *history.Event) bool {
		isOlder := e.Kind == history.Read && e.Error == nil && e.Seq < summary.Seq && !d.isRevived
		return e.Start > request.End && (isOlder || e.GetCode() == "not_found")
	})
	x.expectTrue(d.mayExistAt(request.End) && !isContradicted && (!summary.Deleted || d.deleteSentAt < request.End), rule, request,
		"%+v contradicts the requests to that document", summary)
}

func (x *index) checkChanges(poll *history.Event) {
	for _, change := range poll.Changes {
		x.checkSummary("Feed content", poll, change)
		x.changes[change.ID] = max(x.changes[change.ID], change.Seq)
		if _, isKnown := x.deletionTimes[change.ID]; change.Deleted && !isKnown {
			x.deletionTimes[change.ID] = poll.End
		}
	}
}

// checkFeedIsComplete requires every change that precedes lastPoll by the feed's timeout, if all documents were available for that time.
func (x *index) checkFeedIsComplete(lastPoll *history.Event) {
	x.expectTrue(lastPoll.Error == nil && !lastPoll.More, "Feed complete", lastPoll, "no final poll reached the end of the feed")
	dueAt := lastPoll.Start - x.timeouts.Feed
	healCount, _ := slices.BinarySearch(x.heals, lastPoll.Start)
	if healCount == 0 || dueAt < x.heals[healCount-1]+x.timeouts.Recovery {
		return
	}
	for _, d := range x.documents {
		seq, isReported := x.changes[d.id]
		if _, isDeleted := x.deletionTimes[d.id]; d.existedAt < dueAt {
			x.expectTrue(isDeleted || isReported && d.deletedAt > dueAt && seq >= d.seqs.getBefore(dueAt), "Feed complete", d.events[len(d.events)-1],
				"at %v the document had seq %d, and the feed has reported %d (reported %t, deleted %t)", dueAt, d.seqs.getBefore(dueAt), seq, isReported, isDeleted)
		}
	}
}

func (x *index) checkListing(page *history.Event) {
	lastID, isListed := page.AfterID, map[string]bool{}
	for _, summary := range page.Documents {
		x.checkSummary("Listing content", page, summary)
		deletedAt, isDeleted := x.deletionTimes[summary.ID]
		x.expectTrue(summary.ID > lastID && (!isDeleted || deletedAt > page.Start), "Listing content", page,
			"%q follows %q, and the feed has reported its deletion: %t", summary.ID, lastID, isDeleted)
		lastID, isListed[summary.ID] = summary.ID, true
	}
	if page.Limit != nil {
		x.expectTrue(len(page.Documents) <= int(*page.Limit), "API limit", page, "the page has %d documents", len(page.Documents))
	}
	start, _ := x.searchDocument(page.AfterID + "\x00")
	for _, d := range x.documents[start:] {
		if page.More && d.id > lastID {
			break
		}
		if d.existedAt < page.Start && d.deleteSentAt > page.End {
			x.expectTrue(isListed[d.id], "Listing complete", page, "%q has existed since %v", d.id, d.existedAt)
		}
	}
}
