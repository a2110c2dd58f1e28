package check

import (
	"slices"

	"github.com/bivane/fabric/test/audit/history"
)

// extractCopies removes the events of the document's restored copies, and returns them by CopyPrefix.
func (d *document) extractCopies() map[string][]*history.Event {
	copies := map[string][]*history.Event{}
	for _, event := range d.events {
		copies[event.CopyPrefix] = append(copies[event.CopyPrefix], event)
	}
	d.events = copies[""]
	delete(copies, "")
	return copies
}

// checkCopy compares a restored copy with the document. The first of its events is the backup.
func (d *document) checkCopy(events []*history.Event) {
	backup := events[0]
	finalIndex := slices.IndexFunc(events, func(e *history.Event) bool { return e.IsFinal && e.IsDefinite() && e.GetPageEnd() == e.Seq })
	d.expectTrue(finalIndex >= 0, "Backup restored", backup, "the copy could not be read to its end")
	if finalIndex < 0 {
		return
	}
	final := events[finalIndex]
	d.checkCopyIsComplete(backup, final)
	editSentAt := never
	for _, event := range events {
		if event.Kind == history.Append {
			editSentAt = min(editSentAt, event.Start)
		}
	}
	for _, event := range events {
		switch {
		case event.Kind == history.Restore:
			d.expectTrue(event.Error == nil, "Backup restored", event, "every run of the command failed")
		case event.Kind == history.Append && event.IsDefinite():
			expectedSeq := d.appliedSeqs[getEditKey(event)]
			d.expectTrue(event.Seq == expectedSeq, "Backup applied_once", event, "the edit has seq %d in the original", expectedSeq)
		case event.Kind == history.Read && event.Error == nil:
			d.expectTrue(event.Seq == final.Seq || event.End > editSentAt, "Backup atomic", event, "the restored copy ends at seq %d", final.Seq)
			d.checkCopiedPage(event)
		}
	}
}

func (d *document) checkCopyIsComplete(backup, final *history.Event) {
	seqBefore := d.seqs.getBefore(backup.Start)
	isCopied := final.Error == nil && final.Seq >= seqBefore && d.deletedAt > backup.Start
	isDeleted := final.GetCode() == "deleted" && d.deleteSentAt < backup.End
	d.expectTrue(isCopied || isDeleted, "Backup complete", final,
		"the backup began at %v, after seq %d; the time of the deletion is %v", backup.Start, seqBefore, d.deletedAt)
}

func (d *document) checkCopiedPage(event *history.Event) {
	d.checkPage(event)
	d.checkSnapshotContent(event)
	for _, edit := range event.Edits {
		original, isObserved := d.log[edit.Seq]
		// Gateways compact the edits of a Yjs document that no client has read.
		if isObserved || !history.IsYjsDocument(d.id) {
			d.expectTrue(original.editKey == d.identifyEdit(edit), "Backup content", event, "seq %d is %v in the original", edit.Seq, original.editKey)
		}
	}
}
