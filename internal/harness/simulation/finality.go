package simulation

import (
	"fmt"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/invariant"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

// submitWrite is submitRequest for a request that may have effect only until its success or its
// terminal error. After a retryable error, or without an answer, it may take effect at any time.
func (d *document) submitWrite(node *world.Node, request *wire.Request, effect invariant.Effect, done func(*wire.Response)) {
	d.openRequestCounts[effect]++
	d.submitRequest(node, request, func(response *wire.Response) {
		if !response.Error.IsRetryable() {
			d.openRequestCounts[effect]--
		}
		done(response)
	})
}

func (d *document) checkEffect(effect invariant.Effect) {
	if count, isTracked := d.openRequestCounts[effect]; isTracked && count == 0 && isEnabled("finality") {
		d.reportf("effect after final answer", "%s committed %s after its request had a success or a terminal error", d.id, effect)
	}
}

func newAppendRequest(edits *wire.Append) *wire.Request {
	return &wire.Request{Operation: &wire.Request_Append{Append: edits}}
}

// startPrematureAppend sends an edit that the owner refuses now and would accept a little later: its
// expected_seq is still to come, or its predecessor is sent only after the answer.
func (w *workload) startPrematureAppend(d *document) {
	w.counters["client.premature_append"]++
	clientID := fmt.Sprint("premature", w.counters["client.premature_append"])
	writer := d.history.AddWriter(clientID)
	newEdit := func() *wire.Append {
		return &wire.Append{ClientId: clientID, FirstClientSeq: writer.RecordSubmit([]byte(clientID)), Edits: [][]byte{[]byte(clientID)}}
	}
	submitEdit := func(edit *wire.Append, done func()) {
		d.submitWrite(w.drawNode(), newAppendRequest(edit), invariant.NewEditEffect(clientID, edit.FirstClientSeq), func(response *wire.Response) {
			d.checkError(response.Error, wire.ErrorCode_ERROR_CODE_EXPECTED_SEQ_MISMATCH, wire.ErrorCode_ERROR_CODE_CLIENT_SEQ_GAP)
			done()
		})
	}
	if first := newEdit(); w.DrawBool(0.5) {
		first.ExpectedSeq = new(d.group.Seq() + 1)
		submitEdit(first, func() { w.AfterFunc(0, func() { w.continueTyping(d) }) })
	} else {
		submitEdit(newEdit(), func() { submitEdit(first, func() {}) })
	}
}

// continueTyping makes one more edit, if d has a client.
func (w *workload) continueTyping(d *document) {
	if len(w.listClients(d)) > 0 {
		w.submitEdits(d)
	}
}

// repeatAppend retries an acknowledged edit, which a deposed owner could answer from its own log.
func (w *workload) repeatAppend(d *document) {
	edit := d.lastAppend
	if edit == nil {
		return
	}
	d.submitRequest(w.drawNode(), newAppendRequest(edit.CloneVT()), func(response *wire.Response) {
		d.checkError(response.Error, wire.ErrorCode_ERROR_CODE_ALREADY_APPLIED)
		if expected := d.group.FindSeq(edit.ClientId, edit.FirstClientSeq); response.Error == nil && response.Acks[0].FirstSeq != expected {
			d.reportf("I4 retry has another seq", "%s acknowledged seq %d again as seq %d", d.id, expected, response.Acks[0].FirstSeq)
		}
	})
}

// continueRead asks for an edit that is known to be committed, which a deposed owner may have too.
func (w *workload) continueRead(d *document) {
	knownSeq := d.history.LastSeq()
	if knownSeq == 0 {
		return
	}
	reader := d.history.BeginRead("a later page", knownSeq-1)
	request := &wire.Request{Operation: &wire.Request_Read{Read: &wire.Read{After: knownSeq - 1, KnownSeq: knownSeq}}}
	d.submitRequest(w.drawNode(), request, func(response *wire.Response) {
		d.checkError(response.Error)
		if response.Page != nil {
			d.recordPage(reader, response.Page)
		}
	})
}
