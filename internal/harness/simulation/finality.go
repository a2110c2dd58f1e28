package simulation

import (
	"fmt"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/invariant"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

// submitWrite is submitRequest for a request that may have effect only until its success or its
// terminal error. After a retryable error, or without an answer, it may take effect at any time.
func (d *document) submitWrite(node *world.Node, request *wire.Request, done func(*wire.Response)) {
	effect := invariant.GetEffect(request)
	d.openRequestCounts[effect]++
	d.submitRequest(node, request, func(response *wire.Response) {
		if !response.Error.IsRetryable() {
			d.tracef("%s gives the final answer for %s of %s", node, effect, d.key)
			d.openRequestCounts[effect]--
		}
		done(response)
	})
}

// handleDuplicate counts a copy that appears within a connection as a further request without an
// answer. TLS rules such a copy out and its sender cannot know of it, so I11 does not cover it.
func (c *cluster) handleDuplicate(message *wire.Message) {
	effect := invariant.GetEffect(message.GetRequest())
	for _, d := range c.documents {
		if d.key == message.Key && d.openRequestCounts[effect] > 0 {
			d.openRequestCounts[effect]++
		}
	}
}

func (d *document) checkEffect(effect invariant.Effect) {
	d.tracef("COMMIT %s %s", d.key, effect)
	if count, isTracked := d.openRequestCounts[effect]; isTracked && count == 0 {
		d.reportf("I11 effect after final answer", "%s committed %s after its request had a success or a terminal error", d.id, effect)
	}
}

func newAppendRequest(edits *wire.Append) *wire.Request {
	return &wire.Request{Operation: &wire.Request_Append{Append: edits}}
}

// newOneTimeWriter returns the function that makes the successive edits of a new client.
func (d *document) newOneTimeWriter() (newEdit func() *wire.Append) {
	d.counters["client.one_time_writer"]++
	clientID := fmt.Sprint("writer", d.counters["client.one_time_writer"])
	writer := d.history.AddWriter(clientID)
	return func() *wire.Append {
		return &wire.Append{ClientId: clientID, FirstClientSeq: writer.RecordSubmit([]byte(clientID)), Edits: [][]byte{[]byte(clientID)}}
	}
}

// submitOnce sends one edit without a retry.
func (d *document) submitOnce(edit *wire.Append, done func()) {
	effect := invariant.GetEffect(newAppendRequest(edit))
	d.submitWrite(d.drawEntryNode(), newAppendRequest(edit.CloneVT()), func(response *wire.Response) {
		d.checkError(response.Error, wire.ErrorCode_ERROR_CODE_EXPECTED_SEQ_MISMATCH, wire.ErrorCode_ERROR_CODE_CLIENT_SEQ_GAP)
		switch seq := d.group.FindSeq(edit.ClientId, edit.FirstClientSeq); {
		case response.Error == nil && response.Acks[0].FirstSeq != seq:
			d.reportf("I2 ack without commit", "%s acknowledged %s as seq %d", d.id, effect, response.Acks[0].FirstSeq)
		case response.Error != nil && d.openRequestCounts[effect] == 0 && seq != 0 && !d.isDeleted():
			d.reportf("I11 effect despite terminal error", "%s refused %s, which has seq %d", d.id, effect, seq)
		}
		done()
	})
}

// startPrematureAppend sends an edit that the owner refuses now and would accept a little later: its
// expected_seq is still to come, or its predecessor is sent only after the answer.
func (w *workload) startPrematureAppend(d *document) {
	newEdit := d.newOneTimeWriter()
	if first := newEdit(); w.DrawBool(0.5) {
		first.ExpectedSeq = new(d.group.Seq() + 1)
		d.submitOnce(first, func() { d.submitOnce(d.newOneTimeWriter()(), func() {}) })
	} else {
		d.submitOnce(newEdit(), func() { d.submitOnce(first, func() {}) })
	}
}

// repeatAppend retries an acknowledged edit, which a deposed owner could answer from its own log.
func (w *workload) repeatAppend(d *document) {
	edit := d.lastAppend
	if edit == nil {
		return
	}
	d.submitRequest(d.drawEntryNode(), newAppendRequest(edit.CloneVT()), func(response *wire.Response) {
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
	d.submitRequest(d.drawEntryNode(), request, func(response *wire.Response) {
		d.checkError(response.Error)
		if response.Page != nil {
			d.recordPage(reader, response.Page)
		}
	})
}
