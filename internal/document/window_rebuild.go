package document

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/wire"
)

// Disk format 3 let the windows of past clients expire, although the log has their edits until a snapshot replaces
// them. The owner rebuilds those windows, newest edits first. Each step lowers the expired watermark past the edits
// that it has read, so any later owner can continue. Meanwhile unknown clients and snapshots wait.

const (
	// A step reads at most this much of the log, or one edit.
	maxRebuildEditCount = 4096
	maxRebuildBytes     = 1 << 20
)

func (s *Split) canRebuildWindows() bool { return s.clients.getExpiredSeq() > s.state.SnapshotSeq }

// redirectAfterRebuild runs the remaining steps, and then has the router send the request again. The request
// cannot simply continue, because its checks of the fence and the history would be out of date.
func (s *Split) redirectAfterRebuild(reply func(*wire.Response)) {
	s.proposeRebuildStep()
	s.awaitPipeline(waiterFunc(func(isApplied bool) {
		if !isApplied || s.pipeline == nil || !s.canRebuildWindows() || !s.log.TryRead(func() { s.redirectAfterRebuild(reply) }) {
			reply(replication.NewRedirect())
		}
	}))
}

// proposeRebuildStep proposes the next step, unless one is in the pipeline.
func (s *Split) proposeRebuildStep() {
	state, endSeq := s.getPipeline().state, s.clients.getExpiredSeq()
	if state.ClientRetention.Expired.Seq < endSeq {
		return
	}
	var edits []*wire.Edit
	for editCount := min(maxRebuildEditCount, endSeq-s.state.SnapshotSeq); edits == nil; editCount = max(editCount/4, 1) {
		edits = s.readLoggedEdits(endSeq-editCount, endSeq)
	}
	command, next := s.reserveBatch(maxBatchBytes+1), s.copyRetention()
	next.Expired = &wire.Watermark{Seq: edits[0].Seq - 1}
	state.ClientRetention, command.ClientRetention, command.RebuiltClients = next, next, s.clients.buildMissingWindows(edits)
}

// readLoggedEdits returns the edits after the seq after up to endSeq, or nil if they exceed maxRebuildBytes.
func (s *Split) readLoggedEdits(after, endSeq uint64) (edits []*wire.Edit) {
	sizeBytes := 0
	s.log.ScanCommands(s.findIndex(after), func(entry *wire.Entry) bool {
		for _, edit := range disk.Decode[wire.DocumentCommand](entry.Data).Edits {
			if edit.Seq > after && edit.Seq <= endSeq {
				edits = append(edits, edit)
			}
		}
		sizeBytes += len(entry.Data)
		return len(edits) == 0 || edits[len(edits)-1].Seq < endSeq && sizeBytes < maxRebuildBytes
	})
	if edits[len(edits)-1].Seq < endSeq {
		return nil
	}
	return edits
}

// buildMissingWindows returns a trimmed window for each author of edits that has none.
func (t *clientTable) buildMissingWindows(edits []*wire.Edit) (histories []*wire.ClientHistory) {
	// An author that has a window maps to nil.
	byID := map[string]*wire.ClientHistory{}
	for _, edit := range slices.Backward(edits) {
		history, isSeen := byID[edit.ClientId]
		if !isSeen && t.findClient(edit.ClientId).appliedClientSeq == 0 {
			history = &wire.ClientHistory{ClientId: edit.ClientId, LastClientSeq: edit.ClientSeq, Subject: edit.Subject, IsExpirable: true}
			histories = append(histories, history)
		}
		byID[edit.ClientId] = history
		if history == nil {
			continue
		}
		if len(history.Seqs) < trimmedWindowSize && edit.ClientSeq == history.LastClientSeq-uint64(len(history.Seqs)) {
			history.Seqs = slices.Insert(history.Seqs, 0, edit.Seq)
			history.Hashes = slices.Insert(history.Hashes, 0, xxhash.Sum64(edit.Data))
		}
		if edit.Subject == "" && history.Subject != "" {
			history.SharedClientSeq = max(history.SharedClientSeq, edit.ClientSeq)
		}
	}
	return histories
}

// applyRebuiltWindows replaces whatever this replica has not yet swept of the expired windows.
func (t *clientTable) applyRebuiltWindows(histories []*wire.ClientHistory) {
	for _, history := range histories {
		author := t.loadClient(history.ClientId)
		author.setHistory(history)
		t.counts.PermanentBytes += author.getPermanentBytes()
		t.activateClient(author)
	}
}
