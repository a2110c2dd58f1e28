package document

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
)

// Disk format 3 let the windows of past clients expire, although the log has their edits until a snapshot replaces
// them. The owner rebuilds those windows, newest edits first. A step that finds any also lowers the expired watermark
// past the edits read so far, so any later owner can continue. No step waits for the commit of an earlier one.
// Meanwhile unknown clients and snapshots wait.

const (
	// A step reads at most this much of the log, or one edit.
	maxRebuildEditCount = 4096
	maxRebuildBytes     = 1 << 20
	// The rebuild pauses while the pipeline has this many bytes, so that it does not overload the document.
	maxRebuildPipelineBytes = 4 << 20
)

// windowRebuild is the owner's progress in a rebuild.
type windowRebuild struct {
	// The next step tries to read the editCount edits up to endSeq.
	endSeq, editCount uint64
	timer             *host.Timer
	replies           []func(*wire.Response)
}

func (s *Split) canRebuildWindows() bool { return s.clients.getExpiredSeq() > s.state.SnapshotSeq }

// redirectAfterRebuild runs the remaining steps, and then has the router send the request again. The request
// cannot simply continue, because its checks of the fence and the history would be out of date.
func (s *Split) redirectAfterRebuild(reply func(*wire.Response)) {
	p := s.getPipeline()
	if p.rebuild == nil {
		// A restore by release 0.4.0 may have stored a watermark beyond the last edit.
		if p.state.ClientRetention.Expired.Seq > s.state.Seq {
			p.lowerWatermark(s.state.Seq, nil)
		}
		p.rebuild = &windowRebuild{endSeq: p.state.ClientRetention.Expired.Seq, editCount: maxRebuildEditCount}
		p.rebuild.timer = s.env.Clock.NewTimer(func() {
			if !s.log.TryRead(s.runRebuildStep) {
				p.stopRebuild()
			}
		})
		p.rebuild.timer.RunWithin(0)
	}
	p.rebuild.replies = append(p.rebuild.replies, reply)
}

// stopRebuild redirects the requests that wait for the rebuild, if there is one.
func (p *pipeline) stopRebuild() {
	rebuild := p.rebuild
	if rebuild == nil {
		return
	}
	p.rebuild = nil
	rebuild.timer.Stop()
	for _, reply := range rebuild.replies {
		reply(replication.NewRedirect())
	}
}

func (s *Split) runRebuildStep() {
	p, rebuild := s.pipeline, s.pipeline.rebuild
	if rebuild.endSeq <= s.state.SnapshotSeq {
		s.awaitPipeline(waiterFunc(func(bool) { p.stopRebuild() }))
		return
	}
	rebuild.timer.RunWithin(stepInterval)
	if p.sizeBytes >= maxRebuildPipelineBytes {
		return
	}
	editCount := min(rebuild.editCount, rebuild.endSeq-s.state.SnapshotSeq)
	edits := s.content.readLoggedEdits(rebuild.endSeq-editCount, rebuild.endSeq)
	if edits == nil {
		rebuild.editCount = max(editCount/2, 1)
		return
	}
	rebuild.endSeq, rebuild.editCount = rebuild.endSeq-editCount, min(editCount+editCount/4+1, maxRebuildEditCount)
	histories := s.clients.buildMissingWindows(edits)
	if len(histories) == 0 && rebuild.endSeq > s.state.SnapshotSeq {
		return
	}
	p.lowerWatermark(rebuild.endSeq, histories)
}

// lowerWatermark proposes that windows have expired only up to seq. histories are those of the later edits.
func (p *pipeline) lowerWatermark(seq uint64, histories []*wire.ClientHistory) {
	command, next := p.reserveBatch(maxBatchBytes+1+len(histories)*editOverheadBytes), p.copyRetention()
	next.Expired = &wire.Watermark{Seq: seq}
	p.state.ClientRetention, command.ClientRetention, command.RebuiltClients = next, next, histories
}

// readLoggedEdits returns the edits after the seq after up to endSeq, or nil if they exceed maxRebuildBytes.
func (c *Content) readLoggedEdits(after, endSeq uint64) (edits []*wire.Edit) {
	sizeBytes := 0
	c.log.ScanCommands(c.findIndex(after), func(entry *wire.Entry) bool {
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

// buildMissingWindows returns a trimmed window for each author of edits that has none, or whose window
// lacks its shared client_seq.
func (t *clientTable) buildMissingWindows(edits []*wire.Edit) (histories []*wire.ClientHistory) {
	byID := map[string]*wire.ClientHistory{}
	for _, edit := range slices.Backward(edits) {
		history := byID[edit.ClientId]
		if history == nil {
			history = &wire.ClientHistory{ClientId: edit.ClientId, LastClientSeq: edit.ClientSeq, Subject: edit.Subject, IsExpirable: true}
			histories, byID[edit.ClientId] = append(histories, history), history
		}
		if len(history.Seqs) < trimmedWindowSize && edit.ClientSeq == history.LastClientSeq-uint64(len(history.Seqs)) {
			history.Seqs = slices.Insert(history.Seqs, 0, edit.Seq)
			history.Hashes = slices.Insert(history.Hashes, 0, xxhash.Sum64(edit.Data))
		}
		if edit.Subject == "" && history.SharedClientSeq == nil {
			history.SharedClientSeq = new(edit.ClientSeq)
		}
	}
	return slices.DeleteFunc(histories, func(history *wire.ClientHistory) bool {
		author := t.findClient(history.ClientId)
		return author.appliedClientSeq > 0 && !author.lacksSharedClientSeq(history)
	})
}

// lacksSharedClientSeq reports whether older, which precedes the window, has the edits before its subject's claim.
func (c *client) lacksSharedClientSeq(older *wire.ClientHistory) bool {
	return c.isSharedUnknown && older.SharedClientSeq != nil && *older.SharedClientSeq < c.appliedClientSeq
}

// applyRebuiltWindows must run before the step lowers the watermark, which would expose the expired windows that
// this replica has not yet swept.
func (t *clientTable) applyRebuiltWindows(histories []*wire.ClientHistory) {
	for _, history := range histories {
		switch author := t.findClient(history.ClientId); {
		case author.appliedClientSeq == 0:
			author.setHistory(history)
			t.counts.PermanentBytes += author.getPermanentBytes()
			t.activateClient(author)
		case author.lacksSharedClientSeq(history):
			author.sharedClientSeq, author.isSharedUnknown = *history.SharedClientSeq, false
			t.activateClient(author)
		}
	}
}
