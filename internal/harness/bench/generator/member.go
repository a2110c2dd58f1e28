package generator

import (
	"fmt"
	"time"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/internal/harness/bench/result"
	"github.com/bivane/fabric/internal/harness/bench/scenario"
	"github.com/bivane/fabric/internal/harness/bench/workload"
	"github.com/bivane/fabric/internal/harness/checker"
)

// lostConnectionLifetime exceeds the time that a node takes to notice a connection that has vanished.
const lostConnectionLifetime = 3 * time.Minute

// member is an editor or a viewer. It keeps its client ID, position and unacknowledged edits when it
// travels, and has one session on each connection that it uses.
type member struct {
	document *document
	plan     workload.Member
	clientID string
	reader   *checker.Reader

	connection *connection
	// A member has either session or yjs. stopSession is nil while it has no session of either kind.
	session     *client.Session
	yjs         *yjsClient
	stopSession func()
	// subscription is that of the last session.
	subscription *subscription
	// sessionNumber rises when a session closes, so that its late callbacks are ignored.
	sessionNumber int
	routeToken    []byte
	// openTime is when the session was requested, and isOpening is set until it is first current.
	openTime  time.Duration
	isOpening bool
	// The open takes at least accessFloor between the user and its site, and readFloor from there on.
	accessFloor, readFloor time.Duration
	// syncedAt is when the session last became current.
	syncedAt time.Duration
	// presenceStates holds the last state of each other client.
	presenceStates map[string][]byte
	// openResult receives the outcome of the open, if it is not nil.
	openResult chan<- error
	// retirement is empty until a handoff replaces the member.
	retirement scenario.SessionEnd
	hasFailed  bool

	editor
}

func newMember(d *document, plan workload.Member) *member {
	m := &member{document: d, plan: plan, editor: editor{offlineSince: workload.BeforeWarmup}}
	if d.yjsHistory != nil {
		m.clientID = d.newClientID("y-websocket")
		m.yjs = newYjsClient(m)
		return m
	}
	if plan.IsEditor {
		m.clientID = d.newClientID("editor")
		m.writer = d.history.AddWriter(m.clientID)
		d.authors = append(append(d.authors, make([]*member, m.writer.Index()-len(d.authors))...), m)
	} else {
		m.clientID = d.newClientID("viewer")
	}
	m.reader = d.history.BeginRead(m.describeClient(), 0)
	return m
}

func (m *member) describeClient() string {
	return m.clientID + " at " + m.document.generator.world.Sites[m.plan.Site].Name
}

// bindCallback returns a callback that runs handle under the document's mutex while the member's
// current session is open.
func bindCallback[T any](m *member, handle func(*member, T, time.Duration)) func(T) {
	sessionNumber := m.sessionNumber
	return func(value T) {
		now := m.document.generator.getTime()
		m.document.mutex.Lock()
		defer m.document.mutex.Unlock()
		if m.sessionNumber == sessionNumber {
			handle(m, value, now)
		}
	}
}

func (m *member) openSession(requested time.Duration) {
	g := m.document.generator
	if m.connection == nil {
		m.connection = g.connections.acquireConnection(m)
	}
	m.openTime, m.isOpening = requested, true
	m.subscription = newSubscription(m)
	m.accessFloor = m.getUserRTT(m.plan.Site) * time.Duration(1+m.connection.takeHandshakeRoundTrips())
	if m.yjs != nil {
		m.stopSession = m.yjs.startSession(m.connection)
		g.recorder.addSessions(1)
		return
	}
	m.reader.RecordReopen()
	options := client.SessionOptions{
		ClientID: m.clientID, ReadOnly: !m.plan.IsEditor,
		After: m.reader.Position(), RouteToken: m.routeToken,
		OnOpen:   bindCallback(m, (*member).handleOpened),
		OnSynced: bindCallback(m, (*member).handleSynced),
		OnPage:   m.subscription.handlePage,
		OnAck:    bindCallback(m, (*member).handleAck),
		OnError:  bindCallback(m, (*member).handleError),
	}
	if m.sessionNumber > 0 {
		options.NextClientSeq = m.getFirstPendingSeq()
	}
	if m.document.plan.Group.PresenceFraction > 0 {
		m.presenceStates, options.OnPresence = map[string][]byte{}, bindCallback(m, (*member).handlePresence)
	}
	session, err := m.connection.getClient().Open(m.document.plan.ID, options)
	if err != nil {
		m.handleError(err, requested)
		return
	}
	m.session, m.stopSession = session, session.Close
	g.recorder.addSessions(1)
	m.resumeEdits(requested)
}

