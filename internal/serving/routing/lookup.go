package routing

import (
	"cmp"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/timeouts"
	"github.com/bivane/fabric/internal/network/link"
	"github.com/bivane/fabric/internal/network/overlay"
)

const (
	lookupTimeout = 2500 * time.Millisecond
	// nearSearchCount sites are asked when the hint holders and the home shard have failed. If that
	// fails too, all the nearest sites are, and every site with an open link.
	nearSearchCount = 12
	// These bound a node's searches, which would otherwise multiply the load that made a lookup fail. The
	// node's delay adds to the cost, so a busy node searches rarely, but still finds its documents in the end.
	searchCostPerSite = 5 * time.Millisecond
	searchBurst       = 5 * time.Second
)

// lookupState is a route's search for a newer record. It runs in rounds, one at a time.
type lookupState struct {
	// outstandingCount is the number of unanswered calls of the running round.
	outstandingCount int
	hasSentEarlyRead bool
	// homeFailureCount is the number of rounds in which the home shard gave no answer.
	homeFailureCount int
	// searchCount is the number of searches since the last pause, which ends at searchResumesAt.
	searchCount     int
	searchResumesAt time.Duration
	speculation     speculation
}

// startLookup asks the nearby hint holders and the home shard in parallel.
func (t *route) startLookup() {
	if t.lookup.outstandingCount > 0 {
		return
	}
	t.router.statistics.Lookups++
	if location.IsShardKey(t.key) {
		t.askShardPosition()
		return
	}
	if t.startSpeculation() {
		return
	}
	// Hints save time, not packets.
	if !t.router.links.IsBusy() || t.suspectedSite != "" || t.lookup.homeFailureCount > 0 {
		t.askSites(t.router.overlay.HintHolders(location.Position(t.key)))
	}
	if !t.askHomeShard() || t.lookup.homeFailureCount > 0 {
		t.askShardPosition()
	}
}

func (t *route) askSites(sites []*overlay.Site) {
	position := location.Position(t.key)
	for _, site := range sites {
		if peer := t.router.overlay.RangePeer(site, position); peer != nil && !isSaturated(peer) {
			t.askPeer(peer, func(*wire.LookupResult) {})
		}
	}
}

func (t *route) askPeer(peer *link.Peer, done func(*wire.LookupResult)) {
	t.lookup.outstandingCount++
	// The link ends the call if the peer fails, so the timeout need not tell a slow peer from a failed one.
	peer.Call(wire.NewLookupMessage(t.key, false), MaxTimeout, func(reply *wire.Message, _ error) {
		if result := reply.GetLookupResult(); t.handleLookupResult(result) {
			done(result)
		}
	})
}

func (r *Router) getLookupTimeout() time.Duration { return lookupTimeout + 8*r.links.GetDelay() }

// handleLookupResult learns from result, which may be nil, and reports whether requests still wait.
func (t *route) handleLookupResult(result *wire.LookupResult) bool {
	t.lookup.outstandingCount--
	t.router.learnShardRecords(t.key, result)
	t.router.learnRecord(t.key, result.GetRecord())
	return !t.isClosed()
}

// listHomeShardVoters returns the known voters of the home shard that are not suspected.
func (t *route) listHomeShardVoters() (peers []*link.Peer) {
	record := t.router.findRecord(location.HomeShardKey(t.key))
	t.router.links.ProbeSuspected(record)
	for _, member := range record.GetConfiguration().GetMembers() {
		if peer := t.router.links.GetPeer(member.Node); location.IsVoter(member) && !peer.IsSuspected() {
			peers = append(peers, peer)
		}
	}
	return peers
}

// askHomeShard asks the nearest replica of the home shard, and reports whether it knows of one.
func (t *route) askHomeShard() bool {
	peers := t.listHomeShardVoters()
	if len(peers) == 0 {
		return false
	}
	slices.SortStableFunc(peers, func(a, b *link.Peer) int { return cmp.Compare(t.router.estimateCall(a), t.router.estimateCall(b)) })
	if !isSaturated(peers[0]) {
		peers = slices.DeleteFunc(peers, isSaturated)
	}
	t.sendEarlyRead(peers)
	t.askPeer(peers[t.lookup.homeFailureCount%len(peers)], t.handleHomeResult)
	return true
}

// estimateCall returns how long a call to peer takes, with the dial if it needs one.
func (r *Router) estimateCall(peer *link.Peer) time.Duration {
	const unknownRTT, coldRoundTrips = 150 * time.Millisecond, 3
	rtt, isMeasured := peer.RTT()
	if peer.IsSelf() || isMeasured && peer.IsConnected() {
		return rtt + peer.GetBusyDelay()
	}
	if site := r.overlay.PeekSite(peer.Node().Site); site != nil {
		return coldRoundTrips * r.overlay.EstimateRTT(r.overlay.LocalSite(), site)
	}
	return coldRoundTrips * unknownRTT
}

