package cache

import (
	"slices"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/serving/service"
)

// PageSize holds the limits at which a page ends. The edit that reaches dataBytes is still included.
type PageSize struct{ editCount, dataBytes int }

var (
	// SmallPage suits a reader whose next page needs no confirmation, and the parts of a backup.
	SmallPage = PageSize{segmentEditCount, 1 << 20}
	// LargePage suits a client's read, for which each page costs a round trip to the owner.
	LargePage = PageSize{16 * segmentEditCount, 4 << 20}
)

// maxReadAttempts bounds the confirmations of one read.
const maxReadAttempts = 4

// errMissing says that no source has the content any more, so the reader needs a new confirmation.
var errMissing = wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "the document's content was replaced or moved while it was read")

// Read answers request with a linearizable page. done runs once, in a later event, and may keep the response
// and its page. The snapshot and the edits are shared with other readers. Only the confirmations have the
// deadline of request: the read waits for its content as long as that arrives, or until its Demand is cancelled.
func (c *Cache) Read(key string, request *wire.Request, upstream Upstream, size PageSize, done func(*wire.Response)) *Demand {
	demand := &Demand{}
	c.startRead(key, request, upstream, size, demand, done)
	return demand
}

func (c *Cache) startRead(key string, request *wire.Request, upstream Upstream, size PageSize, demand *Demand, done func(*wire.Response)) {
	c.statistics.Reads++
	d := c.acquireDocument(key)
	d.isForBackup = false
	d.attemptRead(request, upstream, size, demand, 1, func(response *wire.Response) {
		done(response)
		d.release()
	})
}

func (d *document) attemptRead(request *wire.Request, upstream Upstream, size PageSize, demand *Demand, attemptCount int, done func(*wire.Response)) {
	receivedAt := d.cache.env.Clock.Now() - request.GetElapsed()
	d.confirmRead(request, upstream, func(response *wire.Response, isComplete bool) {
		if response.Error != nil || isComplete {
			done(response)
			return
		}
		d.loadPage(getConfirmedSpan(request.GetRead(), response), size, response.Page, demand, func(failure *wire.Error) {
			switch {
			case failure == nil:
				done(response)
			case failure == errMissing && attemptCount < maxReadAttempts:
				next := request.CloneVT()
				next.SetElapsed(d.cache.env.Clock.Now() - receivedAt)
				d.attemptRead(next, upstream, size, demand, attemptCount+1, done)
			default:
				done(&wire.Response{Error: failure})
			}
		})
	})
}

// ReadCommitted is Read for a subscriber that has seen head, and lacks its edits after the seq after.
// Such a page equals a delayed push, so it needs a confirmation only if a snapshot has replaced the edits.
func (c *Cache) ReadCommitted(key string, head *wire.Page, after uint64, done func(*wire.Response)) *Demand {
	d, page, demand := c.acquireDocument(key), head.CopyHeader(nil), &Demand{}
	d.loadPage(span{Position{HistoryID: page.HistoryId, Seq: after}, page.Seq}, SmallPage, page, demand, func(failure *wire.Error) {
		switch failure {
		case nil:
			done(&wire.Response{Page: page})
		case errMissing:
			request := &wire.Request{HistoryId: page.HistoryId, Operation: &wire.Request_Read{Read: &wire.Read{After: after}}}
			c.startRead(key, request, c.sources.ChooseUpstream(key, wire.Tier_TIER_GATEWAY), SmallPage, demand, done)
		default:
			done(&wire.Response{Error: failure})
		}
		d.release()
	})
	return demand
}

// ReadForBackup is Read for a page that a restore can write as one part. A backup reads each document
// once, so it drops after the last page what it alone has cached.
func (c *Cache) ReadForBackup(key string, request *wire.Request, done func(*wire.Response)) {
	isForBackup := c.documents[key] == nil || c.documents[key].isForBackup
	c.Read(key, request, c.sources.ChooseUpstream(key, wire.Tier_TIER_GATEWAY), SmallPage, func(response *wire.Response) {
		endSeq := max(request.GetRead().After, response.Page.GetSnapshot().GetSeq()) + uint64(len(response.Page.GetEdits()))
		if d := c.documents[key]; d.isForBackup && endSeq == response.Page.GetSeq() {
			d.removeSegments(func(s *segment) bool { return s.missingBytes == 0 })
		}
		if shared := response.Page.GetSnapshot(); shared != nil {
			response.Page.Snapshot = &wire.Snapshot{Seq: shared.Seq, Data: shared.Data, IsOpaque: response.IsSnapshotOpaque}
		}
		done(response)
	})
	c.documents[key].isForBackup = isForBackup
}

