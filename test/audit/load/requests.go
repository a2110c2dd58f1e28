package load

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/bivane/fabric/test/audit/history"
)

// runRequestWriter appends one edit at a time, and sometimes sends an edit that must be refused.
func (w *workload) runRequestWriter(ctx context.Context) {
	document, clientID := w.selectHotDocument(), w.generateName("writer")
	for clientSeq := uint64(1); w.sleepAround(ctx, 50*time.Millisecond); clientSeq++ {
		if w.callUntilDefinite(newAppend(document, clientID, clientSeq)).Error != nil {
			return
		}
		if w.drawBoolean(0.1) {
			invalid := newAppend(document, clientID, selectElement(w.random, []uint64{clientSeq, clientSeq + 1_000_000}))
			invalid.body = generateData(w.generateName("invalid"))
			w.callUntilDefinite(invalid)
		}
	}
}

// runConditionalWriter competes for a document's next seq. It changes its bytes after each conflict.
func (w *workload) runConditionalWriter(ctx context.Context) {
	document, clientID := selectElement(w.random, w.contendedDocuments), w.generateName("conditional")
	if w.drawBoolean(0.3) {
		document = w.selectHotDocument()
	}
	for clientSeq := uint64(1); ctx.Err() == nil; {
		edit := newAppend(document, clientID, clientSeq)
		edit.ExpectedSeq, edit.body = new(w.getLastSeq(document)), generateData(w.generateName("rebased"))
		switch response := w.callUntilDefinite(edit); response.GetCode() {
		case "":
			clientSeq++
			w.sleepAround(ctx, 300*time.Millisecond)
		case "expected_seq_mismatch":
		default:
			return
		}
	}
}

func (w *workload) appendAnonymously() {
	edit := newOperation(history.Append, w.selectHotDocument())
	edit.body = generateData(w.generateName("anonymous"))
	w.callOnce(w.selectNode(), history.HTTP, edit)
}

func (w *workload) readRecentEdits() {
	read := newOperation(history.Read, w.selectHotDocument())
	lastSeq := w.getLastSeq(read.Document)
	read.After = lastSeq - min(lastSeq, w.random.Uint64N(20))
	if w.drawBoolean(0.3) {
		read.After, read.Limit = w.random.Uint64N(lastSeq+1), new(w.random.Uint32N(10))
	}
	if w.drawBoolean(0.3) {
		continued := read
		continued.KnownSeq = lastSeq
		w.tasks.Go(func() { w.callOnce(w.selectNode(), w.selectProtocol(continued), continued) })
	}
	w.callOnce(w.selectNode(), w.selectProtocol(read), read)
}

func (w *workload) locateOrMove() {
	request := newOperation(history.Locate, selectElement(w.random, slices.Concat(w.yjsDocuments, w.contendedDocuments)))
	if w.drawBoolean(0.8) {
		request.Document = w.selectHotDocument()
	}
	if w.drawBoolean(0.4) {
		request.kind, request.TargetSite = history.Move, w.selectNode().Site
	}
	w.callOnce(w.selectNode(), w.selectProtocol(request), request)
}

// runSnapshotWriter compacts only edits that it has read, so the record has every seq.
func (w *workload) runSnapshotWriter(ctx context.Context) {
	readSeqs := map[string]uint64{}
	for w.sleepAround(ctx, 500*time.Millisecond) {
		read := newOperation(history.Read, w.selectHotDocument())
		if w.drawBoolean(0.2) {
			read.Document = selectElement(w.random, w.stormDocuments)
		}
		read.After = readSeqs[read.Document]
		parts, _ := w.readAllPages(read)
		if len(parts) == 0 {
			continue
		}
		readSeq := parts[len(parts)-1].Seq
		readSeqs[read.Document] = readSeq
		snapshot := w.newSnapshot(read.Document, selectElement(w.random, []uint64{readSeq, readSeq, readSeq, 1 + w.random.Uint64N(readSeq), 1 << 40}))
		if w.drawBoolean(0.05) {
			snapshot.body = bytes.Repeat(snapshot.body, 1_500_000/len(snapshot.body))
		}
		w.callUntilDefinite(snapshot)
	}
}

// runLifeCycles races the creation of new names, and then their deletion, with other requests.
func (w *workload) runLifeCycles(ctx context.Context) {
	for w.sleepAround(ctx, 100*time.Millisecond) {
		document := w.prefix + w.generateName("raced é")
		w.raceRequests(document, history.Create, history.Create, history.Create, history.Append, history.Read)
		if w.drawBoolean(0.6) {
			w.raceRequests(document, history.Delete, history.Append, history.Move, history.Read)
		}
		w.raceRequests(document, history.Create, history.Append, history.Read)
	}
}

func (w *workload) raceRequests(document string, kinds ...history.Kind) {
	var group sync.WaitGroup
	meanDelay := selectElement(w.random, []time.Duration{time.Millisecond, 200 * time.Millisecond})
	for _, kind := range kinds {
		request := newOperation(kind, document)
		switch kind {
		case history.Append:
			request = newAppend(document, w.generateName("racer"), 1)
		case history.Move:
			request.TargetSite = w.selectNode().Site
		}
		group.Go(func() {
			time.Sleep(w.drawDuration(meanDelay))
			if kind == history.Move {
				w.tasks.Go(func() { w.callOnce(w.selectNode(), history.HTTP, request) })
			} else {
				w.callUntilDefinite(request)
			}
		})
	}
	group.Wait()
}