func (m *member) hasSession() bool { return m.stopSession != nil }

func (m *member) hasPendingEdits() bool {
	return len(m.pending) > 0 || m.yjs != nil && m.yjs.confirmedCount < len(m.yjs.edits)
}

// detachSession separates the member from its session and its connection, and returns the function that closes them.
func (m *member) detachSession() (closeSession func()) {
	g, stopSession, connection := m.document.generator, m.stopSession, m.connection
	if m.session != nil {
		m.routeToken = m.session.RouteToken()
	} else if m.yjs != nil {
		m.yjs.socket = nil
	}
	m.sessionNumber++
	m.session, m.stopSession, m.connection = nil, nil, nil
	return func() {
		if stopSession != nil {
			stopSession()
			g.recorder.addSessions(-1)
		}
		if connection != nil {
			g.connections.releaseConnection(connection)
		}
	}
}

// endSession leaves the session that the member had before a move.
func (m *member) endSession(end scenario.SessionEnd) {
	switch d := m.document; {
	case !m.hasSession() || end == scenario.Closed || !d.isOpen:
		m.detachSession()()
	case end == scenario.Vanished:
		m.connection.isLost.Store(true)
		time.AfterFunc(lostConnectionLifetime, m.detachSession())
	default:
		if d.leftBehind = append(d.leftBehind, m); m.session != nil {
			m.session.SetHidden(end == scenario.Hidden)
		}
	}
}

// startTravel disconnects the member, which opens its next session as destination.
func (m *member) startTravel(destination workload.Member) {
	if m.hasSession() {
		m.suspendEdits(m.document.phase.Start)
	}
	m.endSession(m.document.phase.OldSessions)
	m.plan = destination
}

// retireClient stops the member's typing, and closes its session once its edits are acknowledged.
func (m *member) retireClient(end scenario.SessionEnd, at time.Duration) {
	m.retirement, m.typing = end, nil
	if !m.hasPendingEdits() {
		m.endSession(m.retirement)
	} else if !m.hasSession() {
		m.openSession(at)
	}
	if m.yjs != nil {
		m.yjs.pollForConfirmation()
	}
}

func (m *member) handleOpened(opened client.Opened, now time.Duration) {
	d := m.document
	m.getReader().RecordHead(checker.Head{Seq: opened.Seq, Epoch: opened.Epoch, Owner: opened.Owner})
	d.observeRoute(opened.Route, now >= 0)
	m.recordOpened(opened.Owner, now)
}

// recordOpened adds a linearizable read at owner, or at the user's site if it is unknown, to the floor of the open.
// An open that was requested before the document existed also waits for its registration.
func (m *member) recordOpened(owner string, now time.Duration) {
	d := m.document
	site, isKnown := d.generator.world.SiteIndexes[owner]
	if !isKnown {
		site = m.plan.Site
	}
	m.readFloor = d.generator.world.Floor.GetPath(m.plan.Site, site)
	if d.plan.IsNew && (!d.doesExist || m.openTime < d.createdAt) {
		m.readFloor += d.generator.world.Floor.GetRegistrationPath(site, d.plan.ID)
	}
	if !d.doesExist {
		d.doesExist, d.createdAt = true, now
		d.openSessions(now)
	}
}

func (m *member) handleSynced(_ uint64, now time.Duration) {
	m.syncedAt = now
	m.finishOpening(now-m.openTime, nil)
}

func (m *member) finishOpening(latency time.Duration, err error) {
	if m.isOpening && m.openTime >= 0 {
		m.document.updateGroup(func(group *result.Group) { group.RecordOpen(latency, m.accessFloor+m.readFloor) })
	}
	if m.openResult != nil {
		m.openResult <- err
	}
	m.isOpening, m.openResult = false, nil
}

// handleError handles a terminal error, which no request of a scenario should cause.
func (m *member) handleError(err error, _ time.Duration) {
	d := m.document
	m.hasFailed = true
	d.generator.recorder.updateMeasurements(func(m *result.Measurements) { m.ClientErrors++ })
	if client.GetErrorCode(err) == codeNotFound {
		m.getReader().RecordHead(checker.Head{})
	} else {
		d.history.RecordUnavailable(fmt.Errorf("the session of %s ended: %w; %s", m.describeClient(), err, &d.location))
	}
	m.finishOpening(workload.Never, err)
}
