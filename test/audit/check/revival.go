package check

import (
	"time"

	"github.com/bivane/fabric/test/audit/history"
)

// maxRevivalLoss bounds "the last moments before the failure" of docs/operations/backup.md.
const maxRevivalLoss = time.Second

// applyRevival gives an unknown outcome to each response that a revival may have undone: those from
// maxRevivalLoss before the failure until the revival, except for the acks of kept edits. Every rule
// then applies to the remaining responses.
func (d *document) applyRevival() {
	d.undoneEdits = map[editKey]bool{}
	for _, revival := range d.selectSuccesses(history.Revival) {
		var safeSeq uint64
		var events []*history.Event
		for _, event := range d.events {
			isKept := event.Kind == history.Append && event.Error == nil && event.Seq <= revival.Seq
			switch {
			case event == revival:
				continue
			case event.End < revival.Start-maxRevivalLoss:
				safeSeq = max(safeSeq, event.GetObservedSeq())
			case event.End < revival.End && event.IsDefinite() && !isKept:
				d.undoneEdits[getEditKey(event)] = true
				event = new(*event)
				event.Response = history.Response{Error: &history.Error{Code: history.NoResponse, Retryable: true}}
			}
			events = append(events, event)
		}
		d.events, d.isRevived = events, true
		d.expectTrue(revival.Seq >= safeSeq, "Revival bounded_loss", revival, "seq %d was observed %v before the failure", safeSeq, maxRevivalLoss)
	}
}