type loadID struct {
	span
	size PageSize
}

// load gathers the content of one page, for all the readers that need it at the same time.
type load struct {
	id        loadID
	document  *document
	remaining span
	// The page ends at pageEndSeq, or when freeBytes is no longer positive.
	pageEndSeq uint64
	freeBytes  int
	snapshot   *wire.Snapshot
	runs       [][]*wire.Edit
	pins       pins
	readers    []func()
	demands    []*Demand

	isFinished bool
	edits      []*wire.Edit
	failure    *wire.Error
}

// loadPage adds the first content of needed to page, and calls done in an event of its own.
func (d *document) loadPage(needed span, size PageSize, page *wire.Page, demand *Demand, done func(*wire.Error)) {
	id := loadID{needed, size}
	l := d.loads[id]
	if l == nil {
		l = &load{id: id, document: d, remaining: needed, freeBytes: size.dataBytes}
		l.pageEndSeq = min(needed.endSeq, getAlignedEnd(needed.Seq)+uint64(size.editCount-segmentEditCount))
		if d.loads == nil {
			d.loads = map[loadID]*load{}
		}
		d.loads[id] = l
		l.gatherContent(nil)
	}
	l.demands = append(l.demands, demand)
	l.readers = append(l.readers, func() {
		if d.loads[id] == l {
			delete(d.loads, id)
			l.pins.replaceAll(nil)
		}
		page.Snapshot, page.Edits = l.snapshot, l.edits
		done(l.failure)
	})
	l.resumeReaders()
}

func (l *load) gatherContent(failure *wire.Error) {
	for failure == nil && l.freeBytes > 0 {
		needed := span{l.remaining.Position, l.pageEndSeq}
		if needed.isEmpty() {
			break
		}
		s := l.document.findSegment(needed.Position)
		if s == nil || s.missingBytes > 0 {
			l.document.awaitContent(l.remaining, wire.Tier_TIER_GATEWAY, waiter{l.gatherContent, l.hasDemand})
			return
		}
		l.pins.addSegment(s)
		if s.snapshot != nil {
			l.snapshot = s.snapshot
			if len(s.snapshot.Data) > service.MaxEditBytes {
				s.downloadedUntil = max(s.downloadedUntil, l.document.cache.env.Clock.Now()+downloadStartDelay)
			}
		}
		l.remaining.Position = needed.skipEdits(l.addEdits(s, s.listEdits(needed)))
	}
	l.isFinished, l.failure = true, failure
	if len(l.runs) == 1 {
		l.edits = l.runs[0]
	} else {
		l.edits = slices.Clip(slices.Concat(l.runs...))
	}
	l.resumeReaders()
}

func (l *load) hasDemand() bool {
	return slices.ContainsFunc(l.demands, func(demand *Demand) bool { return !demand.isCancelled })
}

// addEdits adds those of edits, which are in s, that fit the page, and returns their number.
func (l *load) addEdits(s *segment, edits []*wire.Edit) (editCount int) {
	if dataBytes := s.sizeBytes - len(edits)*overheadBytes; len(edits) > 0 && len(edits) == len(s.edits) && dataBytes < l.freeBytes {
		editCount, l.freeBytes = len(edits), l.freeBytes-dataBytes
	}
	for ; editCount < len(edits) && l.freeBytes > 0; editCount++ {
		dataBytes := len(edits[editCount].Data)
		// An edit above the ordinary limit is alone in its page.
		if l.freeBytes -= dataBytes; dataBytes > service.MaxEditBytes && (editCount > 0 || l.remaining != l.id.span) {
			break
		}
	}
	if editCount > 0 {
		l.runs = append(l.runs, slices.Clip(edits[:editCount]))
	}
	return editCount
}

func (l *load) resumeReaders() {
	if l.isFinished {
		for _, resume := range l.readers {
			l.document.cache.env.Admission.Post(admission.Read, resume)
		}
		l.readers = nil
	}
}
