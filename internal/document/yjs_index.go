package document

import (
	"fmt"
	"time"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/host"
)

// Yjs applies the deletions of an update at once, and keeps its insertions pending until it has their dependencies.
// So the owner refuses an edit that has both, unless the document has those dependencies: its base.
//
// What the document has is a function of its snapshot and edits, which only the owner computes, and only when it needs to.
// Until it has read all of them, its result is a lower bound, which suffices to accept an edit. Only a refusal must wait.
// Checkpoints in the log shorten the next owner's reading, and no answer depends on them. A document of an
// earlier release or from a backup is thus just one without a checkpoint. journal/decisions/parking.md has the alternatives.

const (
	// A checkpoint is due when the index has read minCheckpointBytes since the last one, and checkpointRatio times the size of that.
	minCheckpointBytes, checkpointRatio = 64 << 10, 8
	// maxUnindexedEditCount is the distance from the checkpoint at which an owner starts an index although no edit needs one.
	maxUnindexedEditCount = minCheckpointBytes / editOverheadBytes
	// maxPendingRunCount bounds the index. An edit that only inserts needs its base too if it would exceed that.
	maxPendingRunCount = 1 << 16
	// An edit with more than maxUnindexedEntryCount entries starts an index, so that the edits before one stay within maxPendingRunCount.
	maxUnindexedEntryCount = maxPendingRunCount / maxUnindexedEditCount
	runSearchCost          = 300 * time.Nanosecond
	// A turn takes up to indexStepCount steps, each of which reads one scan of the log or indexStepBytes of parts.
	indexStepCount, indexStepBytes = 4, 256 << 10
	// stepInterval leaves the event loop to other documents between two turns of a long task.
	stepInterval = time.Millisecond
)

// errIndexBehind makes a request wait in yjsIndex.redirectWhenSettled. No client receives it.
var errIndexBehind = wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "the owner is reading the document's Yjs IDs")

// yjsIndex is what an owner knows about the Yjs elements of its document, at the end of its pipeline.
type yjsIndex struct {
	split *Split
	// frontier has the elements of the edits up to seq, and of the snapshot at snapshotIndex.
	frontier           *yjs.Frontier
	seq, snapshotIndex uint64
	// hasOtherData is set if one of them is neither empty nor a Yjs update.
	hasOtherData bool
	// chargedRunCount is the part of the frontier's searched runs that TakeSearchCost has returned.
	chargedRunCount int
	// unsavedBytes is what the frontier has received since its last checkpoint, which had checkpointBytes.
	unsavedBytes, checkpointBytes int
	// large is nil unless a snapshot or an edit that has parts is being read.
	large   *largeContent
	parking parkedUpdates
	// timer continues the reading, and replies wait for its end.
	timer   *host.Timer
	replies []func(*wire.Response)
}

// largeContent is the snapshot at snapshotIndex, or without that index the edit seq.
type largeContent struct {
	seq, snapshotIndex uint64
	// data is nil until it is allocated, and scan until data has totalBytes.
	data       []byte
	totalBytes int
	// reservedBytes is what data holds of the node's memory budget. It is 0 until the budget has room.
	reservedBytes int
	scan          *yjs.FootprintScan
}

// TakeSearchCost returns the CPU time that the checks of Yjs dependencies have taken since its last call. A small edit
// may search every pending run, also if it is then refused.
func (s *Split) TakeSearchCost() time.Duration {
	if s.pipeline == nil || s.pipeline.index == nil {
		return 0
	}
	x := s.pipeline.index
	runCount := x.frontier.CountSearchedRuns() - x.chargedRunCount
	x.chargedRunCount += runCount
	return time.Duration(runCount) * runSearchCost
}

func (p *pipeline) countSearchedRuns() int {
	if p.index == nil {
		return 0
	}
	return p.index.frontier.CountSearchedRuns()
}

