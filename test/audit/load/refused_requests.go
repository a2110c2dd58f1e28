package load

import "github.com/bivane/fabric/test/audit/history"

// Each sequence in this file sends a request that must have no effect to a document of its own, and then looks for one.

func (w *workload) appendToMissingDocument() {
	edit := newAppend(w.prefix+w.generateName("missing"), w.generateName("writer"), 1)
	switch w.random.IntN(3) {
	case 0:
		edit.ClientSeq = 2
	case 1:
		edit.ExpectedSeq = new(uint64(1_000_000))
	default:
		edit.HasOtherHistory = true
	}
	w.callUntilDefinite(edit)
	w.callOnce(w.selectNode(), history.HTTP, newSeqRead(edit.Document))
}

func (w *workload) sendWithOtherHistory() {
	document := w.prefix + w.generateName("guarded")
	w.callUntilDefinite(newAppend(document, w.generateName("creator"), 1))
	move, snapshot := newOperation(history.Move, document), w.newSnapshot(document, 1)
	move.TargetSite, move.IsRetry, snapshot.IsRetry = w.selectNode().Site, true, true
	for _, request := range []operation{move, snapshot, newAppend(document, w.generateName("writer"), 1), newOperation(history.Delete, document)} {
		request.HasOtherHistory = true
		w.callUntilDefinite(request)
	}
	w.callOnce(w.selectNode(), history.HTTP, newOperation(history.Locate, document))
}

// sendLateYjsSnapshot sends snapshots with text that no edit has, which the final read must not show.
func (w *workload) sendLateYjsSnapshot() {
	document, clientID, author := w.prefix+w.generateName("late")+history.YjsSuffix, w.generateName("job"), w.nextID.Add(1)
	for seq := uint64(1); seq <= 2; seq++ {
		edit := newAppend(document, clientID, seq)
		edit.spans = []history.Span{{Author: author, Clock: seq - 1, Length: 1}}
		edit.body = encodeUpdate(edit.spans)
		if w.callUntilDefinite(edit).Seq != seq {
			return // A probe has written to the document.
		}
	}
	if w.callUntilDefinite(newOperation(history.Compact, document)).Seq < 2 {
		return
	}
	older := newOperation(history.Snapshot, document)
	older.SnapshotSeq, older.body = 1, encodeUpdate([]history.Span{{Author: w.nextID.Add(1), Length: 1}, {Author: author, Length: 2}})
	fenced, foreign := older, older
	fenced.SnapshotSeq, fenced.IsFenced = 2, true
	foreign.SnapshotSeq, foreign.HasOtherHistory = 2, true
	for _, snapshot := range []operation{older, fenced, foreign} {
		w.callOnce(w.selectNode(), history.HTTP, snapshot)
	}
}