// askShardPosition routes the lookup through the overlay to the home shard's position.
func (t *route) askShardPosition() {
	t.lookup.outstandingCount++
	position := location.Position(location.HomeShardKey(t.key))
	t.router.overlay.Route(position, wire.NewLookupMessage(t.key, true), t.router.getLookupTimeout(), func(reply *wire.Message, hopCount int, _ error) {
		for _, pending := range t.requests {
			pending.lookupHops = uint32(hopCount)
		}
		result := reply.GetLookupResult()
		if !t.handleLookupResult(result) {
			return
		}
		if location.IsShardKey(t.key) {
			t.searchWidely()
		} else if result.GetFromHomeShard() || !t.askHomeShard() {
			t.handleHomeResult(result)
		}
	})
}

func (t *route) handleHomeResult(result *wire.LookupResult) {
	if !result.GetFromHomeShard() {
		t.searchWidely()
	} else if t.record == nil || t.failures.stage == stageSearch {
		t.consultHomeShard()
	}
}

// searchWidely lets a region that is cut off from the home shard find the documents that it holds.
func (t *route) searchWidely() {
	router, now := t.router, t.router.env.Clock.Now()
	t.lookup.homeFailureCount++
	if t.record != nil && !t.failures.hasReached(stageSearch, now) || max(t.lookup.searchResumesAt, router.nextSearchAt) > now {
		return
	}
	sites := router.overlay.NearestSites()
	t.lookup.searchCount++
	if t.lookup.searchCount == 1 {
		sites = sites[:min(len(sites), nearSearchCount)]
	} else {
		t.lookup.searchCount, t.lookup.searchResumesAt = 0, now+timeouts.Request
		sites = slices.DeleteFunc(router.overlay.KnownSites(), func(site *overlay.Site) bool {
			peer := router.overlay.RangePeer(site, location.Position(t.key))
			return peer == nil || !peer.IsConnected() && !slices.Contains(sites, site)
		})
	}
	router.nextSearchAt = max(router.nextSearchAt, now-searchBurst) + time.Duration(len(sites))*(searchCostPerSite+router.links.GetDelay())
	t.askSites(sites)
}

// searchWhileWaiting searches for the record until the returned timer is stopped. The home shard's
// replica that has answered may be stale, and without a quorum the shard never corrects it.
func (t *route) searchWhileWaiting() (timer *host.Timer) {
	interval := t.router.getLookupTimeout() / 2
	timer = t.router.env.Clock.AfterFunc(interval, func() {
		if t.isClosed() {
			return
		}
		timer.Reset(interval)
		if t.isHomeShardMerelySlow() {
			return
		}
		for _, peer := range slices.DeleteFunc(t.listHomeShardVoters(), isSaturated) {
			t.askPeer(peer, func(*wire.LookupResult) {})
		}
		t.searchWidely()
	})
	return timer
}

// isHomeShardMerelySlow reports whether load, and no failure, explains the wait for the home shard.
func (t *route) isHomeShardMerelySlow() bool {
	home := t.router.routes[location.HomeShardKey(t.key)]
	if home == nil {
		return t.router.links.IsBusy()
	}
	if home.record != nil {
		// Its late answers and lost connections may have made the route fail, but it has no successor to find.
		if owner := t.router.links.GetPeer(location.FindExpectedOwner(home.record)); isSaturated(owner) && !owner.IsSuspected() {
			return true
		}
	}
	isRefused := home.failures.cause.GetCode() == wire.ErrorCode_ERROR_CODE_OVERLOADED
	return home.phase == routeSending && !home.failures.hasFailed() && (isRefused || home.target.IsBusy() || t.router.links.IsBusy())
}

// consultHomeShard gets the authoritative record. It creates the document if a request asks for that.
func (t *route) consultHomeShard() {
	if t.record == nil && t.awaitSpeculation() {
		return
	}
	t.lookup.outstandingCount++
	// Only a request that is older than the read may be told that the document does not exist.
	requests := slices.Clone(t.requests)
	creatorIndex := slices.IndexFunc(requests, (*pendingRequest).isCreating)
	searchTimer, known := t.searchWhileWaiting(), t.record.GetConfiguration()
	done := func(record *wire.Record, failure *wire.Error) {
		searchTimer.Stop()
		t.lookup.outstandingCount--
		if failure != nil && failure.Code != wire.ErrorCode_ERROR_CODE_OVERLOADED && !t.isClosed() {
			t.searchWidely()
		}
		t.failures.cause = cmp.Or(failure, t.failures.cause)
		if record == nil && failure == nil {
			t.failRequests(requests, wire.NewError(wire.ErrorCode_ERROR_CODE_NOT_FOUND, "the document does not exist"))
		}
		t.router.LearnRegistration(t.key, known, record)
		if record != nil && !location.IsNewer(record, t.record) {
			t.resolveLoss(record, requests)
		}
		t.router.learnRecord(t.key, record)
	}
	if creatorIndex >= 0 && t.record == nil {
		t.createDocument(requests[creatorIndex], false, done)
		return
	}
	t.router.handler.ReadHomeShard(t.key, func(record *wire.Record, failure *wire.Error) {
		// A revived shard calls an ID free although a forwarding pointer or a cache still has a record of it.
		if record == nil && failure == nil && t.router.handler.HasRevivedHomeShard(t.key) {
			if index := slices.IndexFunc(t.requests, (*pendingRequest).isCreating); index >= 0 {
				t.createDocument(t.requests[index], false, done)
				return
			}
		}
		done(record, failure)
	})
}
