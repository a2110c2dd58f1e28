package checker

const (
	orderedFlag      = 1 << 31
	acknowledgedFlag = 1 << 30
	seqMask          = acknowledgedFlag - 1
)

// editRecord is a submitted edit.
type editRecord struct {
	hash uint32
	// state holds the flags and a seq: the edit's own once it is ordered, and until then the
	// document's last observed seq at its submission.
	state uint32
}

func (r *editRecord) isOrdered() bool      { return r.state&orderedFlag != 0 }
func (r *editRecord) isAcknowledged() bool { return r.state&acknowledgedFlag != 0 }
func (r *editRecord) getSeq() uint64       { return uint64(r.state & seqMask) }
func (r *editRecord) setSeq(seq uint64)    { r.state = r.state&^seqMask | orderedFlag | uint32(seq) }

// Writer records the edits of one client ID.
type Writer struct {
	document *Document
	clientID string
	index    uint32
	edits    []editRecord
}

// AddWriter returns the writer with the given client ID, which it creates on first use.
func (d *Document) AddWriter(clientID string) *Writer {
	writer := d.writersByID[clientID]
	if writer == nil {
		writer = &Writer{document: d, clientID: clientID, index: uint32(len(d.writers))}
		d.writers = append(d.writers, writer)
		d.writersByID[clientID] = writer
	}
	return writer
}

// Index returns the number of writers that the document had before this one.
func (w *Writer) Index() int { return int(w.index) }

// RecordSubmit records the client's next edit and returns its client_seq. Retries are not recorded.
func (w *Writer) RecordSubmit(data []byte) uint64 {
	w.edits = append(w.edits, editRecord{hash: hashData(data), state: uint32(w.document.lastSeq)})
	w.document.submittedCount++
	return uint64(len(w.edits))
}

func (w *Writer) hasSubmitted(clientSeq uint64) bool {
	return clientSeq >= 1 && clientSeq <= uint64(len(w.edits))
}

// RecordAck checks an acknowledgement. Acknowledgements may repeat and arrive in any order.
func (w *Writer) RecordAck(ack Ack) {
	document := w.document
	if !w.hasSubmitted(ack.ClientSeq) {
		document.reportf(PhantomEdit, "edit %d of client %q was acknowledged but never submitted", ack.ClientSeq, w.clientID)
		return
	}
	id := editID{w.index, uint32(ack.ClientSeq)}
	document.assignSeq(id, ack.Seq)
	document.getRecord(id).state |= acknowledgedFlag
	document.observeHead(Head{Seq: ack.Seq, Epoch: ack.Epoch, Owner: ack.Owner})
	if !document.checker.spansFailureDomains(ack.StoredAt) {
		document.reportf(SingleDomainAck, "seq %d was acknowledged with stored_at %q", ack.Seq, ack.StoredAt)
	}
}

func (c *Checker) spansFailureDomains(sites []string) bool {
	first := ""
	for _, site := range sites {
		domain := c.FailureDomains[site]
		if first == "" {
			first = domain
		} else if domain != "" && domain != first {
			return true
		}
	}
	return false
}

// RecordStored records an edit that an earlier history saw acknowledged as the document's next seq.
func (w *Writer) RecordStored(data []byte) {
	id := editID{w.index, uint32(w.RecordSubmit(data))}
	w.document.assignSeq(id, w.document.lastSeq+1)
	w.document.getRecord(id).state |= acknowledgedFlag
}
