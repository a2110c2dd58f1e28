package generator

import (
	"time"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/internal/harness/bench/result"
	"github.com/bivane/fabric/internal/harness/bench/workload"
	"github.com/bivane/fabric/internal/harness/checker"
)

// slowEditExcess is the excess latency from which an edit may be listed in the report's samples.
const slowEditExcess = 5 * time.Millisecond

// editor is the part of a member that writes.
type editor struct {
	writer *checker.Writer
	// typing is the process whose edits are current. Replacing it cancels them.
	typing *workload.Typing
	// pending holds the unacknowledged edits, of which the session has the first submittedCount.
	pending        []pendingEdit
	submittedCount int
	// starts[client_seq-1] is when the edit's latency starts.
	starts []time.Duration
	// offlineSince is when the member last left a site.
	offlineSince time.Duration
}

type pendingEdit struct {
	data []byte
	// start is scheduled, plus any time for which the editor was offline.
	scheduled, start   time.Duration
	lag, floor         time.Duration
	wasSent, wasResent bool
	// startsSnapshot is set if the editor writes a snapshot after the ack.
	startsSnapshot bool
	isUnaffected   bool
}

func (e *editor) getFirstPendingSeq() uint64 { return uint64(len(e.starts) - len(e.pending) + 1) }

func (m *member) startTyping(typing *workload.Typing, start time.Duration) {
	d := m.document
	m.typing = typing
	d.scheduleLocked(typing.DrawFirstEdit(d.random, start), func(scheduled time.Duration) time.Duration {
		if m.typing != typing {
			return workload.Never
		}
		m.offerEdit(scheduled)
		return typing.DrawNextEdit(d.random, scheduled)
	})
}

func (m *member) offerEdit(scheduled time.Duration) {
	d := m.document
	if !d.isOpen {
		d.isOpen = true
		d.openSessions(scheduled)
	}
	group, size := d.plan.Group, d.plan.Group.EditBytes
	if workload.DrawChance(d.random, group.PasteFraction) {
		size = group.PasteBytes
	}
	data := workload.DrawPayload(d.random, workload.DrawByteCount(d.random, size))
	now := d.generator.getTime()
	if m.yjs != nil {
		m.yjs.submitEdit(data, scheduled)
	} else {
		m.writer.RecordSubmit(data)
		m.pending = append(m.pending, pendingEdit{
			data: data, scheduled: scheduled, start: scheduled, lag: now - scheduled, floor: m.getFloor(),
			startsSnapshot: workload.DrawChance(d.random, group.SnapshotFraction),
		})
		m.starts = append(m.starts, scheduled)
		m.submitEdits()
	}
	if workload.DrawChance(d.random, group.PresenceFraction) {
		m.setPresence(scheduled)
	}
	if m.plan.IsBot {
		d.generator.recorder.updateProgress(func(p *Progress) { p.OfferedEdits++ })
		return // Its edits are checked, but placement does not serve them, so they are not measured.
	}
	d.phase.firstEdit = min(d.phase.firstEdit, max(scheduled, d.phase.Arrival))
	d.generator.recorder.recordOffer(d.plan.GroupIndex, scheduled, now, m.yjs != nil)
}

// getUserRTT returns the RTT to a site. Users who share a connection share its delay.
func (m *member) getUserRTT(site int) time.Duration {
	if m.connection != nil {
		return m.connection.getRTT(site)
	}
	return m.document.generator.world.GetUserRTT(m.plan.User, site)
}

func (m *member) getFloor() time.Duration { return m.getAckPath(m.document.phase.bestOwner) }

func (m *member) getAckPath(owner int) time.Duration {
	return m.getUserRTT(m.plan.Site) + m.document.generator.world.Floor.GetPath(m.plan.Site, owner)
}

// submitEdits hands edits to the session until its queue is full. The next ack continues.
func (m *member) submitEdits() {
	for m.session != nil && m.submittedCount < len(m.pending) {
		edit := &m.pending[m.submittedCount]
		if _, err := m.session.Submit(edit.data); err != nil {
			return // A terminal error also reaches handleError.
		}
		edit.wasSent, edit.wasResent = true, edit.wasSent
		m.submittedCount++
	}
}

func (e *editor) suspendEdits(now time.Duration) { e.submittedCount, e.offlineSince = 0, now }

