package replay

import (
	"fmt"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/bench/result"
	"github.com/bivane/fabric/internal/harness/bench/scenario"
	"github.com/bivane/fabric/internal/harness/bench/workload"
	"github.com/bivane/fabric/internal/harness/simulation/testbed"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/serving/service"
)

// member is one user. Its client calls its node directly, so the user's own RTT is added to each latency.
type member struct {
	*testbed.Client
	document  *document
	plan      workload.Member
	entrySite int
	// The member is offline while it has no session, and offlineEditCount edits then wait.
	offlineEditCount int
	openedAt         time.Duration
}

func (d *document) newMember() *member {
	d.clientCount++
	m := &member{document: d}
	m.Client = d.run.NewClient(testbed.ClientConfig{
		Options: service.OpenOptions{DocumentID: d.plan.ID, ClientID: fmt.Sprint("client-", d.clientCount), SkipHistory: true},
		History: d.history, ChooseNode: func() *world.Node {
			m.entrySite = d.run.findEntrySite(m.plan.Site)
			return d.drawNode(m.entrySite)
		},
		OnAppend: func(*wire.Append) func(*wire.Response) { return d.recordResponse },
		OnOpened: m.recordOpen, OnError: func(*wire.Error) { d.run.measurements.ClientErrors++ },
	})
	d.run.members = append(d.run.members, m)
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
	if m.document.phase.Mode == "" {
		m.openedAt -= m.document.creationDuration
	}
	m.Options.Subject, m.Options.IsBot = m.plan.Subject, m.plan.IsBot
	m.Connect()
	r.sessionCount++
	r.measurements.Sessions = max(r.measurements.Sessions, r.sessionCount)
	for ; m.offlineEditCount > 0; m.offlineEditCount-- {
		m.offerEdit()
	}
}

func (m *member) endSession(end scenario.SessionEnd) {
	switch {
	case !m.HasSession || end == scenario.LeftOpen:
	case end == scenario.Hidden:
		m.UseSession(func(session service.Session) { session.SetHidden(true) })
	case end == scenario.Vanished:
		// The next connection, which has no session, delivers the pending edits.
		m.AbandonConnection()
		m.HasSession = false
		m.Connect()
	default:
		m.CloseSession()
		m.document.run.sessionCount--
	}
}

func (m *member) startTyping(typing workload.Typing) {
	d, typedPhase := m.document, m.document.phase
	var typeEdit func()
	typeEdit = func() {
		if d.phase == typedPhase || m.plan.IsBot {
			m.offerEdit()
			d.run.scheduleAt(typing.DrawNextEdit(d.random, d.run.getTime()), typeEdit)
		}
	}
	start := max(-d.run.plan.Scenario.Warmup.Duration, d.run.getTime(), d.phase.GetTypingStart())
	d.run.scheduleAt(typing.DrawFirstEdit(d.random, start), typeEdit)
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
	if m.plan.IsBot {
		m.submitEdit(workload.DrawByteCount(d.random, d.plan.Group.EditBytes), func(*wire.Response) {})
		return
	}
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
	if d := m.document; m.openedAt >= 0 && d.phase != nil {
		d.group.Open.Record(result.ToMilliseconds(d.run.getTime() - m.openedAt + m.getUserRTT()))
	}
}
