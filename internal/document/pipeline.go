package document

import (
	"fmt"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/wire"
)

const (
	// maxBatchBytes ends a batch. One edit may exceed it.
	maxBatchBytes = 64 << 10
	// maxPipelineBytes bounds the commands that are accepted and not applied.
	maxPipelineBytes = 32 << 20
	// editOverheadBytes makes empty edits count toward both.
	editOverheadBytes = 128
)

// pipeline holds the commands that the owner has accepted in its epoch and not yet answered, and decides
// which ones may follow them.
type pipeline struct {
	split *Split
	epoch wire.EpochStart
	// firstSeq is the first seq that the epoch orders.
	firstSeq uint64
	// state is what the split's state becomes when every batch is applied.
	state *wire.DocumentState
	// The first proposedCount batches are in the log. The first appliedCount stay until their waiters have
	// run, so that a request which one waiter issues cannot overtake the others.
	batches                     []*batch
	proposedCount, appliedCount int
	sizeBytes                   int
	inlineBatches               [2]*batch
	// nextExpiryAt is the earliest time for the next step of the expiry watermark.
	nextExpiryAt time.Duration
	// contention is nil until a conditional append fails.
	contention *contention
	// staging is nil unless a large snapshot or edit is being written.
	staging       *staging
	pacer         proposalPacer
	refusalBounds refusalBounds
	// rebuild is nil unless requests wait for client windows to be rebuilt.
	rebuild *windowRebuild
	// index is nil until the owner needs to know the document's Yjs elements.
	index *yjsIndex
	// hasOtherData is set once an append had data that is no Yjs update. It saves other applications the parsing.
	hasOtherData bool
	// isReservedForRestore is set from the proposal of the configuration that starts a restore's history.
	isReservedForRestore bool
	// proposedMarks has the last of the split's unloggedMarks that went into a log entry.
	proposedMarks [DutyCount]*wire.DutyMark
}

// batch is one log entry: the commands that arrived in one turn.
type batch struct {
	command   wire.DocumentCommand
	index     uint64
	sizeBytes int
	waiters   []waiter
	// largeEdit is the edit with its data, if command has only its digest.
	largeEdit *wire.Edit
	// parts are the batches with the data of largeEdit, unless that was staged.
	parts []*batch
	// page is what subscribers receive. It is set when a batch with edits is applied.
	page *wire.Page
	// Most batches have one edit and one waiter, which need no allocation of their own.
	firstEdit   [1]*wire.Edit
	firstWaiter [1]waiter
	firstMask   [1]byte
}

// waiter learns whether a batch was applied before the ownership ended.
type waiter interface{ finish(isApplied bool) }

type waiterFunc func(isApplied bool)

func (f waiterFunc) finish(isApplied bool) { f(isApplied) }

func (p *pipeline) newBatch() *batch {
	created := &batch{command: wire.DocumentCommand{PreviousSeq: p.state.Seq, PreviousBytes: p.state.EditBytes}}
	created.command.Edits, created.command.ExpirableMask, created.waiters = created.firstEdit[:0], created.firstMask[:0], created.firstWaiter[:0]
	return created
}

func (b *batch) finishWaiters(isApplied bool) {
	for _, next := range b.waiters {
		next.finish(isApplied)
	}
}

func (s *Split) getPipeline() *pipeline {
	if s.pipeline == nil {
		s.pipeline = &pipeline{
			split: s, epoch: wire.EpochStart{Epoch: s.log.Term(), OwnerSite: s.env.Self.Site}, firstSeq: s.state.Seq + 1, state: s.state.CloneVT(),
		}
		s.pipeline.batches = s.pipeline.inlineBatches[:0]
	}
	return s.pipeline
}

// reserveBatch returns the unproposed batch to which a command of sizeBytes is added.
func (p *pipeline) reserveBatch(sizeBytes int) *wire.DocumentCommand {
	last := len(p.batches) - 1
	if last < p.proposedCount || p.batches[last].sizeBytes+sizeBytes > maxBatchBytes || p.batches[last].command.Snapshot != nil {
		p.batches = append(p.batches, p.newBatch())
		if len(p.batches) > len(p.inlineBatches) {
			clear(p.inlineBatches[:]) // batches has left it.
		}
		last++
		p.split.log.ScheduleFlush()
	}
	p.batches[last].sizeBytes += sizeBytes
	p.sizeBytes += sizeBytes
	return &p.batches[last].command
}

func (p *pipeline) getLastBatch() *batch { return p.batches[len(p.batches)-1] }

func (p *pipeline) checkCapacity() *wire.Error {
	if p.sizeBytes < maxPipelineBytes {
		return nil
	}
	return wire.NewError(wire.ErrorCode_ERROR_CODE_OVERLOADED, "the document has %d uncommitted bytes", p.sizeBytes)
}

