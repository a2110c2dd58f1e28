// Package session gives clients gapless subscriptions and ordered, exactly-once appends (I3, I4).
//
// A document's edits fan out through a tree of feeds with three tiers: one at the owner, one at each
// subscribing site, and one at each gateway. An edit so crosses the WAN once for each site. Pushes
// are only an optimisation: each session has its own cursor and reads whatever it has missed.
package session

import (
	"cmp"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/link"
	"github.com/bivane/fabric/internal/network/overlay"
	"github.com/bivane/fabric/internal/serving/cache"
	"github.com/bivane/fabric/internal/serving/routing"
	"github.com/bivane/fabric/internal/serving/timing"
)

// Interest versions count up from the top versionBits of the random boot ID, so a release for an
// earlier boot is below every version of this one, or above all so far.
const versionBits = 48

// Handler connects sessions to the rest of the node.
type Handler interface {
	// CheckReady returns why the node serves no client yet, or nil.
	CheckReady() *wire.Error
	// CheckClusterVersion is CheckReady, and also fails while the node may not know that the cluster version is finalized.
	CheckClusterVersion() *wire.Error
	// ReadReplica implements cache.Sources.ReadReplica.
	ReadReplica(key string, start cache.Position, endSeq uint64) (*wire.Page, *wire.Fragment)
	// HasRevivedHomeShard reports whether the home shard of a document is known to have been revived.
	HasRevivedHomeShard(key string) bool
	// HasForeignDocument implements cache.Sources.HasForeignDocument.
	HasForeignDocument() bool
	// SubmitQuery runs a listing or a poll of the change feed.
	SubmitQuery(request *wire.Request, done func(*wire.Response))
	// CompleteID returns the ID of a new document, which starts with stem.
	CompleteID(stem string) string
	// HandleCreationFailure reports that a document with such an ID could not be created.
	HandleCreationFailure(documentID string)
	// HandleEditorChange reports that the editors of an owned document have changed.
	HandleEditorChange(replica *replication.Replica)
	// HandleEditorLoss precedes the change by which a link failure, and not a close, removes the editors of site.
	HandleEditorLoss(replica *replication.Replica, site string)
}

// Manager holds the sessions and feeds of one node. It implements service.Service.
type Manager struct {
	env     *host.Environment
	links   *link.Manager
	overlay *overlay.Overlay
	router  *routing.Router
	handler Handler
	cache   *cache.Cache
	slowLog *timing.Log

	feeds      map[feedID]*feed
	localPages localPages
	// fenceCounts holds the last known fence count of the few documents that have one.
	fenceCounts map[fenceID]uint64
	// knownSeqs holds a recent seq of the few documents that need one for an anonymous append.
	knownSeqs map[string]uint64
	// existingKeys holds documents that are known to exist, although this node has no record of them. Its values are 0.
	existingKeys map[string]uint64
	// linkCounts is the number of subscriptions, in either direction, on the link to each peer.
	linkCounts      link.WatchCounts
	interestVersion uint64
	presenceVersion uint64
	sessionCount    int
	// writerBudget counts the writers that subscribe at once.
	writerBudget tokenBucket
	// writerBacklogEndsAt is the time at which the recent opens of writers would end at massWritersPerSecond.
	writerBacklogEndsAt time.Duration
}

// NewManager returns a manager without sessions.
func NewManager(env *host.Environment, links *link.Manager, ring *overlay.Overlay, router *routing.Router, handler Handler) *Manager {
	m := &Manager{
		env: env, links: links, overlay: ring, router: router, handler: handler, interestVersion: env.BootID >> (64 - versionBits),
		feeds: map[feedID]*feed{}, linkCounts: link.WatchCounts{}, slowLog: timing.NewLog(env),
		fenceCounts: map[fenceID]uint64{}, knownSeqs: map[string]uint64{}, existingKeys: map[string]uint64{},
	}
	m.cache = cache.New(env, cache.Sources{ReadReplica: handler.ReadReplica, ChooseUpstream: m.chooseUpstream, HasForeignDocument: handler.HasForeignDocument})
	m.localPages.timer = env.Clock.NewTimer(m.localPages.publishPages)
	return m
}

// SessionCount returns the number of open sessions.
func (m *Manager) SessionCount() int { return m.sessionCount }

// Submit implements service.Service.
func (m *Manager) Submit(documentID string, request *wire.Request, done func(*wire.Response)) {
	if request.GetCreate().GetCompletesId() {
		m.createWithGeneratedID(documentID, request, done)
		return
	}
	if request.GetReadChanges() != nil {
		m.handler.SubmitQuery(request, done) // A long poll is slow on purpose.
		return
	}
	key, now := location.DocumentKey(documentID), m.env.Clock.Now()
	logged := timing.Request{Key: key, Operation: timing.GetOperationName(request), ReceivedAt: now - request.GetElapsed(), StartedAt: now}
	logged.ShareWait, request.ShareWaitMs = time.Duration(request.ShareWaitMs)*time.Millisecond, 0
	if request.GetListDocuments() != nil {
		m.handler.SubmitQuery(request, func(response *wire.Response) {
			m.slowLog.RecordResponse(logged, response)
			done(response)
		})
		return
	}
	respond := func(response *wire.Response, _ *link.Peer) {
		response.Error = checkHistory(request.HistoryId, response)
		if len(response.Acks) > 0 {
			m.recordExistence(key)
		}
		if !response.IsInterim {
			m.slowLog.RecordResponse(logged, response)
		}
		done(response)
	}
	if response := m.readLocalRange(key, request); response != nil {
		m.env.Clock.Schedule(0, func() { done(response) })
		return
	}
	if request.GetLocate().GetStartsAttempt() {
		m.startAttempt(key, request, done)
		return
	}
	if request.GetAppend().GetRequiresDocument() && request.HistoryId == 0 {
		m.submitToExisting(key, request, respond)
		return
	}
	if request.GetRead() == nil {
		m.submitToSite(key, request, respond)
		return
	}
	m.readWithDeadline(key, request, func(response *wire.Response) { respond(response, nil) })
}

// HandleGatewayRequest routes a request for a gateway of this site.
func (m *Manager) HandleGatewayRequest(gateway *link.Peer, key string, request *wire.Request, done func(*wire.Response)) {
	reply := func(response *wire.Response) {
		response.Record = nil
		done(response)
	}
	if request.GetRead() != nil {
		m.serveGatewayRead(gateway, key, request, reply)
		return
	}
	if response := m.readLocalRange(key, request); response != nil {
		reply(response)
		return
	}
	m.router.Submit(key, request, func(response *wire.Response, _ *link.Peer) { reply(response) })
}

// HandleLinkFailure ends the subscriptions on the link to peer, which may have lost a push.
func (m *Manager) HandleLinkFailure(peer *link.Peer) {
	m.cache.HandleLinkFailure(peer)
	if m.linkCounts[peer] == 0 {
		return
	}
	var affected []*feed
	for _, candidate := range m.feeds {
		if candidate.upstream == peer || candidate.findSubscriber(peer) != nil {
			affected = append(affected, candidate)
		}
	}
	slices.SortFunc(affected, func(a, b *feed) int { return cmp.Or(cmp.Compare(a.key, b.key), cmp.Compare(a.tier, b.tier)) })
	for _, broken := range affected {
		if subscriber := broken.findSubscriber(peer); subscriber != nil {
			if broken.replica != nil {
				m.handler.HandleEditorLoss(broken.replica, peer.Node().Site)
			}
			broken.releaseSubscriber(subscriber, nil)
		}
		if broken.upstream == peer {
			broken.detachUpstream()
		}
	}
}
