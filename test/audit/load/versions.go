package load

import (
	"slices"
	"time"

	"github.com/bivane/fabric/test/audit/history"
)

func newVersionRead(document string, atSeq uint64) operation {
	read := newHTTPOperation(history.ReadVersion, document)
	read.AtSeq = atSeq
	return read
}

// readEarlierVersion reads the first page of a busy document at a random seq or a recent time.
func (w *workload) readEarlierVersion() {
	document := selectElement(w.random, slices.Concat(w.hotDocuments, w.yjsDocuments))
	lastSeq := w.getLastSeq(document)
	if lastSeq == 0 {
		return
	}
	read := newVersionRead(document, 1+w.random.Uint64N(lastSeq))
	read.Limit = new(1 + w.random.Uint32N(20))
	if w.drawBoolean(0.3) {
		read.AtSeq, read.AtTime = 0, time.Now().Add(-time.Second-w.drawDuration(10*time.Second)).UTC().Truncate(time.Millisecond)
	}
	w.callOnce(w.selectNode(), history.HTTP, read)
}

// readEveryEdit reads the edits that snapshots have replaced too. Only a page from the start may have a snapshot.
func (w *workload) readEveryEdit(document string) {
	lastSeq := w.getLastSeq(document)
	for after, endSeq := range []uint64{1, lastSeq}[:min(lastSeq, 2)] {
		read := newVersionRead(document, endSeq)
		read.After, read.IsFinal = uint64(after), true
		w.readAllPages(read)
	}
}
