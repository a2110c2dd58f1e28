package load

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/bivane/fabric/test/audit/history"
)

// Two waves exceed the counts of clients and edits in docs/reference/requests.md, after which a document keeps less of a past client.
const (
	oneTimeClientsPerWave = 8_400
	// A step of the trimming counts none of the edits that are in flight, which may be one window for each concurrent client.
	fullWindowsPerWave = 135 + concurrentVisitCount/2
	waveInterval       = 10 * time.Second
	// pastEditCount exceeds the 4 receipts of a trimmed window.
	pastEditCount = 8
)

// runPastClients has some clients write to a document, and return after many others have. It ignores
// Config.Scale and the end of the load, because fewer clients would test nothing.
func (w *workload) runPastClients() {
	document := w.prefix + w.generateName("crowded")
	firstSeq := w.callUntilDefinite(newAppend(document, w.generateName("creator"), 1)).Seq
	continuations := []func([]operation){w.repeatPastEdits, w.changePastEdits, w.appendNextEdit}
	if w.TokenOfOtherSubject != "" {
		continuations = append(continuations, w.appendAsOtherSubject)
	}
	var returns []func()
	for _, knownSeq := range []uint64{0, firstSeq} {
		for _, editCount := range []uint64{1, pastEditCount} {
			for _, continueClient := range continuations {
				edits := w.newClientEdits(document, editCount, knownSeq)
				w.appendBatch(w.selectNode(), edits)
				returns = append(returns, func() { continueClient(edits) })
			}
		}
	}
	w.appendWave(document, waveInterval)
	w.appendWave(document, 0)
	for _, run := range returns {
		w.tasks.Go(run)
	}
}

// newClientEdits returns the first edits of a new client. They are small, unlike those of newAppend.
func (w *workload) newClientEdits(document string, count, knownSeq uint64) (edits []operation) {
	edit := newOperation(history.Append, document)
	edit.ClientID, edit.KnownSeq = w.generateName("past"), knownSeq
	for edit.ClientSeq = 1; edit.ClientSeq <= count; edit.ClientSeq++ {
		edit.body = fmt.Append(nil, edit.ClientSeq)
		edits = append(edits, edit)
	}
	return edits
}

// appendWave returns no sooner than pause after its one-time clients have written. They stay with one
// node until it fails, so that the document moves there.
func (w *workload) appendWave(document string, pause time.Duration) {
	var node atomic.Pointer[Node]
	node.Store(new(w.selectNode()))
	forEachConcurrently(make([]string, oneTimeClientsPerWave), func(string) {
		edit, entry := w.newClientEdits(document, 1, w.getLastSeq(document))[0], node.Load()
		if response := w.callOnce(*entry, history.HTTP, edit); !response.IsDefinite() {
			node.CompareAndSwap(entry, new(w.selectNode()))
			w.callUntilDefinite(edit)
		}
	})
	endAt := time.Now().Add(pause)
	forEachConcurrently(make([]string, fullWindowsPerWave), func(string) {
		w.appendBatch(*node.Load(), w.newClientEdits(document, clientWindow, w.getLastSeq(document)))
	})
	time.Sleep(time.Until(endAt))
}

// repeatPastEdits repeats each edit with its own known_seq, without one and with a recent one.
func (w *workload) repeatPastEdits(edits []operation) {
	for _, edit := range edits {
		for _, knownSeq := range []uint64{edit.KnownSeq, 0, w.getLastSeq(edit.Document)} {
			retry := edit
			retry.KnownSeq = knownSeq
			w.tasks.Go(func() { w.callUntilDefinite(retry) })
		}
	}
}

// changePastEdits sends other bytes under each client_seq, followed by the later edits unchanged.
func (w *workload) changePastEdits(edits []operation) {
	for index, edit := range edits {
		edit.body = []byte("other")
		w.tasks.Go(func() { w.appendBatch(w.selectNode(), append([]operation{edit}, edits[index+1:]...)) })
	}
}

func (w *workload) appendNextEdit(edits []operation) {
	edit := edits[len(edits)-1]
	if edit.ClientSeq++; edit.KnownSeq > 0 {
		edit.KnownSeq = w.getLastSeq(edit.Document)
	}
	w.callUntilDefinite(edit)
}
