package checker

// Reader records a linearizable read of one or more pages, or a subscription with its reconnects.
type Reader struct {
	document *Document
	name     string
	// position is the last seq that the reader has.
	position uint64
	// minimumSeq is the document's last observed seq when the reader began.
	minimumSeq uint64
	// didExist is whether the document was known to exist when the reader began.
	didExist bool
	headSeq  uint64
	isFinal  bool
}

// BeginRead records the start of a read or a subscription for the edits that follow the seq after.
// The name appears in violations.
func (d *Document) BeginRead(name string, after uint64) *Reader {
	return &Reader{document: d, name: name, position: after, minimumSeq: d.lastSeq, didExist: len(d.epochs) > 0}
}

// BeginFinalRead records the start of a full read in which every missing acknowledged edit is lost.
func (d *Document) BeginFinalRead(name string) *Reader {
	reader := d.BeginRead(name, 0)
	reader.isFinal = true
	return reader
}

// Position returns the last seq that the reader has.
func (r *Reader) Position() uint64 { return r.position }

// RecordReopen records that the client sends a new open request, which must observe the present.
func (r *Reader) RecordReopen() { r.minimumSeq = r.document.lastSeq }

// RecordHead checks the result of a linearizable read: a page of a read, before its edits, or the
// reply to an open.
func (r *Reader) RecordHead(head Head) {
	document := r.document
	switch {
	case head.Seq < r.headSeq:
		document.reportf(WentBackward, "%s read seq %d after seq %d", r.name, head.Seq, r.headSeq)
	case head.Seq < r.minimumSeq:
		if !r.isFinal || !r.reportLostEdits(head.Seq, r.minimumSeq) {
			document.reportf(StaleRead, "%s read seq %d from %q, but began after seq %d was observed",
				r.name, head.Seq, head.Owner, r.minimumSeq)
		}
	case head == Head{} && r.didExist:
		document.reportf(StaleRead, "%s did not find the document, which exists", r.name)
	}
	if head != (Head{}) && document.observeSeq(head.Seq) {
		r.headSeq = max(r.headSeq, head.Seq)
		document.observeHead(head)
	}
}

// reportLostEdits reports the acknowledged edits in (after, last], and whether there are any.
func (r *Reader) reportLostEdits(after, last uint64) bool {
	document, isLost := r.document, false
	for seq := after + 1; seq <= min(last, uint64(len(document.log))); seq++ {
		if id := document.log[seq-1]; id != (editID{}) && document.getRecord(id).isAcknowledged() {
			document.reportf(LostEdit, "%s lacks seq %d, the acknowledged %s", r.name, seq, document.describeEdit(id))
			isLost = true
		}
	}
	return isLost
}

// RecordSnapshot records that the reader received a snapshot in place of the edits up to seq.
func (r *Reader) RecordSnapshot(seq uint64) {
	if seq < r.position {
		r.document.reportf(WentBackward, "%s received a snapshot at seq %d after seq %d", r.name, seq, r.position)
	} else if r.document.observeSeq(seq) {
		r.advanceTo(seq)
	}
}

// RecordEdit checks the next edit that the reader received. It returns the edit's writer, or nil if
// no client submitted the edit.
func (r *Reader) RecordEdit(edit Edit) *Writer {
	switch {
	case edit.Seq <= r.position:
		r.document.reportf(WentBackward, "%s received seq %d after seq %d", r.name, edit.Seq, r.position)
	case edit.Seq > r.position+1:
		r.reportGap(edit.Seq - 1)
	}
	r.advanceTo(edit.Seq)
	return r.document.observeEdit(edit)
}

// RecordCheckedEdits records that the reader received, without a gap, the edits up to seq, and that the
// caller found each equal to one that another reader passed to RecordEdit.
func (r *Reader) RecordCheckedEdits(seq uint64) { r.advanceTo(seq) }

func (r *Reader) advanceTo(seq uint64) {
	r.position, r.headSeq = max(r.position, seq), max(r.headSeq, seq)
}

func (r *Reader) reportGap(last uint64) {
	if !r.isFinal || !r.reportLostEdits(r.position, last) {
		r.document.reportf(MissedDelivery, "%s did not receive seq %d to %d", r.name, r.position+1, last)
	}
}

// FinishRead checks that a read without a limit returned every edit up to its head.
func (r *Reader) FinishRead() {
	if r.position < r.headSeq {
		r.reportGap(r.headSeq)
	}
	if r.isFinal {
		r.document.checkClientGaps()
	}
}

// FinishSubscription checks that a subscription that had time to catch up has every observed edit.
func (r *Reader) FinishSubscription() {
	if r.position < r.document.lastSeq {
		r.reportGap(r.document.lastSeq)
	}
}

// checkClientGaps reports edits that were applied without their predecessor. A seq that no client
// observed, because a snapshot replaced it, may be that predecessor.
func (d *Document) checkClientGaps() {
	for _, id := range d.log {
		if id == (editID{}) {
			return
		}
		if id.clientSeq > 1 && !d.getRecord(editID{id.writer, id.clientSeq - 1}).isOrdered() {
			d.reportf(Order, "%s was applied without its predecessor", d.describeEdit(id))
		}
	}
}
