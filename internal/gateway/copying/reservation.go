package copying

import (
	"context"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/version"
	"github.com/bivane/fabric/internal/format/wire"
)

// An attempt may still run when a repetition finds the source deleted, and must not take effect after that refusal (I11).
// So an attempt first reserves the target with an empty part, then checks the source again, and only then writes. A repetition
// that the source refuses aborts any reservation before it answers. One of the two sees what the other has done.

func (c *operation) canReserve() bool {
	return c.ClusterVersion != nil && c.ClusterVersion.IsAtLeast(version.Cluster6)
}

func newBusyError() *protocol.Error {
	return protocol.NewError(protocol.CodeUnavailable, "another copy into the document is in progress, or has just ended")
}

// newEmptyPart returns the first part of a copy that has no second one.
func newEmptyPart(restoreID uint64, source *wire.CopySource, replacedRunID *uint64) *wire.Restore {
	return &wire.Restore{RestoreId: restoreID, PartCount: 2, Source: source, ReplacedRunId: replacedRunID}
}

func (c *operation) reserveAndWrite(ctx context.Context, parts []*wire.DocumentPart, restoreID uint64) (isNew bool, failure *protocol.Error) {
	source := &wire.CopySource{DocumentIdHash: xxhash.Sum64String(c.SourceID), HistoryId: c.historyID, Seq: c.seq}
	reserved, failure := c.reserveTarget(ctx, restoreID, source)
	if reserved == nil {
		return false, failure
	}
	if failure := c.checkSource(); failure != nil {
		return false, c.resolveSourceFailure(failure)
	}
	isNew, failure = c.writeParts(time.Now().Add(partTimeout), parts, &wire.Restore{RestoreId: restoreID, Source: source, ReplacedRunId: &reserved.RunId})
	if failure.GetCode() == protocol.CodeExpectedSeqMismatch {
		failure = newBusyError()
	}
	return isNew, failure
}

// reserveTarget returns the target's latest part if the copy can continue from that. It returns
// neither a part nor a failure if an earlier request has finished the copy.
func (c *operation) reserveTarget(ctx context.Context, restoreID uint64, source *wire.CopySource) (*wire.Restore, *protocol.Error) {
	// Attempts with equal content share their reservation and their parts.
	reservationID := ^restoreID
	var replacedRunID *uint64
	for {
		response, failure := c.submitPart(time.Now(), newEmptyPart(reservationID, source, replacedRunID))
		if failure != nil && failure.Code != protocol.CodeExpectedSeqMismatch {
			return nil, failure
		}
		status := response.RestoreStatus
		switch last := status.GetLastPart(); {
		case last == nil:
			return nil, errAlreadyExists.CloneVT()
		case !last.IsLastPart() && (last.RestoreId == reservationID || last.RestoreId == restoreID):
			return last, nil
		case last.IsLastPart() && (last.RestoreId == restoreID || proto.Equal(last.Source, source)) && (c.root == nil || status.Seq == c.seq):
			return nil, checkTargetSeq(c.seq, status.Seq)
		case last.IsLastPart() && c.root != nil && c.hasSameSource(last) && status.Seq > 0:
			return nil, c.extendTarget(ctx)
		case replacedRunID == nil && (status.IsAbandoned || last.IsLastPart() && status.Seq == 0):
			replacedRunID = &last.RunId
		case replacedRunID != nil || last.IsUnfinishedCopy():
			return nil, newBusyError()
		default:
			return nil, errAlreadyExists.CloneVT()
		}
	}
}

// checkSource returns the error with which the source would refuse a repetition now.
func (c *operation) checkSource() *protocol.Error {
	_, failure := c.submitUntil(time.Now().Add(partTimeout), c.SourceID, func() *wire.Request { return c.buildSourceRead(new(uint32(0))) })
	return failure
}

// hasSameSource reports whether part, which may be nil, belongs to a copy with the SourceID and AtSeq of this one.
func (c *operation) hasSameSource(part *wire.Restore) bool {
	source := part.GetSource()
	return source != nil && source.DocumentIdHash == xxhash.Sum64String(c.SourceID) && (c.AtSeq == nil || *c.AtSeq == source.Seq)
}

// resolveSourceFailure returns nil if an earlier attempt has finished the copy. It returns
// a terminal failure of the source only when no attempt can finish it any more.
func (c *operation) resolveSourceFailure(sourceFailure *protocol.Error) *protocol.Error {
	sourceFailure.Message = "copy_from: " + sourceFailure.Message
	if sourceFailure.Retryable || !c.canReserve() {
		return sourceFailure
	}
	response, failure := c.submitPart(time.Now(), &wire.Restore{IsQuery: true})
	status := response.GetRestoreStatus()
	switch last := status.GetLastPart(); {
	case failure.GetRetryable():
		return failure
	case !c.hasSameSource(last):
	case last.IsLastPart():
		return checkTargetSeq(last.Source.Seq, status.Seq)
	default:
		c.runID = newRunID() // The attempts that share the reservation would replace a part of the same run.
		if _, failure := c.submitPart(time.Now(), newEmptyPart(c.runID, &wire.CopySource{}, &last.RunId)); failure != nil {
			return newBusyError()
		}
	}
	return sourceFailure
}
