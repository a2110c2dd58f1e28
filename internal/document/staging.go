package document

import (
	"bytes"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/wire"
)

const (
	// snapshotPartBytes is the largest snapshot that one log entry holds. A larger entry would delay
	// the syncs of every document on the replicas' nodes.
	snapshotPartBytes = 1 << 20
	// maxStagingRequests bounds the requests that wait while a snapshot is staged.
	maxStagingRequests = 8
)

// staging writes a large snapshot to the log one part at a time, between the document's edits. The
// parts mean nothing until a later command lists their indexes, so any failure may abandon them.
//
// Meanwhile no other snapshot is accepted, because its truncation of the log could remove the parts.
type staging struct {
	partIndexes []uint64
	// requests starts with the one whose snapshot is being written.
	requests []stagingRequest
}

type stagingRequest struct {
	snapshot *wire.Snapshot
	reply    func(*wire.Response)
	// isCurrent reports whether finish would accept the snapshot now.
	isCurrent func() bool
	// finish accepts or refuses the snapshot, and replies.
	finish func(partIndexes []uint64)
}

// stageSnapshot calls request.finish once the snapshot's parts, if it needs any, are applied.
func (s *Split) stageSnapshot(request stagingRequest) {
	switch p := s.getPipeline(); {
	case p.staging != nil && len(p.staging.requests) >= maxStagingRequests:
		request.reply(wire.NewFailure(wire.ErrorCode_ERROR_CODE_OVERLOADED, "%d snapshots of the document are waiting", maxStagingRequests))
	case p.staging != nil:
		p.staging.requests = append(p.staging.requests, request)
	case len(request.snapshot.GetData()) <= snapshotPartBytes || !request.isCurrent():
		request.finish(nil)
	default:
		p.staging = &staging{requests: []stagingRequest{request}}
		s.writeNextPart(p.staging, request.snapshot.Data)
	}
}

func (s *Split) writeNextPart(current *staging, remaining []byte) {
	part := remaining[:min(len(remaining), snapshotPartBytes)]
	s.reserveBatch(maxBatchBytes + len(part)).SnapshotPart = part
	written := s.pipeline.batches[len(s.pipeline.batches)-1]
	s.awaitPipeline(waiterFunc(func(isApplied bool) {
		current.partIndexes = append(current.partIndexes, written.index)
		switch {
		case !isApplied || s.pipeline == nil:
			for _, request := range current.requests {
				request.reply(replication.NewRedirect())
			}
		case len(part) < len(remaining):
			s.writeNextPart(current, remaining[len(part):])
		default:
			s.finishStaging(current)
		}
	}))
}

// finishStaging lets retries of the staged snapshot share its parts, before any other request runs.
func (s *Split) finishStaging(current *staging) {
	s.pipeline.staging = nil
	var others []stagingRequest
	for _, request := range current.requests {
		if bytes.Equal(request.snapshot.GetData(), current.requests[0].snapshot.Data) {
			request.finish(current.partIndexes)
		} else {
			others = append(others, request)
		}
	}
	for _, request := range others {
		s.stageSnapshot(request)
	}
}

// setSnapshot adds snapshot to command, without its data if that is in the parts at partIndexes.
func setSnapshot(command *wire.DocumentCommand, snapshot *wire.Snapshot, partIndexes []uint64) {
	command.Snapshot = snapshot
	if len(partIndexes) > 0 {
		command.Snapshot = &wire.Snapshot{Seq: snapshot.Seq, IsOpaque: snapshot.IsOpaque}
		command.PartIndexes = partIndexes
		command.PartBytes = uint64(len(snapshot.Data))
	}
}
