package load

import (
	"time"

	"github.com/bivane/fabric/test/audit/history"
)

// Each sequence in this file sends a request once. After its final answer, the sequence changes the
// document so that a late attempt of that request would succeed and be visible.

// appendOutOfOrder uses the busy documents, because the refused edit stays acceptable whatever others append.
func (w *workload) appendOutOfOrder() {
	document, clientID := w.selectHotDocument(), w.generateName("reversed")
	second := newAppend(document, clientID, 2)
	if response := w.callOnce(w.selectNode(), history.HTTP, second); response.IsDefinite() {
		w.callUntilDefinite(newAppend(document, clientID, 1))
	} else {
		w.callUntilDefinite(second) // P5 requires a result for every edit with a client_id.
	}
}

// supersedeRequest uses documents that then stay unchanged for several seconds.
func (w *workload) supersedeRequest() {
	node, read := w.selectNode(), newOperation(history.Read, selectElement(w.random, w.quietDocuments))
	// The read gives the node a route to the owner, and records the edits that a snapshot will replace.
	page := w.callOnce(node, history.HTTP, read)
	if page.Error != nil || page.More {
		return
	}
	first, second := w.newSnapshot(read.Document, page.Seq+1), newAppend(read.Document, w.generateName("writer"), 1)
	switch w.random.IntN(3) {
	case 0:
		first = newOperation(history.Append, read.Document)
		first.ExpectedSeq, first.body = new(page.Seq+1), generateData(w.generateName("premature"))
	case 1:
		first.SnapshotSeq, second = page.Seq, w.newSnapshot(read.Document, page.Seq)
	}
	if response := w.callOnce(node, history.HTTP, first); response.IsDefinite() {
		w.callUntilDefinite(second)
	}
}

// supersedeMove moves a document twice, and locates it when a late attempt of either move would have ended.
func (w *workload) supersedeMove() {
	move := newOperation(history.Move, selectElement(w.random, w.quietDocuments))
	for range 2 {
		move.TargetSite = w.selectNode().Site
		w.callOnce(w.selectNode(), w.selectProtocol(move), move)
	}
	time.Sleep(w.drawDuration(2 * time.Second))
	w.callOnce(w.selectNode(), history.HTTP, newOperation(history.Locate, move.Document))
}
