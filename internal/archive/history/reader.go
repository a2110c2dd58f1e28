package history

import (
	"errors"
	"math"
	"slices"

	"github.com/bivane/fabric/internal/archive/object"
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

// reader answers one query.
type reader struct {
	*archivedLog
	query *wire.HistoryQuery
}

// AnswerQuery reads a page or the versions of a document.
func AnswerQuery(store host.ObjectStore, clusterID uint64, documentID string, query *wire.HistoryQuery) *wire.Response {
	listing, err := ListDocument(store, clusterID, documentID)
	response := &wire.Response{}
	if err == nil {
		r := &reader{listing.openLog(query.Head.HistoryId, query.Head.Ancestors), query}
		if query.Read.ListsVersions {
			response.Versions, response.MoreVersions, err = r.listVersions()
		} else {
			response.Page, response.Fragment, err = r.readPage()
		}
	}
	switch {
	case errors.Is(err, errMissingEntry):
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
	var snapshot *object.Command
	if read.After == 0 {
		if snapshot, err = r.findSnapshotBefore(page.Seq); err != nil {
			return nil, nil, err
		}
	}
	if snapshot == nil {
		if fragment, err = r.addEdits(page, read.After); err != nil || len(page.Edits) > 0 {
			return page, fragment, err
		}
		if snapshot, err = r.findReplacement(read.After, page.Seq, Latest); err != nil {
			return nil, nil, err
		}
	}
	page.Snapshot = &wire.Snapshot{Seq: snapshot.Snapshot.Seq, Data: snapshot.Snapshot.Data, IsOpaque: snapshot.Snapshot.IsOpaque}
	if page.SnapshotIndex = snapshot.Entry.Index; len(snapshot.PartIndexes) > 0 {
		page.Snapshot.Data, fragment, err = r.readFragment(snapshot.PartIndexes, snapshot.PartBytes)
	} else {
		_, err = r.addEdits(page, snapshot.Snapshot.Seq)
	}
	return page, fragment, err
}

// findSeq returns the document's seq at timeMs.
func (r *reader) findSeq(timeMs int64) (uint64, error) {
	seq := r.query.Head.Seq
	for _, segment := range r.chain.selectEdits() {
		if segment.EditTimeMs <= timeMs {
			continue
		}
		commands, err := r.readCommands(segment)
		if err != nil {
			return 0, err
		}
		edits := listEdits(commands)
		if index := slices.IndexFunc(edits, func(edit *wire.Edit) bool { return edit.TimeMs > timeMs }); index >= 0 {
			seq = min(seq, edits[index].Seq-1)
			break
		}
	}
	if index, err := r.findEditIndex(seq); seq == 0 || index != 0 || err != nil {
		return seq, err
	}
	// Without its edit, only the time of a snapshot proves that the document had reached seq.
	_, err := r.findReplacement(seq-1, seq, timeMs)
	return seq, err
}

func listEdits(commands []object.Command) (edits []*wire.Edit) {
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
		if command.PreviousSeq < seq && seq <= command.GetLastSeq() {
			return command.Entry.Index, nil
		}
	}
	return 0, err
}

// findSnapshotBefore returns the snapshot that the document had when it got the edit seq, if the archive has that and what follows.
func (r *reader) findSnapshotBefore(seq uint64) (*object.Command, error) {
	editIndex, err := r.findEditIndex(seq)
	if editIndex == 0 {
		return nil, err
	}
	candidates := selectNames(r.segments, func(segment *wire.ObjectName) bool { return segment.FirstIndex <= editIndex })
	snapshot, err := r.findLastSnapshot(candidates, func(command object.Command) (bool, error) { return command.Entry.Index <= editIndex, nil })
	if snapshot == nil {
		return nil, err
	}
	if isUsable, err := r.isUsable(*snapshot, seq); !isUsable {
		return nil, err
	}
	return snapshot, nil
}

// findReplacement returns a snapshot from at most timeMs that replaces the edit after the seq after, and no edit beyond endSeq.
func (r *reader) findReplacement(after, endSeq uint64, timeMs int64) (*object.Command, error) {
	// The seqs of snapshots never fall, so none that follows one beyond endSeq matters.
	endIndex := uint64(math.MaxUint64)
	for _, segment := range r.segments {
		if segment.SnapshotSeq > endSeq {
			endIndex = min(endIndex, segment.LastIndex)
		}
	}
	candidates := selectNames(r.segments, func(segment *wire.ObjectName) bool {
		return segment.SnapshotSeq > after && segment.FirstIndex <= endIndex
	})
	snapshot, err := r.findLastSnapshot(candidates, func(command object.Command) (bool, error) {
		if seq := command.Snapshot.Seq; seq <= after || seq > endSeq || command.GetTime() > timeMs {
			return false, nil
		}
		// If this one lacks an edit, so does every earlier one.
		if command.Snapshot.Seq < endSeq && r.chain.resolveEdits(command.Snapshot.Seq, endSeq) == nil {
			return false, errMissingEntry
		}
		return r.hasParts(command)
	})
	if snapshot == nil && err == nil {
		err = errMissingEntry
	}
	return snapshot, err
}

// isUsable reports whether the archive has the parts of snapshot, and the edits from it to endSeq.
func (r *reader) isUsable(snapshot object.Command, endSeq uint64) (bool, error) {
	if snapshot.Snapshot.Seq != endSeq && r.chain.resolveEdits(snapshot.Snapshot.Seq, endSeq) == nil {
		return false, nil
	}
	return r.hasParts(snapshot)
}

// addEdits adds the next edits after the seq after, if the archive has all up to the page's seq. An edit in parts is alone in its page.
func (r *reader) addEdits(page *wire.Page, after uint64) (fragment *wire.Fragment, err error) {
	limit, sizeBytes := r.query.Read.Limit, len(page.Snapshot.GetData())
	remaining := r.chain.resolveEdits(after, page.Seq).selectEdits()
	for count := 1; len(remaining) > 0 && after < page.Seq; count = min(2*count, maxBatchCount) {
		batch := remaining[:min(count, len(remaining))]
		if end := batch.findEdit(after + maxPageBytes/editOverheadBytes); end >= 0 {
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
				case isFirst && r.chain.resolveRange(command.LargeEdit.PartIndexes[0], command.Entry.Index) != nil:
					page.Edits = []*wire.Edit{edit.CloneVT()}
					page.Edits[0].Data, fragment, err = r.readFragment(command.LargeEdit.PartIndexes, command.LargeEdit.SizeBytes)
					return fragment, err
				default:
					return nil, nil
				}
			}
		}
		clear(r.contents)
	}
	return nil, nil
}

// readFragment returns about maxPageBytes of a large snapshot or edit, from the query's offset.
func (r *reader) readFragment(partIndexes []uint64, totalBytes uint64) (data []byte, fragment *wire.Fragment, err error) {
	partBytes := uint64(document.GetPartBytes(totalBytes, len(partIndexes)))
	start := min(r.query.Offset, totalBytes-1) / partBytes
	parts, err := r.readParts(partIndexes, totalBytes, int(start), min(len(partIndexes), int(start+max(1, maxPageBytes/partBytes))))
	for _, part := range parts {
		data = append(data, part.SnapshotPart...)
	}
	return data, &wire.Fragment{Offset: start * partBytes, TotalBytes: totalBytes}, err
}
