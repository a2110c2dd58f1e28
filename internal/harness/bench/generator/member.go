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
	session    *client.Session
	// subscription is that of the last session.
	subscription *subscription
	// sessionNumber rises when a session closes, so that its late callbacks are ignored.
	sessionNumber int
	routeToken    []byte
	// openTime is when the session was requested, and isOpening is set until it is first current.
	openTime  time.Duration
	isOpening bool
	// openResult receives the outcome of the open, if it is not nil.
	openResult chan<- error
	// retirement is empty until a handoff replaces the member.
	retirement scenario.SessionEnd
	hasFailed  bool

	editor
}

func newMember(d *document, plan workload.Member) *member {
	m := &member{document: d, plan: plan, editor: editor{offlineSince: workload.BeforeWarmup}}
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
	m.reader.RecordReopen()
	session, err := m.connection.getClient().Open(m.document.plan.ID, client.SessionOptions{
		ClientID: m.clientID, NextClientSeq: m.getFirstPendingSeq(), ReadOnly: !m.plan.IsEditor,
		After: m.reader.Position(), RouteToken: m.routeToken,
		OnOpen:   bindCallback(m, (*member).handleOpened),
		OnSynced: bindCallback(m, (*member).handleSynced),
		OnPage:   m.subscription.handlePage,
		OnAck:    bindCallback(m, (*member).handleAck),
		OnError:  bindCallback(m, (*member).handleError),
	})
	if err != nil {
		m.handleError(err, requested)
		return
	}
	m.session = session
	g.recorder.addSessions(1)
	m.resumeEdits(requested)
}

func (m *member) closeSession() {
	g := m.document.generator
	m.sessionNumber++
	if m.session != nil {
		m.routeToken = m.session.RouteToken()
		m.session.Close()
		g.recorder.addSessions(-1)
	}
	if m.connection != nil {
		g.connections.releaseConnection(m.connection)
	}
	m.session, m.connection = nil, nil
}

// endSession leaves the session that the member had before a move.
func (m *member) endSession(end scenario.SessionEnd) {
	switch d := m.document; {
	case m.session == nil || end == scenario.Closed:
		m.closeSession()
	case end == scenario.Vanished:
		m.connection.isLost.Store(true)
		lost := &member{document: d, session: m.session, connection: m.connection}
		d.scheduleOnce(d.generator.getTime()+lostConnectionLifetime, func(time.Duration) { lost.closeSession() })
		m.routeToken, m.session, m.connection = m.session.RouteToken(), nil, nil
		m.sessionNumber++
	default:
		d.leftBehind = append(d.leftBehind, m)
		m.session.SetHidden(end == scenario.Hidden)
	}
}

// startTravel disconnects the member, which opens its next session as destination.
func (m *member) startTravel(destination workload.Member) {
	if m.session != nil {
		m.suspendEdits(m.document.phase.Start)
	}
	m.endSession(m.document.phase.OldSessions)
	m.plan = destination
}

// retireClient stops the member's typing, and closes its session once its edits are acknowledged.
func (m *member) retireClient() {
	m.retirement, m.typing = m.document.phase.OldSessions, nil
	if len(m.pending) == 0 {
		m.endSession(m.retirement)
	} else if m.session == nil {
		m.openSession(m.document.phase.Start)
	}
}

func (m *member) handleOpened(opened client.Opened, now time.Duration) {
	d := m.document
	m.getReader().RecordHead(checker.Head{Seq: opened.Seq, Epoch: opened.Epoch, Owner: opened.Owner})
	d.observeRoute(opened.Route, now >= 0)
	if !d.doesExist {
		d.doesExist = true
		d.openSessions(now)
	}
}

func (m *member) handleSynced(_ uint64, now time.Duration) {
	m.finishOpening(now-m.openTime, nil)
}

func (m *member) finishOpening(latency time.Duration, err error) {
	if m.isOpening && m.openTime >= 0 {
		m.document.updateGroup(func(group *result.Group) { group.Open.Record(result.ToMilliseconds(latency)) })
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