// getIndex requires a finalized cluster version, because the index proposes checkpoints and releases.
func (s *Split) getIndex() *yjsIndex {
	p := s.getPipeline()
	if p.index != nil {
		return p.index
	}
	x := &yjsIndex{split: s, frontier: yjs.NewFrontier()}
	if stored, found := s.values.Get(yjsCheckpointName); found {
		checkpoint := disk.Decode[wire.YjsCheckpoint](stored)
		frontier, err := yjs.ParseFrontier(checkpoint.Frontier)
		if err != nil {
			panic(fmt.Sprintf("decode the Yjs checkpoint at seq %d: %v", checkpoint.Seq, err))
		}
		x.frontier, x.seq, x.snapshotIndex, x.checkpointBytes = frontier, checkpoint.Seq, checkpoint.SnapshotIndex, len(stored)
		x.hasOtherData = checkpoint.HasOtherData
	}
	x.parking.load(x)
	x.timer = s.env.Clock.NewTimer(func() {
		if !s.log.TryRead(x.settle) {
			x.redirectWaiting()
		}
	})
	p.index = x
	return x
}

// stopIndex redirects the requests that wait for the index, if there is one.
func (p *pipeline) stopIndex() {
	x := p.index
	if x == nil {
		return
	}
	p.index = nil
	x.timer.Stop()
	if x.large != nil {
		x.large.scan.Stop()
		x.dropLargeContent()
	}
	x.redirectWaiting()
}

// checkBase returns the footprint of data, or nil if no index needs it, and why data cannot be the next edit.
//
// Plain sessions set no flag, so a document without one counts as a Yjs document while it holds nothing else.
func (p *pipeline) checkBase(data []byte, arrival arrivedAppend) (*yjs.Footprint, *wire.Error) {
	isFlagged := (p.state.Flags|arrival.request.Flags)&wire.FlagYjs != 0
	if !isFlagged && p.hasOtherData && p.index == nil || len(data) == 0 || !p.split.env.ClusterVersion.IsFinalized() {
		return nil, nil
	}
	footprint, err := arrival.getFootprint(data)
	if err != nil {
		p.hasOtherData = true // checkEdit and the gateways refuse what a flagged document cannot take.
		return nil, nil
	}
	isIndexDue := footprint.HasInsertions() && (isLargeEdit(data) || footprint.CountEntries() > maxUnindexedEntryCount ||
		p.state.Seq >= p.split.state.YjsCheckpointSeq+maxUnindexedEditCount)
	if p.index == nil && !footprint.IsReplacement() && !isIndexDue {
		return nil, nil
	}
	x := p.split.getIndex()
	// Nothing says that a document without a flag and without an applied element is a Yjs document.
	isExempt := func() bool {
		return !isFlagged && (x.hasOtherData || x.isSettled() && len(x.frontier.StateVector()) == 0)
	}
	if isExempt() || !footprint.IsReplacement() && x.frontier.CountPendingRuns()+footprint.CountEntries() <= maxPendingRunCount {
		if x.seq < p.state.Seq {
			x.timer.RunWithin(stepInterval)
		}
		return footprint, nil
	}
	switch passes, isKnown := x.decide(footprint, allowsPendingRuns); {
	case passes, isExempt():
		return footprint, nil
	case !isKnown:
		return nil, errIndexBehind
	case x.frontier.IsFirstState(footprint):
		return footprint, nil
	case footprint.IsReplacement():
		return nil, wire.NewError(wire.ErrorCode_ERROR_CODE_MISSING_YJS_DEPENDENCY,
			"the edit deletes content, and its insertions depend on Yjs content that the document lacks at seq %d; "+
				"send the earlier updates first, or merge them with it", p.state.Seq)
	default:
		return nil, wire.NewError(wire.ErrorCode_ERROR_CODE_MISSING_YJS_DEPENDENCY,
			"the edit depends on Yjs content that the document lacks at seq %d, and with the %d stored runs of such insertions "+
				"it would exceed the limit of %d; send the earlier updates first", p.state.Seq, x.frontier.CountPendingRuns(), maxPendingRunCount)
	}
}

// allowsPendingRuns reports whether the edit of footprint has its base, or only inserts and stays within maxPendingRunCount.
func allowsPendingRuns(frontier *yjs.Frontier, footprint *yjs.Footprint) bool {
	addedCount := frontier.CountAddedPendingRuns(footprint)
	return addedCount == 0 || !footprint.IsReplacement() && frontier.CountPendingRuns()+addedCount <= maxPendingRunCount
}

