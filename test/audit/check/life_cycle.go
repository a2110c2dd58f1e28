package check

import (
	"math"
	"slices"
	"time"

	"github.com/bivane/fabric/test/audit/history"
)

const never = time.Duration(math.MaxInt64)

func (d *document) buildLifeCycle() {
	d.existedAt, d.deleteSentAt, d.deletedAt = never, never, never
	for _, event := range d.events {
		if event.Kind == history.Delete && mayHaveEffect(event) {
			d.deleteSentAt = min(d.deleteSentAt, event.Start)
		}
		if event.GetCode() == "deleted" || event.Kind == history.Delete && event.Error == nil {
			d.deletedAt = min(d.deletedAt, event.End)
		}
		isResponse := !slices.Contains([]history.Kind{history.YjsSend, history.Broadcast, history.Drain, history.Attachment}, event.Kind)
		if event.GetCode() == "deleted" || event.Error == nil && isResponse {
			d.existedAt = min(d.existedAt, event.End)
		}
	}
}

// checkLifeCycle requires one linearizable sequence of missing, existing and deleted.
func (d *document) checkLifeCycle() {
	d.checkCreationWasSent()
	creationCount := 0
	for _, event := range d.events {
		switch {
		case event.Created:
			creationCount++
			d.expectTrue(creationCount == 1 && event.Start < d.existedAt, "I6 created_once", event,
				"creation %d of a document that existed at %v", creationCount, d.existedAt)
		case event.GetCode() == "not_found":
			isCreating := event.Kind == history.Create || event.Kind == history.Append
			d.expectTrue(event.Start < d.existedAt && !isCreating, "I6 not_found", event, "the document existed at %v", d.existedAt)
		case event.GetCode() == "deleted":
			d.expectTrue(d.deleteSentAt < event.End, "I6 delete_was_sent", event, "every deletion sent by then got a terminal error")
		}
		if event.Start > d.deletedAt && event.IsDefinite() {
			d.expectTrue(event.GetCode() == "deleted", "I6 stays_deleted", event, "the document was deleted at %v", d.deletedAt)
		}
	}
}

// checkCreationWasSent requires that refused HTTP appends create nothing. A native append opens an editor's session,
// which creates the document. So does a y-websocket connection, which is recorded only if it succeeds.
func (d *document) checkCreationWasSent() {
	if d.existedAt != never {
		d.expectTrue(d.mayExistAt(d.existedAt), "I6 creation_was_sent", d.events[0],
			"the document existed at %v, and every append sent by then got a terminal error", d.existedAt)
	}
}

func (d *document) mayExistAt(at time.Duration) bool {
	return history.IsYjsDocument(d.id) || slices.ContainsFunc(d.events, func(e *history.Event) bool {
		mayCreate := e.Kind == history.Create || e.Kind == history.Append && (e.Protocol != history.HTTP || mayHaveEffect(e))
		return mayCreate && e.Start < at
	})
}
