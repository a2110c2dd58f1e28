package checker

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
)

// firstYjsClient gives client IDs the five bytes that most random ones have.
const firstYjsClient = 1 << 30

// YjsDocument is the history of a document whose clients see neither acks nor seqs. An element counts as
// acknowledged once the fabric has sent it to any client, which it does only after storing it.
type YjsDocument struct {
	document *Document
	writers  []*YjsWriter
}

// YjsWriter is one Yjs client, which types ASCII text after its own previous text.
type YjsWriter struct {
	// ID is the Yjs client ID.
	ID   uint64
	text []byte
	// deletedClocks ascends. Each element was deleted by the update that inserted its successor.
	deletedClocks []uint64
	storedClock   uint64
}

// YjsReader is what one client has received.
type YjsReader struct {
	history *YjsDocument
	name    string
	// clocks is the state vector, and ahead holds the ranges that follow a gap.
	clocks map[uint64]uint64
	ahead  []yjsRange
	// minimumClocks has each writer's storedClock at the time of the last request.
	minimumClocks []uint64
	// deletions is nil except in a final read.
	deletions map[[2]uint64]bool
}

// NewYjsDocument returns a history that reports its violations as those of d.
func (d *Document) NewYjsDocument() *YjsDocument { return &YjsDocument{document: d} }

// AddWriter returns a writer with a new client ID.
func (d *YjsDocument) AddWriter() *YjsWriter {
	d.writers = append(d.writers, &YjsWriter{ID: firstYjsClient + uint64(len(d.writers))})
	return d.writers[len(d.writers)-1]
}

// RecordSubmit returns the update that appends text. If replacesLast is set, it also deletes the previous character.
func (w *YjsWriter) RecordSubmit(text []byte, replacesLast bool) []byte {
	clock, deletedCount := w.Clock(), len(w.deletedClocks)
	if w.text = append(w.text, text...); replacesLast && clock > 0 {
		w.deletedClocks = append(w.deletedClocks, clock-1)
	}
	return encodeYjsUpdate(w.ID, clock, text, w.deletedClocks[deletedCount:])
}

// RecordAck records that the fabric has acknowledged the text before clock, through another protocol.
func (w *YjsWriter) RecordAck(clock uint64) { w.storedClock = max(w.storedClock, clock) }

// EncodeFrom returns an update with the writer's text from clock on, and all its deletions.
func (w *YjsWriter) EncodeFrom(clock uint64) []byte {
	return encodeYjsUpdate(w.ID, clock, w.text[min(clock, w.Clock()):], w.deletedClocks)
}

// Clock returns the number of characters that the writer has submitted.
func (w *YjsWriter) Clock() uint64 { return uint64(len(w.text)) }

// StoredClock returns the number of characters that the fabric has shown to be stored.
func (w *YjsWriter) StoredClock() uint64 { return w.storedClock }

// BeginRead records the start of a read or a subscription. The name appears in violations.
func (d *YjsDocument) BeginRead(name string) *YjsReader {
	reader := &YjsReader{history: d, name: name, clocks: map[uint64]uint64{}}
	reader.RecordReopen()
	return reader
}

// BeginFinalRead records the start of a full read in which every missing stored change is lost.
func (d *YjsDocument) BeginFinalRead(name string) *YjsReader {
	reader := d.BeginRead(name)
	reader.deletions = map[[2]uint64]bool{}
	return reader
}

// RecordReopen records that the client connects, and must then observe the present.
func (r *YjsReader) RecordReopen() {
	r.minimumClocks = r.minimumClocks[:0]
	for _, writer := range r.history.writers {
		r.minimumClocks = append(r.minimumClocks, writer.storedClock)
	}
}

// StateVector returns the end of the gapless elements of each client. The caller does not modify it.
func (r *YjsReader) StateVector() map[uint64]uint64 { return r.clocks }