// decide reads as much as one turn allows, until check passes or the index is current. It orders no edit.
func (x *yjsIndex) decide(footprint *yjs.Footprint, check func(*yjs.Frontier, *yjs.Footprint) bool) (passes, isKnown bool) {
	for stepCount := 0; stepCount < indexStepCount && !x.isCurrent() && len(x.replies) == 0; stepCount++ {
		// An index that stayed behind the pipeline would miss the next edits too.
		if (x.timer.IsPending() || x.seq == x.split.pipeline.state.Seq) && check(x.frontier, footprint) {
			break
		}
		x.readNext()
	}
	passes = check(x.frontier, footprint)
	if x.seq < x.split.pipeline.state.Seq || !passes && !x.isSettled() {
		x.timer.RunWithin(stepInterval)
	}
	return passes, passes || x.isSettled()
}

func (x *yjsIndex) isCurrent() bool {
	return x.seq == x.split.pipeline.state.Seq && x.snapshotIndex == x.split.state.SnapshotIndex
}

// isSettled reports whether only a new edit could add to the frontier.
func (x *yjsIndex) isSettled() bool { return x.isCurrent() && !x.parking.isCheckDue() }

// settle takes one turn's steps, and at their end releases parked updates and the requests that wait.
func (x *yjsIndex) settle() {
	s := x.split
	if s.log.Configuration().Deleted || s.checkRestored() != nil {
		s.pipeline.stopIndex()
		return
	}
	for stepCount := 0; stepCount < indexStepCount && !x.isCurrent(); stepCount++ {
		x.readNext()
	}
	if !x.isCurrent() {
		x.timer.RunWithin(stepInterval)
		return
	}
	x.timer.Stop()
	if x.parking.releaseComplete(); !x.parking.isCheckDue() {
		x.redirectWaiting()
	}
}

// redirectWhenSettled has the router send a request again. It cannot simply continue, because its checks of
// the fence and the history would be out of date.
func (x *yjsIndex) redirectWhenSettled(reply func(*wire.Response)) {
	x.replies = append(x.replies, reply)
	x.timer.RunWithin(stepInterval)
}

func (x *yjsIndex) redirectWaiting() {
	if replies := x.replies; len(replies) > 0 {
		x.replies = nil
		// A redirect may end the ownership or issue requests, so it must not run inside another request.
		x.split.env.Clock.Schedule(0, func() {
			for _, reply := range replies {
				reply(replication.NewRedirect())
			}
		})
	}
}

// readNext takes one step toward isCurrent.
func (x *yjsIndex) readNext() {
	s := x.split
	switch {
	case x.large != nil:
		x.readLargeContent()
	case x.seq < s.state.SnapshotSeq || x.seq == s.pipeline.state.Seq:
		page, fragment := s.content.ReadSnapshot(s.state.SnapshotIndex, 0)
		x.addContent(page.Snapshot.Seq, page.SnapshotIndex, page.Snapshot.Data, fragment)
	case x.seq < s.state.Seq:
		page, fragment := s.content.ReadEdits(x.seq, s.state.Seq, 0)
		x.addEdits(page.Edits, fragment)
	default:
		for _, accepted := range s.pipeline.batches {
			if x.addEdits(accepted.listEdits(), nil); x.large != nil {
				return
			}
		}
	}
}

func (x *yjsIndex) addEdits(edits []*wire.Edit, fragment *wire.Fragment) {
	for _, edit := range edits {
		if edit.Seq == x.seq+1 {
			x.addContent(edit.Seq, 0, edit.Data, fragment)
		}
	}
}

// addContent takes a snapshot or an edit, of which data is only the first part if fragment is set.
func (x *yjsIndex) addContent(seq, snapshotIndex uint64, data []byte, fragment *wire.Fragment) {
	switch {
	case fragment != nil:
		x.large = &largeContent{seq: seq, snapshotIndex: snapshotIndex, totalBytes: int(fragment.TotalBytes)}
	case len(data) > partBytes:
		x.large = &largeContent{seq: seq, snapshotIndex: snapshotIndex, data: data, scan: yjs.NewFootprintScan(data)}
	default:
		footprint, _ := yjs.ParseFootprint(data) // What is no Yjs update has no elements.
		x.addFootprint(seq, snapshotIndex, footprint, len(data))
	}
}

