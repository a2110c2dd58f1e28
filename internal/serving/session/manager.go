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
	"github.com/bivane/fabric/internal/serving/routing"
)

const (
	siteRetryDelay = 10 * time.Millisecond
	// Interest versions count up from the top versionBits of the random boot ID, so a release for an
	// earlier boot is below every version of this one, or above all so far.
	versionBits = 48
)

// Handler connects sessions to the rest of the node.
type Handler interface {
	// CheckReady returns why the node serves no client yet, or nil.
	CheckReady() *wire.Error
	// HandleEditorChange reports that the editors of an owned document have changed.
	HandleEditorChange(replica *replication.Replica)
}

// Manager holds the sessions and feeds of one node. It implements service.Service.
type Manager struct {
	env     *host.Environment
	links   *link.Manager
	overlay *overlay.Overlay
	router  *routing.Router
	handler Handler

	feeds      map[feedID]*feed
	localPages localPages
	// linkCounts is the number of subscriptions, in either direction, on the link to each peer.
	linkCounts      link.WatchCounts
	interestVersion uint64
	attachments     *host.Pacer
	opens           openQueue
	presenceVersion uint64
	sessionCount    int
}

// NewManager returns a manager without sessions.
func NewManager(env *host.Environment, links *link.Manager, ring *overlay.Overlay, router *routing.Router, handler Handler) *Manager {
	m := &Manager{
		env: env, links: links, overlay: ring, router: router, handler: handler, interestVersion: env.BootID >> (64 - versionBits),
		feeds: map[feedID]*feed{}, linkCounts: link.WatchCounts{}, attachments: env.Clock.NewPacer(attachmentsPerMillisecond),
		opens: openQueue{clock: env.Clock},
	}
	m.localPages.timer = env.Clock.NewTimer(m.localPages.publishPages)
	return m
}

// SessionCount returns the number of open sessions.
func (m *Manager) SessionCount() int { return m.sessionCount }

// Submit implements service.Service.
func (m *Manager) Submit(documentID string, request *wire.Request, done func(*wire.Response)) {
	m.submitToSite(location.DocumentKey(documentID), request, func(response *wire.Response, _ *link.Peer) {
		response.Error = checkHistory(request.HistoryId, response)
		done(response)
	})
}

// submitToSite sends a request to the node that routes its key for this site, or to the next node
// if that one fails.
func (m *Manager) submitToSite(key string, request *wire.Request, done func(*wire.Response, *link.Peer)) {
	if failure := m.handler.CheckReady(); failure != nil {
		m.env.Clock.AfterFunc(0, func() { done(&wire.Response{Error: failure}, nil) })
		return
	}
	if request.GetAppend() != nil && m.findRouterPeer(key).IsSelf() {
		m.router.Submit(key, request, done)
		return
	}
	request.FromGateway = true
	message := wire.NewRequestMessage(key, request)
	m.callSite(message, m.env.Clock.Now()+routing.GetTimeout(request.SizeVT()), routing.MaxTimeout, done)
}

func (m *Manager) findRouterPeer(key string) *link.Peer {
	return cmp.Or(m.overlay.RouterPeer(location.Position(key)), m.links.Self())
}

// callSite leaves the deadline of a first call to the router, which may extend it for a large response.
func (m *Manager) callSite(message *wire.Message, deadline, timeout time.Duration, done func(*wire.Response, *link.Peer)) {
	peer := m.findRouterPeer(message.Key)
	peer.Call(message, timeout, func(reply *wire.Message, err error) {
		switch {
		case err == nil:
			done(reply.GetResponse(), peer)
		case m.env.Clock.Now() >= deadline:
			done(wire.NewFailure(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "node %q did not answer: %v", peer.Node().Name, err), nil)
		default:
			m.env.Clock.AfterFunc(siteRetryDelay, func() { m.retrySite(message, deadline, done) })
		}
	})
}

func (m *Manager) retrySite(message *wire.Message, deadline time.Duration, done func(*wire.Response, *link.Peer)) {
	m.callSite(message, deadline, deadline-m.env.Clock.Now(), func(response *wire.Response, responder *link.Peer) {
		routing.ResolveRetry(message.GetRequest(), response)
		done(response, responder)
	})
}

// HandleGatewayRequest routes a request for a gateway of this site.
func (m *Manager) HandleGatewayRequest(gateway *link.Peer, message *wire.Message) {
	request := message.GetRequest()
	reply := func(response *wire.Response) {
		response.Record = nil
		gateway.Reply(message, wire.NewResponseMessage(routing.LimitBacklog(gateway, response)))
	}
	read := request.GetRead()
	if read.GetSubscribe() == nil {
		m.router.Submit(message.Key, request, func(response *wire.Response, _ *link.Peer) { reply(response) })
		return
	}
	siteFeed := m.getFeed(feedID{message.Key, wire.Tier_TIER_SITE})
	siteFeed.readAndAttach(read, request.RouteToken, siteFeed.addSubscriber(gateway, read.Subscribe, reply))
}

// HandleLinkFailure ends the subscriptions on the link to peer, which may have lost a push.
func (m *Manager) HandleLinkFailure(peer *link.Peer) {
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
			broken.releaseSubscriber(subscriber)
		}
		if broken.upstream == peer {
			broken.detachUpstream()
		}
	}
}
