package cache

import (
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/network/link"
)

const (
	// inlineBytes is the content in a response, which stays small enough for the control connection.
	inlineBytes = 12 << 10
	// forwardedInlineBytes replaces it for a forwarded request, whose sender the owner cannot stream to. Such a
	// response does not wait for capacity, so only the one request with the transfer gets it, and only if there is some.
	forwardedInlineBytes = 512 << 10
)

// ServeGateway answers the read of a gateway of this site. upstream confirms it.
func (c *Cache) ServeGateway(gateway *link.Peer, key string, request *wire.Request, upstream Upstream, reply func(*wire.Response)) {
	d, read := c.acquireDocument(key), request.GetRead()
	respond := func(response *wire.Response, isComplete bool) {
		if response.Error == nil && !isComplete {
			d.addContent(response, d.newStream(gateway, read, response, wire.Tier_TIER_SITE), inlineBytes)
		}
		reply(response)
		d.release()
	}
	if read.KnownSeq != 0 {
		respond(&wire.Response{}, false)
	} else {
		d.confirmRead(request, upstream, respond)
	}
}

// ServeSite answers a read at the owner. confirm gets the linearizable state of the document.
func (c *Cache) ServeSite(site *link.Peer, key string, request *wire.Request, confirm func(*wire.Read, func(*wire.Response)), reply func(*wire.Response)) {
	respond := func(response *wire.Response) {
		if response.Error != nil || c.addSmallPage(site, key, getServedSpan(request.GetRead(), response), response.Page) {
			reply(response)
			return
		}
		d, maxBytes := c.acquireDocument(key), inlineBytes
		if response.Page != nil {
			d.setVersion(getVersion(response))
			d.recordResidency(response.Page)
		}
		s := d.newStream(site, request.GetRead(), response, wire.Tier_TIER_OWNER)
		if request.ForwardCount > 0 {
			s.recipient = nil
			// A relay has a replica, from which it streams the rest when the reader asks for that.
			hasOtherSource := request.Relayed && request.GetRead().KnownSeq == 0
			if s.transferID != 0 && !hasOtherSource && !site.GetQueue(admission.Read).IsFull(forwardedInlineBytes) {
				maxBytes = forwardedInlineBytes
			}
		}
		d.loadFromReplica(s.remaining, maxBytes, func(failure *wire.Error) {
			if failure == nil || failure == errMissing {
				d.addContent(response, s, maxBytes)
				reply(response)
			} else {
				reply(&wire.Response{Error: failure})
			}
			d.release()
		})
	}
	if request.GetRead().KnownSeq != 0 {
		// Committed content never changes, so even a deposed owner may send it without a quorum.
		respond(&wire.Response{})
	} else {
		c.recordRead(key, site, request)
		confirm(request.GetRead(), respond)
	}
}

// ServeContent answers a read that needs no confirmation from a replica that is not the owner. It returns false, and
// does not call reply, if the replica lacks the start of the content.
func (c *Cache) ServeContent(site *link.Peer, key string, request *wire.Request, reply func(*wire.Response)) bool {
	needed := getServedSpan(request.GetRead(), nil)
	page, _ := c.sources.ReadReplica(key, needed.Position, needed.endSeq)
	if page != nil {
		c.ServeSite(site, key, request, nil, reply)
	}
	return page != nil
}

// addSmallPage reads a few edits straight from the replica into confirmed, and reports whether that has all of needed.
func (c *Cache) addSmallPage(site *link.Peer, key string, needed span, confirmed *wire.Page) bool {
	if confirmed == nil || needed.SnapshotIndex != 0 || needed.endSeq > needed.Seq+minRetainedBytes/overheadBytes {
		return false
	}
	if needed.isEmpty() {
		return true
	}
	// Few edits can be large ones, which each reader would otherwise read from the store in vain, at the priority of a commit.
	if d := c.documents[key]; d != nil && (len(d.transfers) > 0 || d.findSegment(needed.Position) != nil) {
		return false
	}
	page, fragment := c.sources.ReadReplica(key, needed.Position, needed.endSeq)
	if !needed.isSmallPage(page, fragment) || site.GetQueue(admission.Read).IsOverfull(page.SizeVT()) {
		return false
	}
	confirmed.Edits = page.Edits
	return true
}

func getServedSpan(read *wire.Read, response *wire.Response) span {
	if read.KnownSeq == 0 {
		return getConfirmedSpan(read, response)
	}
	named, _ := parseGap(read.Cached)
	return named.getSpan(read, read.KnownSeq)
}

// loadFromReplica calls done when the first sizeBytes of needed are cached, or cannot be.
func (d *document) loadFromReplica(needed span, sizeBytes int, done func(*wire.Error)) {
	if missing, cachedBytes := d.skipCached(needed, sizeBytes); missing.isEmpty() || cachedBytes >= sizeBytes {
		done(nil)
		return
	}
	d.awaitContent(needed, wire.Tier_TIER_OWNER, waiter{hasDemand: func() bool { return true }, resume: func(failure *wire.Error) {
		if failure == nil {
			d.loadFromReplica(needed, sizeBytes, done)
		} else {
			done(failure)
		}
	}})
}

// addContent puts the cached start of s into response, and starts s for the remainder.
func (d *document) addContent(response *wire.Response, s *stream, maxBytes int) {
	// The tiers of one node share this cache, and need no stream.
	canStream := s.recipient != nil && !s.recipient.IsSelf()
	if canStream && s.mustOmitInlineContent(maxBytes) {
		maxBytes = 0
	}
	page, fragment := s.takeChunk(maxBytes)
	if s.transferID == 0 && !s.remaining.isEmpty() {
		// The recipient has a transfer of this content already, or will start one.
		return
	}
	if response.Fragment = fragment; response.Page == nil {
		response.Page = page
	}
	response.Page.Snapshot, response.Page.Edits = page.Snapshot, page.Edits
	if !s.remaining.isEmpty() && canStream {
		response.StreamId = s.start()
	}
}

// mustOmitInlineContent reports whether the response should leave all content to s. It then overtakes the link's
// backlog, behind which it could miss its deadline. Content that fits maxBytes skips the queue of streams, unless
// such responses have piled up.
func (s *stream) mustOmitInlineContent(maxBytes int) bool {
	if !s.document.cache.getChannel(s.recipient).hasBacklog() {
		return false
	}
	page, fragment := s.document.readChunk(s.remaining, maxBytes)
	isComplete := hasContent(page) && span{s.remaining.skipContent(page, fragment), s.remaining.endSeq}.isEmpty()
	return !isComplete || s.recipient.GetQueue(admission.Read).IsOverfull(page.SizeVT())
}