func (x *yjsIndex) readLargeContent() {
	large := x.large
	if large.scan != nil {
		if large.scan.Advance() {
			footprint, _ := large.scan.Finish() // What is no Yjs update has no elements.
			x.dropLargeContent()
			x.addFootprint(large.seq, large.snapshotIndex, footprint, len(large.data))
		}
		return
	}
	// A full node reads one large content at a time.
	if env := x.split.env; large.reservedBytes == 0 && env.Admission.TryReserveIndex(large.totalBytes) {
		large.reservedBytes = large.totalBytes
		env.Allocate(large.totalBytes, func(buffer []byte) { large.data = buffer })
	}
	for endOffset := min(len(large.data)+indexStepBytes, large.totalBytes); large.data != nil && len(large.data) < endOffset; {
		part := large.readPart(&x.split.content)
		if part == nil {
			x.dropLargeContent()
			return
		}
		large.data = append(large.data, part...)
	}
	if len(large.data) == large.totalBytes {
		large.scan = yjs.NewFootprintScan(large.data)
	}
}

func (x *yjsIndex) dropLargeContent() {
	x.split.env.Admission.ReleaseIndex(x.large.reservedBytes)
	x.large = nil
}

// readPart returns the part after data, or nil if a snapshot has replaced the content.
func (c *largeContent) readPart(content *Content) []byte {
	if c.snapshotIndex != 0 {
		page, _ := content.ReadSnapshot(c.snapshotIndex, len(c.data))
		return page.GetSnapshot().GetData()
	}
	if page, _ := content.ReadEdits(c.seq-1, c.seq, len(c.data)); page != nil {
		return page.Edits[0].Data
	}
	return nil
}

// addFootprint takes a nil footprint for data that is no Yjs update, and a snapshotIndex of 0 for an edit.
func (x *yjsIndex) addFootprint(seq, snapshotIndex uint64, footprint *yjs.Footprint, sizeBytes int) {
	x.seq, x.snapshotIndex = max(x.seq, seq), max(x.snapshotIndex, snapshotIndex)
	x.unsavedBytes += sizeBytes + editOverheadBytes
	if footprint != nil {
		x.frontier.Add(footprint)
		x.parking.isSelectionStale = true
	} else if sizeBytes > 0 {
		x.hasOtherData = true
	}
	if snapshotIndex != 0 || footprint != nil && footprint.InsertsForAny(x.parking.awaited) {
		x.parking.awaited = nil
	}
}

// recordEdit follows the acceptance of edit into command. x may be nil.
func (x *yjsIndex) recordEdit(command *wire.DocumentCommand, seq uint64, footprint *yjs.Footprint, sizeBytes int) {
	if x == nil {
		return
	}
	if seq == x.seq+1 {
		x.addFootprint(seq, 0, footprint, sizeBytes)
	}
	if x.unsavedBytes >= max(minCheckpointBytes, checkpointRatio*x.checkpointBytes) {
		x.addCheckpoint(command)
	}
}

// recordSnapshot follows the acceptance of a snapshot into command, whose edits the next owner could not read. x may be nil.
func (x *yjsIndex) recordSnapshot(command *wire.DocumentCommand) {
	if x != nil && x.unsavedBytes > 0 {
		x.addCheckpoint(command)
	}
}

func (x *yjsIndex) addCheckpoint(command *wire.DocumentCommand) {
	command.YjsCheckpoint = &wire.YjsCheckpoint{Seq: x.seq, SnapshotIndex: x.snapshotIndex, Frontier: x.frontier.Encode(), HasOtherData: x.hasOtherData}
	x.unsavedBytes, x.checkpointBytes = 0, len(command.YjsCheckpoint.Frontier)
}

func (a arrivedAppend) getFootprint(data []byte) (*yjs.Footprint, error) {
	if a.scan != nil {
		return a.scan.Finish()
	}
	return yjs.ParseFootprint(data)
}
