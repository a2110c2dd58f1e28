package session

import (
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/link"
)

// A missing document has no log for a fence, so its refusal of a write leaves nothing that could exclude the write's
// earlier attempts (I11). Two rules replace the fence. They compare durations on one node's clock, and never two clocks.
//
//   - An attempt that needs the document runs only if its gateway knew of the document within existenceTimeout.
//   - A refusal needs a lookup that started more than existenceTimeout after the refused attempt.
//
// An attempt that runs therefore proves that the lookup of every later attempt finds the document.
const (
	existenceTimeout = 2 * time.Second
	// absenceDelay allows for clocks whose rates differ by 5%.
	absenceDelay = existenceTimeout * 21 / 20
	// minRecheckDelay separates the lookups before absenceDelay, which let an edit follow a creation that it has overtaken.
	minRecheckDelay = 250 * time.Millisecond
)

func (m *Manager) isKnownToExist(key string) bool {
	_, isCached := m.existingKeys[key]
	return isCached || m.router.HasRecord(key)
}

// recordExistence notes that the owner of key has answered a request.
func (m *Manager) recordExistence(key string) {
	if !m.isKnownToExist(key) {
		cacheNumber(m.existingKeys, key, 0)
	}
}

// confirmExistence answers without an error if the document is known to exist within existenceTimeout of receivedAt.
func (m *Manager) confirmExistence(key string, tenant uint32, receivedAt time.Duration, done func(*wire.Response)) {
	clock := m.env.Clock
	isTimely := func() bool { return clock.Now()-receivedAt <= existenceTimeout }
	// The record may arrive long before the answer of the owner, which can need an election.
	wasKnown := false
	timer := clock.AfterFunc(max(0, receivedAt+existenceTimeout-minRecheckDelay-clock.Now()), func() { wasKnown = isTimely() && m.isKnownToExist(key) })
	locate := wire.NewLocateRequest()
	locate.Tenant = tenant
	locate.SetElapsed(clock.Now() - receivedAt)
	m.submitToSite(key, locate, func(response *wire.Response, _ *link.Peer) {
		timer.Stop()
		if response.Error == nil {
			m.recordExistence(key)
			if !wasKnown && !isTimely() {
				response = wire.NewFailure(wire.ErrorCode_ERROR_CODE_UNAVAILABLE,
					"the document was found only after %v, so the request may be an earlier attempt of one that was refused while it did not exist; repeat it if it is not",
					existenceTimeout)
			}
		}
		done(response)
	})
}

// submitToExisting is submitToSite for a write that a missing document refuses.
func (m *Manager) submitToExisting(key string, request *wire.Request, done func(*wire.Response, *link.Peer)) {
	clock := m.env.Clock
	startedAt, receivedAt := clock.Now(), clock.Now()-request.GetElapsed()
	m.loadFenceCount(key, request)
	submitWrite := func(lookupHops uint32) {
		request.SetElapsed(clock.Now() - receivedAt)
		m.submitWithFenceCount(key, request, func(response *wire.Response, responder *link.Peer) {
			response.LookupHops = max(response.LookupHops, lookupHops)
			done(response, responder)
		})
	}
	var findDocument func()
	findDocument = func() {
		isFinal := clock.Now()-startedAt >= absenceDelay
		m.confirmExistence(key, request.Tenant, receivedAt, func(response *wire.Response) {
			switch age := clock.Now() - startedAt; {
			case response.Error == nil:
				submitWrite(response.LookupHops)
			case response.Error.Code == wire.ErrorCode_ERROR_CODE_NOT_FOUND && !isFinal:
				clock.AfterFunc(max(0, min(max(age, minRecheckDelay), absenceDelay-age)), findDocument)
			default:
				done(response, nil)
			}
		})
	}
	if m.isKnownToExist(key) {
		submitWrite(0)
	} else {
		findDocument()
	}
}

// startAttempt serves wire.Locate.starts_attempt, for a write that its gateway prepares in several steps.
func (m *Manager) startAttempt(key string, request *wire.Request, done func(*wire.Response)) {
	fenceCount := m.fenceCounts[fenceID{key: key, isForAppends: true}]
	if request.HistoryId != 0 || m.isKnownToExist(key) {
		m.env.Clock.Schedule(0, func() { done(&wire.Response{FenceCount: fenceCount}) })
		return
	}
	m.confirmExistence(key, request.Tenant, m.env.Clock.Now()-request.GetElapsed(), func(response *wire.Response) {
		done(&wire.Response{Error: response.Error, FenceCount: fenceCount})
	})
}
