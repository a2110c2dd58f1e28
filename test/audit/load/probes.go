package load

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/bivane/fabric/test/audit/history"
)

const monitorInterval = 500 * time.Millisecond

// monitorNode records when a node is silent, which separates a hung request from a stopped node.
func (w *workload) monitorNode(ctx context.Context, node Node) {
	for w.sleepAround(ctx, monitorInterval/2) {
		start := w.recorder.GetTime()
		probeContext, cancel := context.WithTimeout(context.Background(), monitorInterval)
		if _, _, err := w.fetchURL(probeContext, http.MethodGet, node.ClientURL+"/v1/sites", "", nil); err != nil {
			w.recorder.RecordEvent(history.Event{Kind: history.Silence, Site: node.Site, Node: node.ClientURL, Start: start})
		}
		cancel()
	}
}

// probeDocuments has a new client write to each document. Until the last heal it leaves most closed
// documents alone, so that only background repair carries them through successive disk losses.
func (w *workload) probeDocuments(isLastHeal bool) {
	w.recorder.RecordEvent(history.Event{Kind: history.Heal})
	for _, document := range w.listDocuments() {
		if isLastHeal || !slices.Contains(w.closedDocuments, document) || w.drawBoolean(0.1) {
			w.tasks.Go(func() { w.probeDocument(document) })
		}
	}
}

// probeDocument stays with one node for as long as that node responds.
func (w *workload) probeDocument(document string) {
	edit := w.addLabel(newAppend(document, w.generateName("probe"), 1))
	if history.IsYjsDocument(document) {
		edit.spans = []history.Span{{Author: w.generateAuthor(document), Length: 1}}
		edit.body = encodeUpdate(edit.spans)
	}
	node := w.selectNode()
	for deadline := time.Now().Add(operationTimeout); time.Now().Before(deadline); time.Sleep(2 * retryDelay) {
		response := w.callOnce(node, history.HTTP, edit)
		if response.IsDefinite() {
			return
		}
		if response.GetCode() == history.NoResponse {
			node = w.selectNode()
		}
	}
}

// probeFormerOwner follows the first ack of an epoch with reads at the previous owner's site, which
// may not know yet that it was replaced.
func (w *workload) probeFormerOwner(document string, ack history.Response) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	previous := w.newestAcks[document]
	if ack.Epoch <= previous.Epoch {
		return
	}
	w.newestAcks[document] = ack
	continued := newOperation(history.Read, document)
	continued.After, continued.KnownSeq = ack.Seq-1, ack.Seq
	for _, node := range w.Nodes {
		if node.Site == previous.Owner {
			w.tasks.Go(func() { w.callOnce(node, history.HTTP, continued) })
			w.tasks.Go(func() { w.callOnce(node, history.HTTP, newSeqRead(document)) })
		}
	}
}

func (w *workload) readFinalState(document string) {
	read := newOperation(history.Read, document)
	read.IsFinal = true
	if history.IsYjsDocument(document) {
		w.readYjsState(read)
	} else {
		w.readAllPages(read)
	}
}
