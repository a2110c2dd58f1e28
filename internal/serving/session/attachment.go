package session

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/network/link"
)

// reattachDelay separates repeated attempts. It is also the polling interval of a site that reaches
// the owner only through a relay, since subscriptions are not relayed.
const reattachDelay = 200 * time.Millisecond

// attachmentCost is the CPU time that a detached feed needs to subscribe again.
const attachmentCost = 250 * time.Microsecond

// attachment is a feed's subscription to the tier above.
type attachment struct {
	// upstream is nil while the feed is detached. A read or retryTimer is then pending.
	upstream *link.Peer
	// upstreamVersion is the newest generation and epoch in which the feed has subscribed.
	upstreamVersion location.Version
	// readCount is the number of subscribing reads in flight.
	readCount int
	// isReattaching is set while one of them is the feed's own.
	isReattaching bool
	// attachedVersion is the Interest version of the read that subscribed at upstream. releasedVersion is
	// the highest that a peer has released, because a release may overtake the answer to its read.
	attachedVersion, releasedVersion uint64
	reportedEditors                  editorSet
	failureCount                     int
	retryTimer                       *host.Timer
}

func (f *feed) newInterest() *wire.Interest {
	f.manager.interestVersion++
	interest := f.editors.newInterest()
	interest.Tier, interest.Version = f.tier+1, f.manager.interestVersion
	return interest
}

func (f *feed) sendInterest(peer *link.Peer, isClosed bool) {
	interest := f.newInterest()
	interest.Closed = isClosed
	if !isClosed {
		f.reportedEditors = f.editors
	}
	peer.Send(&wire.Message{Key: f.key, Body: &wire.Message_Interest{Interest: interest}})
}

// GetTier implements cache.Upstream.
func (f *feed) GetTier() wire.Tier { return f.tier }

// SubmitRead implements cache.Upstream. The read also subscribes this feed.
func (f *feed) SubmitRead(key string, request *wire.Request, done func(*wire.Response, *link.Peer)) {
	read, interest := request.GetRead(), f.newInterest()
	interest.SuspectedSite = read.Subscribe.GetSuspectedSite()
	read.Subscribe = interest
	f.readCount++
	f.reportedEditors = f.editors
	upstream{f.manager, f.tier}.SubmitRead(key, request, func(response *wire.Response, responder *link.Peer) {
		isAttached := response.Subscribed && interest.Version > f.releasedVersion
		f.readCount--
		switch {
		case f.isClosed() && isAttached:
			f.sendInterest(responder, true)
		case isAttached:
			f.setUpstream(responder)
			f.attachedVersion = interest.Version
			f.verifyUpstreamPresence()
			f.failureCount = 0
			version := location.Version{Generation: response.Page.GetGeneration(), Epoch: response.Page.GetEpoch()}
			if version.IsAfter(f.upstreamVersion) {
				f.upstreamVersion = version
			}
			if !f.editors.equals(f.reportedEditors) {
				f.sendInterest(responder, false)
			}
		}
		f.publishMissedEdits(response)
		done(response, responder)
		f.scheduleAttach()
	})
}

// publishMissedEdits tells the subscribers of what they missed while the feed was detached. They read
// whatever the response lacks.
func (f *feed) publishMissedEdits(response *wire.Response) {
	switch page := response.Page; {
	case page == nil:
	case f.head == nil:
		f.advanceHead(page)
	default:
		missed := page.CopyHeader(nil)
		if unseen, _ := trimPage(page, f.head.Seq); unseen != nil && response.Fragment == nil {
			missed.Edits = unseen.Edits
		}
		f.publishPage(missed)
	}
}

func (f *feed) setUpstream(peer *link.Peer) {
	if f.upstream == peer {
		return
	}
	if f.upstream != nil {
		f.sendInterest(f.upstream, true)
		f.clearUpstream()
	}
	f.upstream = peer
	if peer != nil {
		f.manager.linkCounts.Add(peer, 1)
	}
}

func (f *feed) clearUpstream() {
	f.manager.linkCounts.Add(f.upstream, -1)
	f.upstream = nil
	f.resetUpstreamPresence()
}

// handleRelease ends the subscriptions up to version. A later read has subscribed anew.
func (f *feed) handleRelease(from *link.Peer, version uint64, cause *wire.Error) {
	if version > f.manager.interestVersion {
		return
	}
	f.releasedVersion = max(f.releasedVersion, version)
	if f.upstream == from && version >= f.attachedVersion {
		f.detachUpstream()
		f.reportFailure(cause)
	}
}

// detachUpstream gives up the upstream without telling it. If it pushes again, it is told then.
func (f *feed) detachUpstream() {
	f.clearUpstream()
	f.scheduleAttach()
}

// needsOwnRead reports whether the feed has to send a read to attach itself. The read of an open attaches
// it too, but reports a failure only to its sender. So a feed that has served a page does not wait for one.
func (f *feed) needsOwnRead() bool {
	return f.upstream == nil && !f.isReattaching && (f.head != nil || f.readCount == 0) && !f.isClosed()
}

func (f *feed) scheduleAttach() {
	if !f.needsOwnRead() || f.retryTimer.IsPending() {
		return
	}
	var delay time.Duration
	f.failureCount++
	if f.failureCount > 2 {
		delay = reattachDelay
	}
	f.retryTimer = f.manager.scheduleRead(delay, f.reattachUpstream)
}

// scheduleRead runs a repeated read after delay, at the pace that all such reads share.
func (m *Manager) scheduleRead(delay time.Duration, read func()) *host.Timer {
	return m.env.Clock.AfterFunc(delay, func() { m.env.Admission.Defer(admission.Edit, attachmentCost, read) })
}

func (f *feed) reattachUpstream() {
	if !f.needsOwnRead() {
		return
	}
	read := &wire.Read{After: f.head.GetSeq()}
	if f.head == nil {
		read.Limit = new(uint32(0))
	}
	f.isReattaching = true
	f.SubmitRead(f.key, &wire.Request{Operation: &wire.Request_Read{Read: read}}, func(response *wire.Response, _ *link.Peer) {
		f.isReattaching = false
		f.reportFailure(response.Error)
	})
}

// reportFailure tells the subscribers and the open sessions that the feed could not attach, unless failure is nil.
func (f *feed) reportFailure(failure *wire.Error) {
	if failure == nil {
		return
	}
	if failure.Code == wire.ErrorCode_ERROR_CODE_DELETED {
		f.manager.cache.RemoveDocument(f.key)
	}
	// A released feed repeats the read. It gets any other error at once, but these only after another timeout.
	if failure.Code == wire.ErrorCode_ERROR_CODE_UNAVAILABLE || failure.Code == wire.ErrorCode_ERROR_CODE_RECOVERY_BLOCKED {
		f.releaseAll(failure)
	} else {
		f.releaseAll(nil)
	}
	for _, affected := range slices.Clone(f.sessions) {
		if affected.phase == phaseOpen {
			affected.handleError(failure)
		}
	}
}

// HandleRoute moves the site's subscription when record shows that its owner has been replaced.
func (m *Manager) HandleRoute(key string, record *wire.Record) {
	if record.Configuration.GetDeleted() {
		m.env.Clock.AfterFunc(0, func() { m.cache.RemoveDocument(key) })
	}
	version := location.Version{Generation: record.Configuration.GetGeneration(), Epoch: record.Epoch}
	if siteFeed := m.feeds[feedID{key, wire.Tier_TIER_SITE}]; siteFeed != nil &&
		siteFeed.upstream != nil && version.IsAfter(siteFeed.upstreamVersion) {
		siteFeed.detachUpstream()
	}
}