// RecordUpdate checks a received update. It calls onAdvance, unless that is nil, for the new gapless elements.
func (r *YjsReader) RecordUpdate(data []byte, onAdvance func(client, start, end uint64)) {
	insertions, deletions, err := decodeYjsUpdate(data)
	if err != nil {
		r.history.document.reportf(PhantomEdit, "%s received %d bytes: %v", r.name, len(data), err)
	}
	for _, elements := range slices.DeleteFunc(deletions, r.reportPhantom) {
		for clock := elements.start; r.deletions != nil && clock < elements.end; clock++ {
			r.deletions[[2]uint64{elements.client, clock}] = true
		}
	}
	ranges := append(slices.DeleteFunc(insertions, r.reportPhantom), r.ahead...)
	slices.SortFunc(ranges, func(a, b yjsRange) int { return cmp.Compare(a.start, b.start) })
	r.ahead = nil
	for _, elements := range ranges {
		switch clock, writer := r.clocks[elements.client], r.history.writers[elements.client-firstYjsClient]; {
		case elements.start > clock:
			r.ahead = append(r.ahead, elements)
		case elements.end > clock:
			r.clocks[writer.ID], writer.storedClock = elements.end, max(writer.storedClock, elements.end)
			if onAdvance != nil {
				onAdvance(writer.ID, clock, elements.end)
			}
		}
	}
}

// reportPhantom reports, and returns true, unless a writer has inserted or deleted exactly those elements.
func (r *YjsReader) reportPhantom(elements yjsRange) bool {
	if index := elements.client - firstYjsClient; index < uint64(len(r.history.writers)) && r.history.writers[index].hasSubmitted(elements) {
		return false
	}
	r.history.document.reportf(PhantomEdit, "%s received clocks %d to %d of Yjs client %d with other content than was submitted",
		r.name, elements.start, elements.end, elements.client)
	return true
}

func (w *YjsWriter) hasSubmitted(elements yjsRange) bool {
	if elements.text != nil {
		return elements.end <= w.Clock() && bytes.Equal(elements.text, w.text[elements.start:elements.end])
	}
	first, _ := slices.BinarySearch(w.deletedClocks, elements.start)
	end, _ := slices.BinarySearch(w.deletedClocks, elements.end)
	return uint64(end-first) == elements.end-elements.start
}

// FinishRead checks that the reader has every change that was stored before its last request.
func (r *YjsReader) FinishRead() {
	if r.deletions == nil {
		r.checkCompleteness(StaleRead)
	} else {
		r.checkCompleteness(LostEdit)
	}
}

func (r *YjsReader) checkCompleteness(kind Kind) {
	for index, minimum := range r.minimumClocks {
		writer := r.history.writers[index]
		isMissing := func(clock uint64) bool { return clock+1 < minimum && !r.deletions[[2]uint64{writer.ID, clock}] }
		if clock := r.clocks[writer.ID]; clock < minimum {
			r.history.document.reportf(kind, "%s lacks the stored clocks %d to %d of Yjs client %d", r.name, clock, minimum, writer.ID)
		} else if r.deletions != nil && slices.ContainsFunc(writer.deletedClocks, isMissing) {
			r.history.document.reportf(kind, "%s lacks a stored deletion of Yjs client %d", r.name, writer.ID)
		}
	}
}

// AdoptOwnText records that the reader's client is writer, and so has what the fabric has stored of it.
func (r *YjsReader) AdoptOwnText(writer *YjsWriter) { r.clocks[writer.ID] = writer.storedClock }

// CountMissing returns the number of stored characters that the reader lacks.
func (r *YjsReader) CountMissing() (count int) {
	for _, writer := range r.history.writers {
		count += int(writer.storedClock - r.clocks[writer.ID])
	}
	return count
}

// FinishSubscription checks that a subscription that had time to catch up has every stored character.
// A violation quotes events.
func (r *YjsReader) FinishSubscription(events ...string) {
	if len(events) > 0 {
		r.name += " (" + strings.Join(events, "; ") + ")"
	}
	r.RecordReopen()
	r.checkCompleteness(MissedDelivery)
}
