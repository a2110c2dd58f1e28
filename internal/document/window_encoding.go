package document

import (
	"slices"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/wire"
)

func (c *client) buildWindow() *wire.ClientWindow {
	applied := c.getApplied()
	olderCount := len(applied)
	for olderCount > 0 && applied[olderCount-1].hash != 0 {
		olderCount--
	}
	window := &wire.ClientWindow{
		LastClientSeq: c.appliedClientSeq, Subject: c.appliedSubject, IsExpirable: c.isExpirable, SharedClientSeq: c.encodeSharedSeq(),
	}
	window.Seqs, window.Hashes = splitReceipts(applied[olderCount:])
	if olderCount > 0 {
		window.OlderRuns, window.FirstHash = encodeRuns(applied[:olderCount]), applied[0].hash
	}
	return window
}

func (c *client) buildHistory() *wire.ClientHistory {
	history := &wire.ClientHistory{
		ClientId: c.id, LastClientSeq: c.appliedClientSeq, Subject: c.appliedSubject, IsExpirable: c.isExpirable, SharedClientSeq: c.encodeSharedSeq(),
	}
	history.Seqs, history.Hashes = splitReceipts(c.getApplied())
	return history
}

func (c *client) encodeSharedSeq() *uint64 {
	if c.appliedSubject == "" || c.isSharedUnknown {
		return nil
	}
	return new(c.sharedClientSeq)
}

func splitReceipts(receipts []receipt) (seqs, hashes []uint64) {
	seqs, hashes = make([]uint64, len(receipts)), make([]uint64, len(receipts))
	for index, edit := range receipts {
		seqs[index], hashes[index] = edit.seq, edit.hash
	}
	return seqs, hashes
}

func encodeRuns(receipts []receipt) (runs []uint64) {
	var lastSeq uint64
	for _, edit := range receipts {
		if runs == nil || edit.seq != lastSeq+1 {
			runs = append(runs, edit.seq-lastSeq, 0)
		}
		runs[len(runs)-1]++
		lastSeq = edit.seq
	}
	return runs
}

// setWindow replaces the window of a client without accepted edits.
func (c *client) setWindow(window *wire.ClientWindow) {
	c.appliedClientSeq, c.receipts = window.LastClientSeq, slices.Grow(c.receipts[:0], len(window.Seqs))
	c.subject, c.appliedSubject = window.Subject, window.Subject
	c.acceptedClientSeq, c.isExpirable, c.sharedClientSeq = window.LastClientSeq, window.IsExpirable, window.GetSharedClientSeq()
	c.isSharedUnknown = window.Subject != "" && window.SharedClientSeq == nil
	var lastSeq uint64
	for run := range slices.Chunk(window.OlderRuns, 2) {
		for offset := range run[1] {
			c.receipts = append(c.receipts, receipt{seq: lastSeq + run[0] + offset})
		}
		lastSeq += run[0] + run[1] - 1
	}
	if len(c.receipts) > 0 {
		c.receipts[0].hash = window.FirstHash
	}
	for index, seq := range window.Seqs {
		c.receipts = append(c.receipts, receipt{seq, window.Hashes[index]})
	}
}

func (c *client) setHistory(history *wire.ClientHistory) {
	c.setWindow(&wire.ClientWindow{
		LastClientSeq: history.LastClientSeq, Seqs: history.Seqs, Hashes: history.Hashes, Subject: history.Subject,
		IsExpirable: history.IsExpirable, SharedClientSeq: history.SharedClientSeq,
	})
}

// decodeClient returns the client whose window is the stored value with name.
func decodeClient(name, value []byte) *client {
	stored := &client{id: string(name[len(clientPrefix):])}
	stored.setWindow(disk.Decode[wire.ClientWindow](value))
	return stored
}
