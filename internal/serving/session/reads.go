package session

import (
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/host/timeouts"
	"github.com/bivane/fabric/internal/network/link"
	"github.com/bivane/fabric/internal/serving/cache"
	"github.com/bivane/fabric/internal/serving/service"
)

// readTimeout is the age at which a read without a page gets an error, whatever it waits for. The router and
// then the submission report a timeout first, because they know its cause.
const readTimeout = timeouts.RequestDeadline + 2*routerMargin

// progressInterval is the silence up to which a transfer counts as running at readTimeout, and separates the later checks.
const progressInterval = time.Second

func newReadTimeout() *wire.Error {
	return wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "the document has not reached this site yet")
}

// readWithDeadline calls done by readTimeout. If the request accepts that and content is arriving, the response is an interim
// one, and the read continues while chunks arrive. A retry could not replace that, because it needs the newest snapshot.
// After a refusal the transfer continues until its idle timeout, and the client's retry joins it.
func (m *Manager) readWithDeadline(key string, request *wire.Request, done func(*wire.Response)) {
	isAnswered := false
	answer := func(response *wire.Response) {
		if !isAnswered {
			isAnswered = true
			done(response)
		}
	}
	var timer *host.Timer
	var demand *cache.Demand
	maxSilence := progressInterval
	timer = m.env.Clock.AfterFunc(max(0, readTimeout-request.GetElapsed()), func() {
		if !request.AcceptsInterim || !m.cache.IsReceiving(key, maxSilence) {
			demand.Cancel()
			answer(&wire.Response{Error: newReadTimeout()})
			return
		}
		timer.Reset(progressInterval)
		maxSilence = timeouts.RequestDeadline
		done(&wire.Response{IsInterim: true})
	})
	demand = m.cache.Read(key, request, m.chooseUpstream(key, wire.Tier_TIER_GATEWAY), cache.LargePage, func(response *wire.Response) {
		timer.Stop()
		m.chargePage(admission.Tenant(request.Tenant), response.Page)
		answer(response)
	})
}

func (m *Manager) chargePage(tenant admission.Tenant, page *wire.Page) {
	if tenant != admission.NoTenant {
		m.env.Admission.ChargeShare(tenant, service.EstimatePageCost(page))
	}
}

// upstream is the cache.Upstream of the reads that do not subscribe. That of the others is their feed.
type upstream struct {
	manager *Manager
	tier    wire.Tier
}

// GetTier implements cache.Upstream.
func (u upstream) GetTier() wire.Tier { return u.tier }

// SubmitRead implements cache.Upstream.
func (u upstream) SubmitRead(key string, request *wire.Request, done func(*wire.Response, *link.Peer)) {
	if u.tier == wire.Tier_TIER_GATEWAY {
		u.manager.submitToSite(key, request, done)
	} else {
		u.manager.router.Submit(key, request, done)
	}
}

// chooseUpstream skips the gateway's tier at the node that routes key, unless that tier has to refuse the read.
func (m *Manager) chooseUpstream(key string, tier wire.Tier) cache.Upstream {
	if m.handler.CheckReady() == nil && m.findRouterPeer(key).IsSelf() {
		tier = wire.Tier_TIER_SITE
	}
	return upstream{m, tier}
}

// Cache returns the node's cache.
func (m *Manager) Cache() *cache.Cache { return m.cache }

// serveGatewayRead answers a read from a gateway of this site.
func (m *Manager) serveGatewayRead(gateway *link.Peer, key string, request *wire.Request, reply func(*wire.Response)) {
	var confirmer cache.Upstream = upstream{m, wire.Tier_TIER_SITE}
	if interest := request.GetRead().Subscribe; interest != nil {
		siteFeed := m.getFeed(feedID{key, wire.Tier_TIER_SITE})
		confirmer, reply = siteFeed, siteFeed.addSubscriber(gateway, interest, reply)
	}
	m.cache.ServeGateway(gateway, key, request, confirmer, reply)
}

// readLocalRange returns nil unless request reads a range that this node has.
func (m *Manager) readLocalRange(key string, request *wire.Request) *wire.Response {
	if request.GetReadRange() == nil {
		return nil
	}
	if data := m.cache.ReadRange(key, request); data != nil {
		return &wire.Response{RangeData: data}
	}
	return nil
}

// ServeRange answers a wire.ReadRange at the owner.
func (m *Manager) ServeRange(key string, request *wire.Request) *wire.Response {
	if response := m.readLocalRange(key, request); response != nil {
		return response
	}
	return wire.NewFailure(wire.ErrorCode_ERROR_CODE_EXPECTED_SEQ_MISMATCH, "the snapshot at seq %d has been replaced", request.GetReadRange().SnapshotSeq)
}
