package replay

import (
	"fmt"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/bench/result"
	"github.com/bivane/fabric/internal/harness/bench/workload"
	"github.com/bivane/fabric/internal/harness/checker"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/serving/service"
)

const retryDelay = 100 * time.Millisecond

// member is one client. It calls its node directly; its own RTT is added to each latency.
type member struct {
	document *document
	plan     workload.Member
	clientID string
	writer   *checker.Writer
	node     *world.Node
	// session is nil while the member is offline, and offlineEditCount edits then wait.
	session          service.Session
	offlineEditCount int
	openedAt         time.Duration
	routeToken       []byte
}

func (d *document) newMember() *member {
	d.clientCount++
	clientID := fmt.Sprint("client-", d.clientCount)
	return &member{document: d, clientID: clientID, writer: d.history.AddWriter(clientID)}
}

func (m *member) getUserRTT() time.Duration {
	return m.document.run.plan.GetUserRTT(m.plan.User, m.plan.Site)
}

func (m *member) openSession() {
	if m.session != nil {
		return
	}
	d := m.document
	options := service.OpenOptions{
		DocumentID: d.plan.ID, ClientID: m.clientID, Editor: m.plan.IsEditor, SkipHistory: true, RouteToken: m.routeToken,
	}
	m.node, m.openedAt = d.drawNode(m.plan.Site), d.run.getTime()
	m.node.Do(func() { m.session = getFabric(m.node).Service().Open(options, m) })
	d.run.sessionCount++
	d.run.measurements.Sessions = max(d.run.measurements.Sessions, d.run.sessionCount)
	for ; m.offlineEditCount > 0; m.offlineEditCount-- {
		m.offerEdit()
	}
}

func (m *member) closeSession() {
	if m.session != nil {
		m.node.Do(m.session.Close)
		m.session = nil
		m.document.run.sessionCount--
	}
}

func (m *member) startTyping(typing workload.Typing) {
	d, typedPhase := m.document, m.document.phase
	var typeEdit func()
	typeEdit = func() {
		if d.phase == typedPhase {
			m.offerEdit()
			d.run.scheduleAt(typing.DrawNextEdit(d.random, d.run.getTime()), typeEdit)
		}
	}
	d.run.scheduleAt(typing.DrawFirstEdit(d.random, max(typing.Origin, d.run.getTime())), typeEdit)
}

func (m *member) newAppend(size int) *wire.Append {
	data := workload.DrawPayload(m.document.random, size)
	return &wire.Append{ClientId: m.clientID, FirstClientSeq: m.writer.RecordSubmit(data), Edits: [][]byte{data}}
}

// submitEdit repeats edit until it is acknowledged.
func (m *member) submitEdit(edit *wire.Append, done func(*wire.Response)) {
	d := m.document
	d.pendingCount++
	handleResponse := func(response *wire.Response) {
		if len(response.Acks) == 0 {
			d.run.measurements.ClientErrors++
			d.run.AfterFunc(retryDelay, func() {
				d.pendingCount--
				m.submitEdit(edit, done)
			})
			return
		}
		d.pendingCount--
		ack := response.Acks[0]
		m.writer.RecordAck(checker.Ack{
			ClientSeq: edit.FirstClientSeq, Seq: ack.FirstSeq, Epoch: ack.Epoch, Owner: ack.Owner, StoredAt: ack.StoredAt,
		})
		d.history.RecordRoute(response.ForwardCount, response.LookupHops)
		done(response)
	}
	m.node.Do(func() {
		if m.session != nil {
			m.session.Append(edit, handleResponse)
		} else {
			getFabric(m.node).Service().Submit(d.plan.ID, &wire.Request{Operation: &wire.Request_Append{Append: edit}}, handleResponse)
		}
	})
}

func (m *member) offerEdit() {
	if m.session == nil {
		m.offlineEditCount++
		return
	}
	d := m.document
	r := m.document.run
	editPhase := m.document.phase
	start := r.getTime()
	site := m.plan.Site
	userRTT := m.getUserRTT()
	editPhase.firstEdit = min(editPhase.firstEdit, start)
	if start >= 0 {
		d.group.Offered++
	}
	m.submitEdit(m.newAppend(workload.DrawByteCount(d.random, d.plan.Group.EditBytes)), func(response *wire.Response) {
		owner := r.plan.SiteIndexes[response.Acks[0].Owner]
		if d.phase == editPhase && d.isDistant(owner) {
			editPhase.lastDistantAck = r.getTime() + userRTT
		}
		if start >= 0 {
			r.measurements.ForwardHops.Record(float64(response.ForwardCount))
			d.recordLatency(start, userRTT, r.plan.Floor.GetPath(site, editPhase.bestOwner), r.plan.Floor.GetPath(site, owner))
		}
	})
}

func (d *document) recordLatency(start, userRTT, bestPath, actualPath time.Duration) {
	now := d.run.getTime()
	latency := userRTT + now - start
	d.group.RecordEdit(latency, userRTT+bestPath, userRTT+actualPath)
	if start <= d.movedAt {
		d.group.RecordHandoverEdit(latency, userRTT+d.handoverPath)
	}
	d.run.measurements.RecordTimelineAck(latency, now)
}

func (m *member) HandleOpened(*wire.Page, service.RouteStatistics) {
	if d := m.document; m.openedAt >= 0 {
		d.group.Open.Record(result.ToMilliseconds(d.run.getTime() - m.openedAt + m.getUserRTT()))
	}
}

func (m *member) HandlePage(*wire.Page) bool      { return true }
func (m *member) HandleRouteToken(token []byte)   { m.routeToken = token }
func (m *member) HandlePresence([]*wire.Presence) {}
func (m *member) HandleError(*wire.Error)         { m.document.run.measurements.ClientErrors++ }
