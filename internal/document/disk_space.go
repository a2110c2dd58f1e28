package document

import (
	"slices"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/host"
)

// checkGrowth returns why the disks of the replicas cannot take addedBytes more of the document.
func (s *Split) checkGrowth(addedBytes int) *wire.Error {
	if !s.log.HasDiskPressure() {
		return nil
	}
	// A host.DiskPressure limits the stored size, of which SizeBytes counts only what is applied.
	return s.log.AdmitWrite(host.GetGrowthLimit(s.SizeBytes() + uint64(s.pipeline.sizeBytes+addedBytes)))
}

// checkReduction is checkGrowth for a write after which the document can be smaller.
func (s *Split) checkReduction() *wire.Error {
	if !s.log.HasDiskPressure() {
		return nil
	}
	return s.log.AdmitWrite(host.PressureExhausted)
}

// checkAppendSpace lets a retry get its ack, and an edit whose parts are stored finish.
func (s *Split) checkAppendSpace(author *client, arrival arrivedAppend) *wire.Error {
	request := arrival.request
	if !s.log.HasDiskPressure() || len(arrival.partIndexes) > 0 || request.FirstClientSeq+uint64(len(request.Edits)) <= author.getNextClientSeq() {
		return nil
	}
	isYjs := (s.pipeline.state.Flags|request.Flags)&wire.FlagYjs != 0
	if isYjs && !slices.ContainsFunc(request.Edits, func(data []byte) bool { return !yjs.IsDeletion(data) }) {
		return s.checkReduction()
	}
	addedBytes := 0
	for _, data := range request.Edits {
		addedBytes += len(data)
	}
	return s.checkGrowth(addedBytes)
}

// checkSnapshotSpace takes the state after snapshot.
func (s *Split) checkSnapshotSpace(snapshot *wire.Snapshot, next *wire.DocumentState) *wire.Error {
	if getContentBytes(next) < getContentBytes(s.pipeline.state) {
		return s.checkReduction()
	}
	return s.checkGrowth(len(snapshot.Data))
}
