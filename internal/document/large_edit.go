package document

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/serving/service"
)

// An edit above partBytes is large: it is stored in parts, and its log entry and its client's window have
// only its digest. Its parts directly precede it in the pipeline.
//
// A Yjs change is one edit whatever its size, because it may be a single value, and because an editor must
// not see half of it. One above the ordinary limit is staged like a snapshot, so that other edits can pass it.

// maxPushedBytes is the size above which subscribers read an edit, which costs a round trip. A push is one
// frame for each site, and waits for no capacity.
const maxPushedBytes = 512 << 10

const digestBytes = 8

func isLargeEdit(data []byte) bool { return len(data) > partBytes }

func needsStaging(data []byte) bool { return len(data) > service.MaxEditBytes }

// getLoggedData returns what a log entry holds for an edit's data.
func getLoggedData(data []byte) []byte {
	if isLargeEdit(data) {
		return binary.BigEndian.AppendUint64(nil, xxhash.Sum64(data))
	}
	return data
}

// hashLoggedData returns the hash for an edit's receipt. A large edit has the same one whether it is logged as its
// digest or, as by a restore and in disk format 2, whole. The hash of a small edit with a digest's size is
// inverted, because it would otherwise match a large edit as a receipt of disk format 3.
func hashLoggedData(logged []byte, isDigest bool) uint64 {
	switch {
	case isDigest:
		return binary.BigEndian.Uint64(logged)
	case len(logged) == digestBytes:
		return ^xxhash.Sum64(logged)
	default:
		return xxhash.Sum64(logged)
	}
}

func getEditBytes(command *wire.DocumentCommand, edit *wire.Edit) uint64 {
	if command.LargeEdit != nil {
		return command.LargeEdit.SizeBytes
	}
	return uint64(len(edit.Data))
}

// checkRetrySize takes data that matches first. A large edit and a small one that equals its digest have the same receipt
// in disk format 3, so only the log can tell them apart.
func (c *Content) checkRetrySize(first receipt, clientSeq uint64, data []byte) *wire.Error {
	if !isLargeEdit(data) && len(data) != digestBytes || first.hash == hashLoggedData(getLoggedData(data), isLargeEdit(data)) {
		return nil
	}
	if first.seq <= c.state.SnapshotSeq || first.seq > c.state.Seq {
		return newUncomparedError(clientSeq)
	}
	_, command := c.readCommand(c.findIndex(first.seq - 1))
	if getEditBytes(command, command.Edits[first.seq-command.PreviousSeq-1]) != uint64(len(data)) {
		return newReusedError(clientSeq)
	}
	return nil
}

// appendStagedEdit ignores reservations, because a snapshot could remove the parts of a held edit.
func (s *Split) appendStagedEdit(arrival arrivedAppend) {
	request := arrival.request
	arrival.scan = yjs.NewFootprintScan(request.Edits[0])
	s.stageData(stagingRequest{
		data: request.Edits[0], reply: arrival.reply, scan: arrival.scan,
		isCurrent: func() bool {
			author, refusal := s.clients.findAuthor(request)
			return refusal == nil && request.FirstClientSeq >= author.getNextClientSeq() &&
				s.pipeline.checkNewEdit(author, request.FirstClientSeq, request) == nil && s.pipeline.checkEdit(request.Edits[0], request) == nil &&
				s.checkAppendSpace(author, arrival) == nil
		},
		checkBase: func() *wire.Error { return s.pipeline.checkStagedBase(arrival) },
		finish: func(partIndexes []uint64) {
			arrival.partIndexes = partIndexes
			s.orderAppend(arrival)
		},
	})
}

// checkStagedBase returns errIndexBehind, or an error if orderAppend would refuse the edit for a missing dependency.
func (p *pipeline) checkStagedBase(arrival arrivedAppend) *wire.Error {
	if arrival.request.Parking == nil {
		_, failure := p.checkBase(arrival.request.Edits[0], arrival)
		return failure
	}
	footprint, failure := p.checkParking(arrival)
	if footprint != nil {
		return wire.NewError(wire.ErrorCode_ERROR_CODE_DOCUMENT_TOO_LARGE, "the update is too large to be parked")
	}
	return failure
}

// reserveEdit returns the command for the next edit, which has data.
func (p *pipeline) reserveEdit(data []byte) *wire.DocumentCommand {
	if !isLargeEdit(data) {
		return p.reserveBatch(len(data) + editOverheadBytes)
	}
	var parts []*batch
	if !needsStaging(data) {
		parts = p.addParts(data)
	}
	command := p.reserveBatch(maxBatchBytes + 1)
	p.getLastBatch().parts = parts
	return command
}

// detachLargeEdit replaces the data of the batch's only edit, which is in b.parts or in the parts at partIndexes.
func (b *batch) detachLargeEdit(partIndexes []uint64) {
	if len(b.command.Edits) != 1 || len(partIndexes)+len(b.parts) == 0 {
		panic("a large edit is not alone in its batch, or has no parts")
	}
	edit := b.command.Edits[0]
	b.command.LargeEdit = &wire.LargeEdit{Seq: edit.Seq, PartIndexes: partIndexes, SizeBytes: uint64(len(edit.Data))}
	b.command.Edits = []*wire.Edit{
		{Seq: edit.Seq, ClientId: edit.ClientId, ClientSeq: edit.ClientSeq, Subject: edit.Subject, TimeMs: edit.TimeMs, Data: getLoggedData(edit.Data)},
	}
	b.largeEdit = edit
}

// listEdits returns the batch's edits with their data.
func (b *batch) listEdits() []*wire.Edit {
	if b.largeEdit != nil {
		return []*wire.Edit{b.largeEdit}
	}
	return b.command.Edits
}

func (b *batch) listPushedEdits() []*wire.Edit {
	if len(b.largeEdit.GetData()) > maxPushedBytes {
		return nil
	}
	return b.listEdits()
}
