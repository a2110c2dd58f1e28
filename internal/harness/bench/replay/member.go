package replay

import (
	"fmt"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/bench/result"
	"github.com/bivane/fabric/internal/harness/bench/workload"
	"github.com/bivane/fabric/internal/harness/simulation/testbed"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/serving/service"
)

// member is one user. Its client calls its node directly, so the user's own RTT is added to each latency.
type member struct {
	*testbed.Client
	document *document
	plan     workload.Member
	// The member is offline while it has no session, and offlineEditCount edits then wait.
	offlineEditCount int
	openedAt         time.Duration
}

func (d *document) newMember() *member {
	d.clientCount++
	m := &member{document: d}
	m.Client = d.run.NewClient(testbed.ClientConfig{
		Options: service.OpenOptions{DocumentID: d.plan.ID, ClientID: fmt.Sprint("client-", d.clientCount), SkipHistory: true},
		History: d.history, ChooseNode: func() *world.Node { return d.drawNode(m.plan.Site) },
		OnAppend: func(*wire.Append) func(*wire.Response) { return d.recordResponse },
		OnOpened: m.recordOpen, OnError: func(*wire.Error) { d.run.measurements.ClientErrors++ },
	})
	return m
}

func (m *member) getUserRTT() time.Duration {
	return m.document.run.plan.GetUserRTT(m.plan.User, m.plan.Site)
}

func (m *member) openSession() {
	if m.HasSession {
		return
	}
	r := m.document.run
	m.Disconnect()
	m.HasSession, m.Options.Editor, m.openedAt = true, m.plan.IsEditor, r.getTime()
	m.Connect()
	r.sessionCount++
	r.measurements.Sessions = max(r.measurements.Sessions, r.sessionCount)
	for ; m.offlineEditCount > 0; m.offlineEditCount-- {
		m.offerEdit()
	}
}

func (m *member) closeSession() {
	if m.HasSession {
		m.CloseSession()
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

// submitEdit sends an edit of sizeBytes, and calls done when it is acknowledged.
func (m *member) submitEdit(sizeBytes int, done func(*wire.Response)) {
	d := m.document
	d.pendingCount++
	m.SubmitEdits(func(response *wire.Response) {
		d.pendingCount--
		done(response)
	}, workload.DrawPayload(d.random, sizeBytes))
}

func (d *document) recordResponse(response *wire.Response) {
	d.history.RecordRoute(response.ForwardCount, response.LookupHops)
	if response.Error != nil {
		d.run.measurements.ClientErrors++
	}
}

func (m *member) offerEdit() {
	if !m.HasSession {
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
	m.submitEdit(workload.DrawByteCount(d.random, d.plan.Group.EditBytes), func(response *wire.Response) {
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

func (m *member) recordOpen(*wire.Page, service.RouteStatistics) {
	if d := m.document; m.openedAt >= 0 {
		d.group.Open.Record(result.ToMilliseconds(d.run.getTime() - m.openedAt + m.getUserRTT()))
	}
}
