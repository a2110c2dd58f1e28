package check

import (
	"maps"
	"slices"

	"github.com/bivane/fabric/test/audit/history"
)

// editKey identifies an edit. One that was sent without a client_id has only a digest.
type editKey struct {
	clientID  string
	clientSeq uint64
	digest    string
}

// logEntry is the edit at a seq, with the first event that showed it there.
type logEntry struct {
	editKey
	witness *history.Event
}

func getEditKey(attempt *history.Event) editKey {
	return editKey{attempt.ClientID, attempt.ClientSeq, attempt.Digest}
}

// buildLog merges every ack and page into one order.
func (d *document) buildLog() {
	d.log, d.appliedSeqs, d.attempts = map[uint64]logEntry{}, map[editKey]uint64{}, map[editKey][]*history.Event{}
	for _, event := range d.events {
		d.seqs.addValue(event.End, event.GetObservedSeq())
		if event.Kind == history.Append {
			d.attempts[getEditKey(event)] = append(d.attempts[getEditKey(event)], event)
		}
	}
	for _, event := range d.selectSuccesses(history.Append, history.Read, history.Delivery) {
		if event.Kind == history.Append {
			d.observeEdit(event, event.Seq, getEditKey(event))
		}
		for _, edit := range event.Edits {
			d.observeEdit(event, edit.Seq, d.identifyEdit(edit))
		}
	}
}

// identifyEdit ignores the client_id that a gateway has given to an edit that was sent without one.
func (d *document) identifyEdit(edit history.Edit) editKey {
	if anonymous := (editKey{digest: edit.Digest}); d.attempts[anonymous] != nil {
		return anonymous
	}
	return editKey{edit.ClientID, edit.ClientSeq, edit.Digest}
}

func (d *document) observeEdit(event *history.Event, seq uint64, key editKey) {
	if _, isKnown := d.log[seq]; !isKnown {
		d.log[seq] = logEntry{key, event}
	}
	if d.appliedSeqs[key] == 0 {
		d.appliedSeqs[key] = seq
	}
	d.expectTrue(seq > 0 && d.log[seq].editKey == key, "P2 one_order", event, "seq %d is %v, and was %v", seq, key, d.log[seq].editKey)
	d.expectTrue(d.appliedSeqs[key] == seq, "P2 applied_once", event, "%v has seq %d, and had %d", key, seq, d.appliedSeqs[key])
}

// checkLog explains each entry by a request.
func (d *document) checkLog() {
	lastClientSeqs := map[string]uint64{}
	for index, seq := range slices.Sorted(maps.Keys(d.log)) {
		entry := d.log[seq]
		if entry.clientID != "" {
			previous, hasUnobservedSeqs := lastClientSeqs[entry.clientID], seq != uint64(index+1)
			d.expectTrue(entry.clientSeq == previous+1 || hasUnobservedSeqs && entry.clientSeq > previous,
				"P2 client_order", entry.witness, "seq %d is %v, after client_seq %d", seq, entry.editKey, previous)
			lastClientSeqs[entry.clientID] = entry.clientSeq
		}
		// A gateway writes the edits of y-websocket clients. checkYjs checks their content.
		if d.attempts[entry.editKey] != nil || !history.IsYjsDocument(d.id) {
			d.checkCause(seq, entry)
		}
	}
}

// checkSavedEdits requires that each ack of a resuming session names a stored edit.
func (d *document) checkSavedEdits() {
	for _, event := range d.selectSuccesses(history.Saved) {
		seq := d.appliedSeqs[getEditKey(event)]
		d.expectTrue(seq > 0 && (event.Seq == 0 || event.Seq == seq), "P1 saved_edit_is_stored", event, "the edit has seq %d in the log", seq)
	}
}

func (d *document) checkCause(seq uint64, entry logEntry) {
	candidates := slices.Clone(d.attempts[entry.editKey])
	for _, filter := range []struct {
		rule, problem string
		isExcluded    func(*history.Event) bool
	}{
		{"P2 edit_was_sent", "no client had sent it", func(e *history.Event) bool { return e.Start > entry.witness.End }},
		{"API refusal_has_no_effect", "every attempt got a terminal error", func(e *history.Event) bool { return !mayHaveEffect(e) }},
		{"P2 append_real_time", "that seq was observed before it was sent", func(e *history.Event) bool {
			return d.seqs.getBefore(e.Start) >= seq
		}},
		{"API expected_seq", "its expected_seq differs", func(e *history.Event) bool {
			return e.ExpectedSeq != nil && *e.ExpectedSeq != seq-1
		}},
	} {
		candidates = slices.DeleteFunc(candidates, filter.isExcluded)
		d.expectTrue(len(candidates) > 0, filter.rule, entry.witness, "seq %d is %v, but %s", seq, entry.editKey, filter.problem)
		if len(candidates) == 0 {
			return
		}
	}
}