// resumeEdits sends the pending edits in a new session. The time offline is not part of their latency.
func (m *member) resumeEdits(reconnect time.Duration) {
	firstIndex := len(m.starts) - len(m.pending)
	for index := range m.pending {
		edit := &m.pending[index]
		edit.start += max(0, reconnect-max(edit.start, m.offlineSince))
		m.starts[firstIndex+index] = edit.start
		if !edit.wasSent {
			edit.floor = m.getFloor()
		}
	}
	m.submitEdits()
}

func (m *member) handleAck(ack client.Ack, now time.Duration) {
	d := m.document
	d.observeAck(m.writer, &ack, now)
	if m.submittedCount == 0 || ack.ClientSeq != m.getFirstPendingSeq() {
		return // The edit stays pending, and is reported as never acknowledged.
	}
	edit := m.pending[0]
	edit.wasResent = edit.wasResent || ack.Resent
	m.removeFirstPending()
	if m.plan.IsBot {
		d.generator.recorder.updateProgress(func(p *Progress) { p.AcknowledgedEdits++ })
	} else if !d.isDrained {
		m.measureAck(&edit, &ack, now)
	}
	if edit.startsSnapshot && !d.isDrained {
		m.startSnapshot(ack.Seq)
	}
	if m.retirement != "" && len(m.pending) == 0 {
		m.endSession(m.retirement)
	}
	m.submitEdits()
}

func (e *editor) removeFirstPending() {
	e.pending[0] = pendingEdit{}
	e.submittedCount--
	if len(e.pending) == 1 {
		e.pending = e.pending[:0] // The next edit reuses the element.
	} else {
		e.pending = e.pending[1:]
	}
}

func (m *member) measureAck(edit *pendingEdit, ack *client.Ack, now time.Duration) {
	d, g := m.document, m.document.generator
	entrySite, owner := g.world.SiteIndexes[ack.EntrySite], g.world.SiteIndexes[ack.Owner]
	ackPath := m.getUserRTT(entrySite) + g.world.Floor.GetPath(entrySite, owner)
	edit.isUnaffected = m.isUnaffected(edit.start, now)
	g.recorder.recordAck(d.plan.GroupIndex, edit, ack, ackPath, now)
	// To another entry site, a later owner can return the ack on a shorter path.
	if !edit.wasResent && entrySite == owner && !g.job.IsUnreplicated {
		d.history.RecordAckLatency(ack.Seq, now-edit.scheduled, ackPath, g.world.Floor.GetReplicaRTT(owner))
	}
	d.faultState.observeWait(result.TypistWait, edit.start, now)
	if edit.scheduled >= d.phase.Start {
		d.phase.observeAck(g.world, owner, now)
	}
	if edit.scheduled < 0 {
		return
	}
	latency := now - edit.start
	if d.location.wasInHandover(ack.Epoch, edit.start) {
		path := m.getUserRTT(entrySite) + g.world.Floor.GetHandoverPath(g.world.SiteIndexes[d.location.previousOwner], owner)
		d.updateGroup(func(group *result.Group) { group.RecordHandoverEdit(latency, path) })
	}
	excess := latency - edit.floor
	if excess > slowEditExcess && (d.slowestEdit == nil || result.ToMilliseconds(excess) > d.slowestEdit.AckMs-d.slowestEdit.FloorMs) {
		faultIndexes, _ := m.listFaultsDuring(edit.start, now)
		d.slowestEdit = &result.SlowEdit{
			Document: d.plan.ID, Client: m.clientID, AtSeconds: edit.start.Seconds(),
			AckMs: result.ToMilliseconds(latency), FloorMs: result.ToMilliseconds(edit.floor), LagMs: result.ToMilliseconds(edit.lag),
			UserSite: g.world.Sites[m.plan.Site].Name, EntrySite: ack.EntrySite, Owner: ack.Owner,
			PreviousOwner: d.location.previousOwner, BestOwner: g.world.Sites[d.phase.bestOwner].Name,
			Seq: ack.Seq, Epoch: ack.Epoch, StoredAt: ack.StoredAt,
			ForwardCount: ack.ForwardCount, RedirectCount: ack.RedirectCount, WasRetried: edit.wasResent, Faults: faultIndexes,
		}
	}
}