// Flush implements replication.StateMachine.
func (s *Split) Flush() {
	for p := s.pipeline; p != nil && p.proposedCount < len(p.batches); p = s.pipeline {
		next := p.batches[p.proposedCount]
		if !s.pipeline.admitProposal(next.sizeBytes) {
			return
		}
		if p.proposedCount++; p.proposedCount == len(p.batches) {
			p.pacer.stop()
		}
		if next.parts != nil {
			next.command.LargeEdit.PartIndexes = appendIndexes(nil, next.parts)
		}
		p.completeCommand(&next.command)
		next.index = s.log.Propose(disk.Encode(&next.command))
	}
}

// markApplied returns the batch of a committed entry and counts it as applied, or returns nil if this owner did not propose it.
func (p *pipeline) markApplied(entry *wire.Entry) *batch {
	if p == nil || p.appliedCount == p.proposedCount || p.batches[p.appliedCount].index != entry.Index {
		return nil
	}
	if entry.Term != p.epoch.Epoch {
		panic(fmt.Sprintf("the owner of epoch %d violates I2: it would acknowledge its proposal at index %d, where term %d has committed", p.epoch.Epoch, entry.Index, entry.Term))
	}
	p.appliedCount++
	return p.batches[p.appliedCount-1]
}

// NotifyApplied implements replication.StateMachine. A waiter may end the ownership, and with it the pipeline.
func (s *Split) NotifyApplied() {
	for p := s.pipeline; p != nil && p.appliedCount > 0; p = s.pipeline {
		applied := p.batches[0]
		p.batches = slices.Delete(p.batches, 0, 1)
		p.proposedCount--
		p.appliedCount--
		p.sizeBytes -= applied.sizeBytes
		applied.finishWaiters(true)
		if applied.page != nil {
			s.publish(applied.page)
		}
	}
	if s.observer != nil {
		s.observer.HandleChange()
	}
}

// StopOwnership implements replication.StateMachine.
func (s *Split) StopOwnership() {
	if s.pipeline == nil {
		return
	}
	batches, contention := s.pipeline.batches, s.pipeline.contention
	s.pipeline.pacer.stop()
	s.pipeline.stopIndex()
	defer s.pipeline.stopRebuild()
	s.pipeline = nil
	defer contention.redirectHeld()
	s.clients.discardAccepted()
	for _, failed := range batches {
		failed.finishWaiters(false)
	}
}

// awaitPipeline finishes next when everything accepted so far is applied, or the ownership has ended.
func (s *Split) awaitPipeline(next waiter) {
	if s.pipeline == nil || len(s.pipeline.batches) == 0 {
		next.finish(true)
		return
	}
	last := s.pipeline.batches[len(s.pipeline.batches)-1]
	last.waiters = append(last.waiters, next)
}

// AwaitAccepted calls done when everything accepted so far is applied, or the ownership has ended.
func (s *Split) AwaitAccepted(done func(isApplied bool)) { s.awaitPipeline(waiterFunc(done)) }

// pendingReply is a response that waits until the pipeline is applied, and until a quorum has
// confirmed the owner after the request arrived.
type pendingReply struct {
	split    *Split
	reply    func(*wire.Response)
	response wire.Response
	// isConfirmedByCommit is set if the awaited batch was proposed after the request arrived.
	isConfirmedByCommit bool
	// Most responses have one ack, which needs no allocation of its own.
	firstAck   wire.Ack
	inlineAcks [1]*wire.Ack
}

func (s *Split) replyWhenApplied(reply func(*wire.Response), failure *wire.Error) {
	s.awaitReply(&pendingReply{split: s, reply: reply, response: wire.Response{Error: failure}})
}

func (s *Split) awaitReply(pending *pendingReply) {
	pending.isConfirmedByCommit = s.pipeline != nil && s.pipeline.proposedCount < len(s.pipeline.batches)
	s.awaitPipeline(pending)
}

func (p *pendingReply) finish(isApplied bool) {
	if !isApplied {
		p.reply(replication.NewRedirect())
		return
	}
	response := &p.response
	response.Acks = p.split.completeAcks(response.Acks)
	// A refusal also follows the delivery of the edits that caused it, so that a client can catch up first.
	if response.Error == nil && p.isConfirmedByCommit || response.Error.IsRetryable() {
		p.reply(response)
		return
	}
	p.split.log.ReplyWhenConfirmed(p.reply, func() *wire.Response {
		// A leader that takes a retry before its first commit has not known these sites until now.
		for _, ack := range response.Acks {
			ack.StoredAt = p.split.log.StoredAt()
		}
		return response
	})
}
