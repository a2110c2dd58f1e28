package document

import (
	"bytes"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/wire"
)

const (
	// partBytes is the largest snapshot that one log entry holds. A larger entry would delay
	// the syncs of every document on the replicas' nodes.
	partBytes = 1 << 20
	// maxStagingRequests bounds the requests that wait while a snapshot is staged.
	maxStagingRequests = 8
)

// staging writes a large snapshot or edit to the log one part at a time, between other edits. The
// parts mean nothing until a later command lists their indexes, so any failure may abandon them.
//
// Meanwhile no other snapshot is accepted, because its truncation of the log could remove the parts.
type staging struct {
	partIndexes []uint64
	// requests starts with the one whose data is being written.
	requests []stagingRequest
}

type stagingRequest struct {
	data  []byte
	reply func(*wire.Response)
	// isCurrent reports whether finish would accept the data now.
	isCurrent func() bool
	// finish accepts or refuses the data, and replies.
	finish func(partIndexes []uint64)
}

// stageData calls request.finish once the data's parts, if it needs any, are applied.
func (s *Split) stageData(request stagingRequest) {
	switch p := s.getPipeline(); {
	case p.staging != nil && len(p.staging.requests) >= maxStagingRequests:
		request.reply(wire.NewFailure(wire.ErrorCode_ERROR_CODE_OVERLOADED, "%d snapshots and large edits of the document are waiting", maxStagingRequests))
	case p.staging != nil:
		p.staging.requests = append(p.staging.requests, request)
	case len(request.data) <= partBytes || !request.isCurrent():
		request.finish(nil)
	default:
		p.staging = &staging{requests: []stagingRequest{request}}
		s.writeNextPart(p.staging, request.data)
	}
}

func (s *Split) writeNextPart(current *staging, remaining []byte) {
	part := remaining[:min(len(remaining), partBytes)]
	s.reserveBatch(maxBatchBytes + len(part)).SnapshotPart = part
	written := s.pipeline.getLastBatch()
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

// finishStaging lets retries of the staged request share its parts, before any other request runs.
func (s *Split) finishStaging(current *staging) {
	s.pipeline.staging = nil
	var others []stagingRequest
	for _, request := range current.requests {
		if bytes.Equal(request.data, current.requests[0].data) {
			request.finish(current.partIndexes)
		} else {
			others = append(others, request)
		}
	}
	for _, request := range others {
		s.stageData(request)
	}
}

// setSnapshot adds snapshot to command, without its data if that is in the parts at partIndexes.
func setSnapshot(command *wire.DocumentCommand, snapshot *wire.Snapshot, partIndexes []uint64) {
	command.Snapshot = &wire.Snapshot{Seq: snapshot.Seq, Data: snapshot.Data, IsOpaque: snapshot.IsOpaque}
	if len(partIndexes) > 0 {
		command.Snapshot.Data = nil
		command.PartIndexes = partIndexes
		command.PartBytes = uint64(len(snapshot.Data))
	}
}
