// Package archive uploads the logs of documents to an object store, which gives version history and continuous backup.
//
// Only archivers, the nodes with archive_url, reach the store. An owner sends them its committed entries as a duty (Uploader), and
// a gateway sends them its queries (Reader). Objects are immutable and named by their content, so a repeated or late upload is harmless.
// docs/internals/archive.md has the design.
package archive

import (
	"cmp"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/link"
	"github.com/bivane/fabric/internal/network/overlay"
)

const (
	uploadTimeout = 15 * time.Second
	// attemptCount archivers are tried before a call fails.
	attemptCount = 3
	// failurePenalty is how long other archivers are preferred to one that has failed.
	failurePenalty               = 30 * time.Second
	minProbeDelay, maxProbeDelay = time.Second, 10 * time.Second
	// After a refusal, backfill pauses for between half of maxBackfillPause and all of it.
	maxBackfillPause = 8 * time.Second
	// confirmOutage waits for a probe for outageProbeTimeout.
	outageProbeTimeout = 2 * time.Second
	unknownRTT         = time.Second
)

type archiver struct {
	node *wire.Node
	// missingID is wire.ArchiverBucket.missing_id.
	missingID uint64
	// The archiver is avoided until penaltyEnd, and less so until sitePenaltyEnd.
	penaltyEnd, sitePenaltyEnd time.Duration
	// rank spreads the nodes over the archivers of a site. Each uses one, and so needs one link.
	rank uint64
}

// archiverSet has the archivers of the documents with one residency, and sends calls to the nearest that works.
type archiverSet struct {
	env       *host.Environment
	links     *link.Manager
	overlay   *overlay.Overlay
	residency string

	// archivers is in the order of their names.
	archivers []*archiver
	// interval is their shortest archive_interval, or 0 without an archiver.
	interval time.Duration
	// nearest is the last choice, which holds until nearestUntil.
	nearest      *archiver
	nearestUntil time.Duration
	// isDown is set from the failure of an upload until that of a probe has succeeded.
	isDown     bool
	downSince  time.Duration
	probeCount int
	// probeTimer is nil until the first failure. resumptionCount counts the probes that have succeeded since an upload last has.
	probeTimer      *host.Timer
	resumptionCount int
	// outageWaiters wait for the probe of confirmOutage.
	outageWaiters []func()
	// No backfill starts before backfillResumesAt.
	backfillResumesAt time.Duration
}

// addArchiver keeps the penalties that published has in previous.
func (s *archiverSet) addArchiver(published *wire.Archiver, missingID uint64, previous []*archiver) {
	next := &archiver{rank: xxhash.Sum64String(s.env.Self.Name + "\x00" + published.Node.Name)}
	if index := slices.IndexFunc(previous, func(known *archiver) bool { return known.node.Name == published.Node.Name }); index >= 0 {
		next = previous[index]
	}
	interval := time.Duration(published.IntervalMs) * time.Millisecond
	next.node, next.missingID = published.Node, missingID
	s.archivers, s.interval = append(s.archivers, next), min(cmp.Or(s.interval, interval), interval)
}

func (s *archiverSet) getArchiveID() uint64 { return s.env.ArchiveIDs[s.residency] }

// isBlocked reports whether an upload would fail.
func (s *archiverSet) isBlocked() bool { return s.isDown || s.getArchiveID() <= pendingArchiveID }

func (s *archiverSet) refusesBackfill() bool { return s.env.Clock.Now() < s.backfillResumesAt }

func (s *archiverSet) newCall(documentID string) *wire.ArchiveCall {
	return &wire.ArchiveCall{DocumentId: documentID, Residency: s.residency, ArchiveId: s.getArchiveID()}
}

func (s *archiverSet) chooseArchiver() *archiver {
	now := s.env.Clock.Now()
	if s.nearest != nil && now < s.nearestUntil {
		return s.nearest
	}
	s.nearest = slices.MinFunc(s.archivers, func(a, b *archiver) int {
		return cmp.Or(cmp.Compare(max(a.penaltyEnd, now), max(b.penaltyEnd, now)), cmp.Compare(max(a.sitePenaltyEnd, now), max(b.sitePenaltyEnd, now)),
			cmp.Compare(s.estimateRTT(a), s.estimateRTT(b)), cmp.Compare(a.rank, b.rank))
	})
	s.nearestUntil = now + failurePenalty
	return s.nearest
}

func (s *archiverSet) estimateRTT(target *archiver) time.Duration {
	switch {
	case target.node.Name == s.env.Self.Name:
		return -1
	case target.node.Site == s.env.Self.Site:
		return 0
	}
	if site := s.overlay.FindSite(target.node.Site); site != nil {
		return s.overlay.EstimateRTT(s.overlay.LocalSite(), site)
	}
	return unknownRTT
}

