package document

import (
	"bytes"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
)

const (
	// stagingStepBytes is what staging writes for each commit. An edit of the same document waits for one step.
	stagingStepBytes = 1 << 20
	// maxStagingRequests bounds the requests that wait while a snapshot is staged.
	maxStagingRequests = 8
)

// staging writes the parts of a large snapshot or Yjs change to the log, between other edits. Any failure
// may abandon them.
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
	// isSnapshot is set for a snapshot request, which must not take effect after a later attempt's answer (I11).
	isSnapshot bool
	// isCurrent reports whether finish would accept the data now.
	isCurrent func() bool
	// An append has scan, and checkBase for when that is done. Both precede the parts, so that a refused edit writes none.
	scan      *yjs.FootprintScan
	checkBase func() *wire.Error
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
		s.prepareParts(p)
	}
}

// prepareParts takes one turn's steps toward the check of an append's base, and then starts to write the parts.
func (s *Split) prepareParts(p *pipeline) {
	current := p.staging
	request := current.requests[0]
	var failure *wire.Error
	if request.scan != nil {
		failure = errIndexBehind
		for range indexStepCount {
			request.scan.Advance()
		}
		if request.scan.IsDone() {
			failure = request.checkBase()
		}
	}
	switch failure {
	case nil:
		s.writeNextParts(current, request.data)
	case errIndexBehind:
		s.env.Clock.Schedule(stepInterval, func() {
			if s.pipeline != p || s.log.Configuration().Deleted || s.checkRestored() != nil || !s.log.TryRead(func() { s.prepareParts(p) }) {
				p.staging = nil
				request.scan.Stop()
				current.redirectRequests()
			}
		})
	default:
		p.staging = nil
		request.finish(nil)
		for _, waiting := range current.requests[1:] {
			s.stageData(waiting)
		}
	}
}

func (t *staging) redirectRequests() {
	for _, request := range t.requests {
		request.reply(replication.NewRedirect())
	}
}

func (s *Split) writeNextParts(current *staging, remaining []byte) {
	stepBytes := min(len(remaining), stagingStepBytes)
	parts := s.pipeline.addParts(remaining[:stepBytes])
	s.awaitPipeline(waiterFunc(func(isApplied bool) {
		current.partIndexes = appendIndexes(current.partIndexes, parts)
		switch {
		case !isApplied || s.pipeline == nil:
			current.redirectRequests()
		case stepBytes < len(remaining) && s.checkReduction() != nil:
			// The next attempt gets the refusal before it writes any part.
			s.pipeline.staging = nil
			current.redirectRequests()
		case stepBytes < len(remaining):
			s.writeNextParts(current, remaining[stepBytes:])
		default:
			s.finishStaging(current)
		}
	}))
}

// finishStaging lets retries of the staged request share its parts, before any other request runs.
// It redirects a snapshot that such a retry overtakes, so that its fence count is checked again.
func (s *Split) finishStaging(current *staging) {
	s.pipeline.staging = nil
	var others []stagingRequest
	overtakenCount := 0
	for _, request := range current.requests {
		if bytes.Equal(request.data, current.requests[0].data) {
			if scanned := current.requests[0].scan; request.scan != nil && scanned != nil {
				*request.scan = *scanned
			}
			request.finish(current.partIndexes)
			overtakenCount = len(others)
		} else {
			others = append(others, request)
		}
	}
	for index, request := range others {
		if request.isSnapshot && index < overtakenCount {
			// The retry gets its answer first, because a redirect makes the router resend its pending requests.
			s.awaitPipeline(waiterFunc(func(bool) { request.reply(replication.NewRedirect()) }))
		} else {
			s.stageData(request)
		}
	}
}

// setSnapshot adds snapshot to command, without its data if that is in the parts at partIndexes.
func (s *Split) setSnapshot(command *wire.DocumentCommand, snapshot *wire.Snapshot, partIndexes []uint64) {
	command.KeepsUnarchived = s.observer != nil && s.observer.KeepsUnarchived()
	command.Snapshot = &wire.Snapshot{Seq: snapshot.Seq, Data: snapshot.Data, IsOpaque: snapshot.IsOpaque}
	if len(partIndexes) > 0 {
		command.Snapshot.Data = nil
		command.PartIndexes = partIndexes
		command.PartBytes = uint64(len(snapshot.Data))
	}
}
