package cache

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/link"
)

// While confirmations are in flight, the next one follows the last after 1/confirmationsPerRoundTrip of
// the age of the oldest. That adds about 3% to a read at most, and a slow owner gets fewer requests.
const (
	confirmationsPerRoundTrip = 32
	minConfirmationInterval   = time.Millisecond
)

// confirmerID holds everything of a read that affects its confirmation.
type confirmerID struct {
	key       string
	upstream  Upstream
	historyID uint64
	creates   bool
	flags     uint32
	backup    *wire.Backup
	// These two are the fields of wire.Request.Residency.
	residency         string
	requiresResidency bool
}

// confirmer sends one confirmation for all the readers that have arrived since its last. A reader never
// joins one that is in flight, whose quorum round may have preceded a write that the reader has seen (I3).
type confirmer struct {
	confirmerID
	document *document
	queued   []reader
	// sendTimes are those of the confirmations in flight, in order.
	sendTimes []time.Duration
	timer     *host.Timer
}

type reader struct {
	request   *wire.Request
	arrivedAt time.Duration
	// done receives a response of its own. If isComplete, that has all the content that request needs, and no other reader
	// shares the event. Otherwise it has no content.
	done func(response *wire.Response, isComplete bool)
}

// confirmRead gets the linearizable state of the document for request. The caller holds d until done.
func (d *document) confirmRead(request *wire.Request, upstream Upstream, done func(response *wire.Response, isComplete bool)) {
	read, clock := request.GetRead(), d.cache.env.Clock
	id := confirmerID{d.key, upstream, request.HistoryId, read.Create, read.GetFlags(), read.Backup, request.Residency.GetLabel(), request.Residency.GetIsRequired()}
	c := d.cache.confirmers[id]
	if c == nil {
		c = &confirmer{confirmerID: id, document: d}
		d.cache.confirmers[id] = c
	}
	c.queued = append(c.queued, reader{request, clock.Now(), done})
	if len(c.sendTimes) == 0 {
		c.sendRequest()
	} else if !c.timer.IsPending() {
		interval := max(minConfirmationInterval, (clock.Now()-c.sendTimes[0])/confirmationsPerRoundTrip)
		c.timer = clock.AfterFunc(max(0, c.sendTimes[len(c.sendTimes)-1]+interval-clock.Now()), c.sendRequest)
	}
}

func (c *confirmer) sendRequest() {
	d, readers, sentAt := c.document, c.queued, c.document.cache.env.Clock.Now()
	c.timer.Stop()
	c.queued, c.sendTimes = nil, append(c.sendTimes, sentAt)
	request := mergeRequests(readers, sentAt)
	requested := d.requestMissingContent(request.GetRead(), c.upstream.GetTier())
	if c.upstream.GetTier() == wire.Tier_TIER_SITE {
		d.cache.statistics.Confirmations++
	}
	c.upstream.SubmitRead(d.key, request, func(response *wire.Response, responder *link.Peer) {
		index := slices.Index(c.sendTimes, sentAt)
		if c.sendTimes = slices.Delete(c.sendTimes, index, index+1); len(c.sendTimes)+len(c.queued) == 0 {
			delete(d.cache.confirmers, c.confirmerID)
		}
		if response.Error == nil {
			d.setVersion(getVersion(response))
			d.recordResidency(response.Page)
			requested.remaining = getConfirmedSpan(request.GetRead(), response)
			needed := getConfirmedSpan(readers[0].request.GetRead(), response)
			// An open must precede its session's edit. Other empty answers wait in the class Read, where they delay no commit.
			isEmptyOpen := readers[0].request.GetRead().Subscribe != nil && needed.isEmpty() && !hasContent(response.Page)
			if len(readers) == 1 && (isEmptyOpen || needed.isSmallPage(response.Page, response.Fragment)) {
				requested.finish(nil)
				readers[0].done(response, true)
				return
			}
		}
		requested.handleResponse(response, responder)
		answerReaders(readers, response)
	})
}

func answerReaders(readers []reader, response *wire.Response) {
	response.Record, response.Fragment, response.StreamId = nil, nil, 0
	if page := response.Page; page != nil {
		page.Snapshot, page.Edits = nil, nil
	}
	for _, answered := range readers[:len(readers)-1] {
		answered.done(response.CloneVT(), false)
		response.Created = false
	}
	readers[len(readers)-1].done(response, false)
}

// mergeRequests returns one request for readers. It has the latest of their deadlines, and asks for the
// content of the reader that is furthest behind. The others fetch what they then still lack.
func mergeRequests(readers []reader, now time.Duration) *wire.Request {
	merged := readers[0].request.CloneVT()
	read := merged.GetRead()
	merged.ElapsedMs, read.KnownSeq = math.MaxUint32, 0
	for _, other := range readers {
		merged.ElapsedMs = min(merged.ElapsedMs, other.request.ElapsedMs+uint32((now-other.arrivedAt).Milliseconds()))
		if merged.Tenant != other.request.Tenant {
			merged.Tenant = 0 // Nobody waits for another tenant's share.
		}
		if len(merged.RouteToken) == 0 {
			merged.RouteToken = other.request.RouteToken
		}
		candidate := other.request.GetRead()
		if candidate.Subscribe.GetSuspectedSite() != "" {
			read.Subscribe = candidate.Subscribe
		}
		if needsContent(candidate) && (!needsContent(read) || compareStarts(candidate, read) < 0) {
			read.After, read.Limit, read.SkipOpaque, read.Cached = candidate.After, candidate.Limit, candidate.SkipOpaque, candidate.Cached
		}
	}
	return merged
}

func compareStarts(a, b *wire.Read) int {
	return cmp.Compare(max(a.After, a.Cached.GetSeq()), max(b.After, b.Cached.GetSeq()))
}

// requestMissingContent makes read ask only for what is neither cached nor on its way. It returns the
// transfer that takes the response.
func (d *document) requestMissingContent(read *wire.Read, tier wire.Tier) *transfer {
	expected := d.version
	if expected == (version{}) {
		expected, _ = parseGap(read.Cached)
	}
	needed := expected.getSpan(read, math.MaxUint64)
	missing, cachedBytes := d.skipCached(needed, readAheadBytes)
	requested := &transfer{document: d, tier: tier, remaining: missing, isRequested: true}
	read.Cached, read.TransferId = nil, 0
	if !needsContent(read) || cachedBytes >= readAheadBytes && missing.Offset == 0 {
		read.Limit = new(uint32(0))
		return requested
	}
	if expected != (version{}) {
		read.Cached = expected.describeGap(missing.Position, min(needed.endSeq, cmp.Or(d.findGapEnd(missing.Position), needed.endSeq)))
	}
	if d.findTransfer(missing, tier) == nil {
		requested.register()
	}
	read.TransferId = requested.id
	return requested
}