func (s *archiverSet) recordFailure(failed *archiver) {
	failed.penaltyEnd, s.nearest = s.env.Clock.Now()+failurePenalty, nil
	for _, other := range s.archivers {
		if other.node.Site == failed.node.Site {
			other.sitePenaltyEnd = failed.penaltyEnd
		}
	}
}

// callNode passes done the response of target in a later event.
func (s *archiverSet) callNode(target *wire.Node, call *wire.ArchiveCall, timeout time.Duration, done func(*wire.Response)) {
	s.links.GetPeer(target).Call(&wire.Message{Body: &wire.Message_ArchiveCall{ArchiveCall: call}}, timeout, func(reply *wire.Message, err error) {
		if response := reply.GetArchiveResult().GetResponse(); response != nil {
			done(response)
		} else {
			done(wire.NewFailure(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "archiver %q did not answer: %v", target.Name, err))
		}
	})
}

// submitCall tries several archivers, until deadline.
func (s *archiverSet) submitCall(call *wire.ArchiveCall, deadline time.Duration, done func(*wire.Response)) {
	if len(s.archivers) == 0 {
		s.env.Clock.Schedule(0, func() { done(wire.NewFailure(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "the document has no archiver")) })
		return
	}
	remainingCount := attemptCount
	var attempt func()
	attempt = func() {
		target := s.chooseArchiver()
		s.callNode(target.node, call, min(uploadTimeout, deadline-s.env.Clock.Now()), func(response *wire.Response) {
			if response.Error.IsRetryable() && !isRefusedBackfill(call, response) {
				s.recordFailure(target)
				if remainingCount--; remainingCount > 0 && len(s.archivers) > 0 && s.env.Clock.Now() < deadline {
					attempt()
					return
				}
			}
			done(response)
		})
	}
	attempt()
}

// isRefusedBackfill reports whether response comes from an archiver that works, but has no spare capacity.
func isRefusedBackfill(call *wire.ArchiveCall, response *wire.Response) bool {
	return call.IsBackfill && response.Error.GetCode() == wire.ErrorCode_ERROR_CODE_OVERLOADED
}

// uploadObject reports whether the store has the object of call.
func (s *archiverSet) uploadObject(call *wire.ArchiveCall, done func(isStored bool)) {
	s.submitCall(call, s.env.Clock.Now()+attemptCount*uploadTimeout, func(response *wire.Response) {
		if response.Error == nil {
			s.resumptionCount = 0
		} else if isRefusedBackfill(call, response) {
			s.backfillResumesAt = s.env.Clock.Now() + s.env.DrawBackoff(maxBackfillPause, maxBackfillPause, 0, 2)
		} else if response.Error.Code != wire.ErrorCode_ERROR_CODE_OVERLOADED && !s.isDown {
			// An overloaded archiver makes progress, so deletions keep waiting for it.
			s.env.Logger.Warn("uploads to the archive fail; edits stay on their replicas until it returns", "residency", s.residency, "error", response.Error.Message)
			s.isDown, s.downSince, s.probeCount = true, s.env.Clock.Now(), 0
			s.scheduleProbe()
		}
		done(response.Error == nil)
	})
}

func (s *archiverSet) scheduleProbe() {
	if s.probeTimer == nil {
		s.probeTimer = s.env.Clock.NewTimer(func() {
			s.sendProbe(uploadTimeout, func() {
				if s.isDown {
					s.probeCount++
					s.scheduleProbe()
				}
			})
		})
	}
	s.probeTimer.Reset(s.env.DrawBackoff(minProbeDelay, maxProbeDelay, s.probeCount, 4))
}

func (s *archiverSet) sendProbe(timeout time.Duration, done func()) {
	s.submitCall(s.newCall(""), s.env.Clock.Now()+timeout, func(response *wire.Response) {
		if s.isDown && (response.Error == nil || len(s.archivers) == 0) {
			s.isDown = false
			s.resumptionCount++
			s.probeTimer.Stop()
			s.env.Logger.Info("uploads to the archive resume")
		}
		done()
	})
}

// confirmOutage calls done once isDown is current. That is otherwise as old as the last probe. It sends none if uploads fail although probes succeed.
func (s *archiverSet) confirmOutage(done func()) {
	if !s.isDown || s.resumptionCount > 1 {
		done()
		return
	}
	if s.outageWaiters = append(s.outageWaiters, done); len(s.outageWaiters) == 1 {
		s.sendProbe(outageProbeTimeout, func() {
			waiters := s.outageWaiters
			s.outageWaiters = nil
			for _, waiter := range waiters {
				waiter()
			}
		})
	}
}
