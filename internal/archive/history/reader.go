package history

import (
	"errors"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/document"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
)

const (
	// A page ends with the edit that reaches maxPageBytes.
	maxPageBytes      = 1 << 20
	editOverheadBytes = 128
	// A read of consecutive segments starts with one, and doubles their number up to maxBatchCount.
	maxBatchCount = 32
)

var errExpired = errors.New("the archive lacks an entry")

// reader answers one query.
type reader struct {
	segmentCache
	chain chain
	query *wire.HistoryQuery
}

// AnswerQuery reads a page or the versions of a document.
func AnswerQuery(store host.ObjectStore, clusterID uint64, documentID string, query *wire.HistoryQuery) *wire.Response {
	listing, err := ListDocument(store, clusterID, documentID)
	response := &wire.Response{}
	if err == nil {
		r := &reader{segmentCache{listing, map[*wire.ObjectName][]loggedCommand{}}, listing.buildChain(query.Head.HistoryId, query.Head.Ancestors), query}
		if query.Read.ListsVersions {
			response.Versions, response.MoreVersions, err = r.listVersions()
		} else {
			response.Page, response.Fragment, err = r.readPage()
		}
	}
	switch {
	case errors.Is(err, errExpired):
		return wire.NewFailure(wire.ErrorCode_ERROR_CODE_HISTORY_EXPIRED,
			"the archive no longer has that version: it is older than history_retention, precedes the archive, or fell in an outage of the archive")
	case err != nil:
		return wire.NewFailure(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "the archive cannot be read: %v", err)
	default:
		return response
	}
}

// readPage prefers edits to a snapshot if the reader has the document up to some seq, so that every edit can be read.
func (r *reader) readPage() (page *wire.Page, fragment *wire.Fragment, err error) {
	read := r.query.Read
	page = &wire.Page{Seq: r.query.Head.GetAtSeq()}
	if r.query.Head.AtSeq == nil {
		if page.Seq, err = r.findSeq(read.GetAtTimeMs()); err != nil {
			return nil, nil, err
		}
	}
	if read.After >= page.Seq || read.Limit != nil && *read.Limit == 0 {
		return page, nil, nil
	}
	var snapshot loggedCommand
	if read.After == 0 {
		if snapshot, err = r.findSnapshotBefore(page.Seq); err != nil {
			return nil, nil, err
		}
	}
	if snapshot.DocumentCommand == nil {
		if r.hasEdits(read.After, page.Seq) {
			if fragment, err = r.addEdits(page, read.After); err != nil || len(page.Edits) > 0 {
				return page, fragment, err
			}
		}
		if snapshot, err = r.findReplacement(read.After, page.Seq); err != nil {
			return nil, nil, err
		}
	}
	page.Snapshot, page.SnapshotIndex = &wire.Snapshot{Seq: snapshot.Snapshot.Seq, Data: snapshot.Snapshot.Data, IsOpaque: snapshot.Snapshot.IsOpaque}, snapshot.index
	if len(snapshot.PartIndexes) > 0 {
		page.Snapshot.Data, fragment, err = r.readParts(snapshot.PartIndexes, snapshot.PartBytes)
	} else {
		_, err = r.addEdits(page, snapshot.Snapshot.Seq)
	}
	return page, fragment, err
}

// findSeq returns the document's seq at timeMs.
func (r *reader) findSeq(timeMs int64) (uint64, error) {
	seq := r.query.Head.Seq
	if index := slices.IndexFunc(r.chain, func(segment *wire.ObjectName) bool { return segment.EditTimeMs > timeMs }); index >= 0 {
		commands, err := r.readCommands(r.chain[index])
		if err != nil {
			return 0, err
		}
		edits := listEdits(commands)
		seq = min(seq, edits[slices.IndexFunc(edits, func(edit *wire.Edit) bool { return edit.TimeMs > timeMs })].Seq-1)
	}
	if index, err := r.findEditIndex(seq); seq == 0 || index != 0 || err != nil {
		return seq, err
	}
	// Without its edit, only the time of a snapshot proves that the document had reached seq.
	snapshot, err := r.findReplacement(seq-1, seq)
	if err == nil && document.GetCommandTime(snapshot.DocumentCommand) > timeMs {
		err = errExpired
	}
	return seq, err
}

func listEdits(commands []loggedCommand) (edits []*wire.Edit) {
	for _, command := range commands {
		edits = append(edits, command.Edits...)
	}
	return edits
}

// findEditIndex returns the log index of the edit seq, or 0 if the archive lacks it.
func (r *reader) findEditIndex(seq uint64) (uint64, error) {
	index := r.chain.findEdit(seq)
	if index < 0 {
		return 0, nil
	}
	commands, err := r.readCommands(r.chain[index])
	for _, command := range commands {
		if command.PreviousSeq < seq && seq <= command.PreviousSeq+uint64(len(command.Edits)) {
			return command.index, nil
		}
	}
	return 0, err
}

