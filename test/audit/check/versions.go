package check

import (
	"maps"
	"slices"
	"time"

	"github.com/bivane/fabric/test/audit/history"
)

// extractVersionReads removes the reads of earlier versions, to which the rules for the present state do not apply.
func (d *document) extractVersionReads() (reads []*history.Event) {
	d.events = slices.DeleteFunc(d.events, func(event *history.Event) bool {
		if event.Kind == history.ReadVersion {
			reads = append(reads, event)
		}
		return event.Kind == history.ReadVersion
	})
	return reads
}

// checkVersions compares the history with what clients sent and received. The faults include wrong clocks, so it compares
// the times of edits only with each other.
func (d *document) checkVersions(reads []*history.Event) {
	times := map[uint64]time.Time{}
	var finalRead *history.Event
	for _, event := range reads {
		if event.Error != nil {
			isDeleted := event.GetCode() == "deleted" && d.deleteSentAt < event.End
			d.expectTrue(event.Error.Retryable || isDeleted, "History available", event, "the read of a version got %s", event.GetCode())
			continue
		}
		if event.IsFinal {
			finalRead = event
		}
		d.expectTrue(event.Start < d.deletedAt, "History hidden", event, "the document was seen to be deleted at %v", d.deletedAt)
		d.expectTrue(event.AtSeq == 0 || event.Seq == event.AtSeq, "History content", event, "the page is of seq %d", event.Seq)
		d.checkPage(event)
		d.checkSnapshotContent(event)
		for _, edit := range event.Edits {
			d.checkArchivedEdit(event, edit)
			known, isKnown := times[edit.Seq]
			d.expectTrue(!edit.Time.IsZero() && (!isKnown || known.Equal(edit.Time)), "History time", event, "seq %d had the time %v", edit.Seq, known)
			times[edit.Seq] = edit.Time
		}
	}
	if finalRead == nil {
		return
	}
	for _, seq := range slices.Sorted(maps.Keys(d.log)) {
		editTime, wasRead := times[seq]
		d.expectTrue(wasRead, "History complete", finalRead, "no page of the history has seq %d", seq)
		d.expectTrue(!wasRead || !editTime.Before(times[seq-1]), "History time", finalRead, "the time falls at seq %d", seq)
	}
	for _, event := range reads {
		if nextTime, hasNext := times[event.Seq+1]; event.Error == nil && !event.AtTime.IsZero() {
			d.expectTrue(!times[event.Seq].After(event.AtTime) && (!hasNext || nextTime.After(event.AtTime)), "History at_time", event,
				"seq %d has the time %v, and the next %v", event.Seq, times[event.Seq], nextTime)
		}
	}
}

func (d *document) checkArchivedEdit(event *history.Event, edit history.Edit) {
	original, isObserved := d.log[edit.Seq]
	key := d.identifyEdit(edit)
	if !isObserved {
		// A snapshot may replace an edit whose ack was lost, before any client reads it.
		d.expectTrue(d.attempts[key] != nil || history.IsYjsDocument(d.id), "History content", event, "no client sent seq %d", edit.Seq)
		return
	}
	d.expectTrue(original.editKey == key, "History content", event, "seq %d was %v", edit.Seq, original.editKey)
}
