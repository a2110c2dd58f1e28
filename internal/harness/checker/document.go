package checker

import (
	"fmt"

	"github.com/cespare/xxhash/v2"
)

// Document is the history of one document. Every edit to it must be recorded by a Writer.
type Document struct {
	checker     *Checker
	name        string
	writers     []*Writer
	writersByID map[string]*Writer
	// log[seq-1] is the edit that was first observed at seq, or zero.
	log            []editID
	epochs         []epochRange
	submittedCount uint64
	// lastSeq is the highest seq in any response.
	lastSeq uint64
}

// editID names an edit by its writer's index and its client_seq.
type editID struct {
	writer, clientSeq uint32
}

// NewDocument returns the history of a document that has no edits.
func (c *Checker) NewDocument(name string) *Document {
	return &Document{checker: c, name: name, writersByID: map[string]*Writer{}}
}

// LastSeq returns the highest seq that any client has observed.
func (d *Document) LastSeq() uint64 { return d.lastSeq }

// RecordPhantomSnapshot reports a snapshot that no client has written.
func (d *Document) RecordPhantomSnapshot(seq uint64) {
	d.reportf(PhantomEdit, "the snapshot at seq %d has other data than was submitted", seq)
}

// RecordForgottenDeletion reports a read that began after an acknowledged deletion, and did not see it.
func (d *Document) RecordForgottenDeletion() {
	d.reportf(StaleRead, "a read did not find the document deleted")
}

func (d *Document) reportf(kind Kind, format string, arguments ...any) {
	d.checker.Report(Violation{Kind: kind, Document: d.name, Detail: fmt.Sprintf(format, arguments...)})
}

func (d *Document) getRecord(id editID) *editRecord {
	return &d.writers[id.writer].edits[id.clientSeq-1]
}

func (d *Document) describeEdit(id editID) string {
	return fmt.Sprintf("edit %d of client %q", id.clientSeq, d.writers[id.writer].clientID)
}

func hashData(data []byte) uint32 { return uint32(xxhash.Sum64(data)) }

// observeSeq records that seq is committed, and reports whether that is possible.
func (d *Document) observeSeq(seq uint64) bool {
	if seq > d.submittedCount {
		d.reportf(PhantomEdit, "seq %d exists, but clients submitted only %d edits", seq, d.submittedCount)
		return false
	}
	d.lastSeq = max(d.lastSeq, seq)
	return true
}

// observeEdit checks an edit that a client received. It returns its writer, or nil for a phantom.
func (d *Document) observeEdit(edit Edit) *Writer {
	writer := d.writersByID[edit.ClientID]
	if writer == nil || !writer.hasSubmitted(edit.ClientSeq) {
		d.reportf(PhantomEdit, "seq %d is edit %d of client %q, which was never submitted", edit.Seq, edit.ClientSeq, edit.ClientID)
		return nil
	}
	id := editID{writer.index, uint32(edit.ClientSeq)}
	if d.getRecord(id).hash != hashData(edit.Data) {
		d.reportf(PhantomEdit, "seq %d, %s, has other data than was submitted", edit.Seq, d.describeEdit(id))
		return nil
	}
	d.assignSeq(id, edit.Seq)
	return writer
}

// assignSeq records that a response put the edit at seq, and checks that edits and seqs map one to one.
func (d *Document) assignSeq(id editID, seq uint64) {
	if seq == 0 {
		d.reportf(Order, "%s has seq 0", d.describeEdit(id))
		return
	}
	var occupant editID
	if seq <= uint64(len(d.log)) {
		occupant = d.log[seq-1]
	}
	record, isOccupied := d.getRecord(id), occupant != editID{}
	switch {
	case occupant == id:
	case record.isOrdered() && !isOccupied:
		d.reportf(DuplicateEdit, "%s is at seq %d and at seq %d", d.describeEdit(id), record.getSeq(), seq)
	case isOccupied && !record.isOrdered() && d.getRecord(occupant).isAcknowledged():
		d.reportf(LostEdit, "%s was acknowledged at seq %d, which now is %s", d.describeEdit(occupant), seq, d.describeEdit(id))
	case isOccupied:
		d.reportf(Order, "seq %d is both %s and %s", seq, d.describeEdit(occupant), d.describeEdit(id))
	case d.observeSeq(seq):
		d.checkOrder(id, seq)
		for uint64(len(d.log)) < seq {
			d.log = append(d.log, editID{})
		}
		d.log[seq-1] = id
		record.setSeq(seq)
	}
}

// checkOrder checks the first seq of an edit against real time and against its client's order.
func (d *Document) checkOrder(id editID, seq uint64) {
	edits := d.writers[id.writer].edits
	index := int(id.clientSeq - 1)
	switch {
	case seq <= edits[index].getSeq():
		d.reportf(Order, "%s has seq %d, but was submitted after seq %d was observed", d.describeEdit(id), seq, edits[index].getSeq())
	case index > 0 && edits[index-1].isOrdered() && edits[index-1].getSeq() > seq:
		d.reportf(Order, "%s has seq %d, before its predecessor at seq %d", d.describeEdit(id), seq, edits[index-1].getSeq())
	case index+1 < len(edits) && edits[index+1].isOrdered() && edits[index+1].getSeq() < seq:
		d.reportf(Order, "%s has seq %d, after its successor at seq %d", d.describeEdit(id), seq, edits[index+1].getSeq())
	}
}