// findSnapshotBefore returns the snapshot that the document had when it got the edit seq, if the archive has that and what follows.
func (r *reader) findSnapshotBefore(seq uint64) (loggedCommand, error) {
	editIndex, err := r.findEditIndex(seq)
	for index := r.chain.findEdit(seq); index >= 0 && editIndex != 0 && err == nil; index-- {
		if r.chain[index].SnapshotSeq == 0 {
			continue
		}
		var commands []loggedCommand
		commands, err = r.readCommands(r.chain[index])
		for _, command := range slices.Backward(commands) {
			if command.Snapshot != nil && command.index <= editIndex {
				if !r.isUsable(command, seq) {
					return loggedCommand{}, nil
				}
				return command, nil
			}
		}
	}
	return loggedCommand{}, err
}

// findReplacement returns a snapshot that replaces the edit after the seq after, and no edit beyond endSeq.
func (r *reader) findReplacement(after, endSeq uint64) (loggedCommand, error) {
	var candidates []*wire.ObjectName
	for _, segment := range r.chain {
		if segment.SnapshotSeq <= after {
			continue
		}
		// The seqs of snapshots never fall, so only the last segment up to endSeq and the first beyond it matter.
		if segment.SnapshotSeq > endSeq {
			candidates = append(candidates, segment)
			break
		}
		candidates = append(candidates[:0], segment)
	}
	commands, err := r.readCommands(candidates...)
	if err != nil {
		return loggedCommand{}, err
	}
	for _, command := range slices.Backward(commands) {
		if seq := command.Snapshot.GetSeq(); after < seq && seq <= endSeq && r.isUsable(command, endSeq) {
			return command, nil
		}
	}
	return loggedCommand{}, errExpired
}

// isUsable reports whether the archive has the parts of snapshot, and the edits from it to endSeq.
func (r *reader) isUsable(snapshot loggedCommand, endSeq uint64) bool {
	if len(snapshot.PartIndexes) > 0 && r.chain.findRun(snapshot.PartIndexes[0]).getLastIndex() < snapshot.index {
		return false
	}
	return snapshot.Snapshot.Seq == endSeq || r.hasEdits(snapshot.Snapshot.Seq, endSeq)
}

// hasEdits reports whether the segments have no gap from the edit after the seq after to endSeq.
func (r *reader) hasEdits(after, endSeq uint64) bool {
	index := r.chain.findEdit(after + 1)
	if index < 0 {
		return false
	}
	run := r.chain.findRun(r.chain[index].LastIndex)
	return run[len(run)-1].LastSeq >= endSeq
}

// addEdits adds the next consecutive edits after the seq after. An edit in parts is alone in its page.
func (r *reader) addEdits(page *wire.Page, after uint64) (fragment *wire.Fragment, err error) {
	limit, sizeBytes := r.query.Read.Limit, len(page.Snapshot.GetData())
	remaining := r.chain[max(0, r.chain.findEdit(after+1)):]
	for count := 1; len(remaining) > 0 && remaining[0].PreviousSeq <= after && after < page.Seq; count = min(2*count, maxBatchCount) {
		batch := remaining[:min(count, len(remaining))]
		if end := batch.findEdit(min(page.Seq, after+maxPageBytes/editOverheadBytes)); end >= 0 {
			batch = batch[:end+1]
		}
		commands, err := r.readCommands(batch...)
		if remaining = remaining[len(batch):]; err != nil {
			return nil, err
		}
		for _, command := range commands {
			for _, edit := range command.Edits {
				switch isFirst := sizeBytes == 0 && page.Snapshot == nil; {
				case edit.Seq <= after:
				case edit.Seq > min(after+1, page.Seq) || sizeBytes >= maxPageBytes || limit != nil && len(page.Edits) >= int(*limit):
					return nil, nil
				case command.LargeEdit == nil:
					page.Edits, after, sizeBytes = append(page.Edits, edit), edit.Seq, sizeBytes+len(edit.Data)+editOverheadBytes
				case isFirst && r.chain.findRun(command.LargeEdit.PartIndexes[0]).getLastIndex() >= command.index:
					page.Edits = []*wire.Edit{edit.CloneVT()}
					page.Edits[0].Data, fragment, err = r.readParts(command.LargeEdit.PartIndexes, command.LargeEdit.SizeBytes)
					return fragment, err
				default:
					return nil, nil
				}
			}
		}
	}
	return nil, nil
}

// readParts returns about maxPageBytes of a large snapshot or edit, from the query's offset.
func (r *reader) readParts(partIndexes []uint64, totalBytes uint64) (data []byte, fragment *wire.Fragment, err error) {
	partBytes := uint64(document.GetPartBytes(totalBytes, len(partIndexes)))
	firstPart := min(r.query.Offset, totalBytes-1) / partBytes
	partIndexes = partIndexes[firstPart:min(uint64(len(partIndexes)), firstPart+max(1, maxPageBytes/partBytes))]
	commands, err := r.readCommands(slices.DeleteFunc(slices.Clone(r.chain), func(segment *wire.ObjectName) bool {
		return segment.LastIndex < partIndexes[0] || segment.FirstIndex > partIndexes[len(partIndexes)-1]
	})...)
	for _, command := range commands {
		if slices.Contains(partIndexes, command.index) {
			data = append(data, command.SnapshotPart...)
		}
	}
	return data, &wire.Fragment{Offset: firstPart * partBytes, TotalBytes: totalBytes}, err
}

func formatTime(timeMs int64) string { return time.UnixMilli(timeMs).UTC().Format(time.RFC3339Nano) }
