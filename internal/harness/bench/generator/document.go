package generator

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/internal/harness/bench/result"
	"github.com/bivane/fabric/internal/harness/bench/scenario"
	"github.com/bivane/fabric/internal/harness/bench/workload"
	"github.com/bivane/fabric/internal/harness/checker"
)

// maxDialsPerDocument is how many of a document's initial members connect at once.
const maxDialsPerDocument = 256

// document is one document and all of its clients. Its mutex guards its members too.
type document struct {
	generator *generator
	plan      *workload.Document
	// recentEdits is nil unless the document has many members.
	recentEdits *editCache
	// checkedPage is a long first page of a read that the checker has seen, or nil.
	checkedPage atomic.Pointer[client.Page]

	mutex   sync.Mutex
	history *checker.Document
	// yjsHistory checks the content instead if the members speak y-websocket, and is otherwise nil.
	yjsHistory *checker.YjsDocument
	yjsClients map[uint64]*yjsClient
	// snapshotSeqs holds the seq of each snapshot that a client has sent.
	snapshotSeqs      []uint64
	isWritingSnapshot bool
	// isDeleted is set before the deletion is sent.
	isDeleted bool
	// random determines the workload. Nothing that depends on the cluster's timing draws from it.
	random *rand.Rand
	phase  *phase
	// members follows phase.Members, or is empty before the document opens.
	members []*member
	// background follows plan.Background once the document is open, and leftBehind holds the members
	// whose sessions have outlasted a handoff.
	background, leftBehind []*member
	// authors holds every past and present editor, by the index of its checker.Writer.
	authors     []*member
	clientCount int
	// isOpen is set from the time at which members have sessions, and doesExist from the first
	// response. A viewer cannot open the document before that.
	isOpen, doesExist bool
	// createdAt is when doesExist was set, if the plan IsNew.
	createdAt   time.Duration
	location    location
	faultState  faultState
	slowestEdit *result.SlowEdit
	// isDrained is set when the unacknowledged edits have been counted as infinite.
	isDrained bool
}

func newDocument(g *generator, plan *workload.Document) *document {
	d := &document{
		generator: g, plan: plan, history: g.checker.NewDocument(plan.ID), random: g.world.NewRandom("edits "+plan.ID, 0),
	}
	d.phase = d.newPhase(0)
	if plan.Group.Protocol == scenario.YWebsocket {
		d.yjsHistory, d.yjsClients = d.history.NewYjsDocument(), map[uint64]*yjsClient{}
	}
	if len(plan.Phases[len(plan.Phases)-1].Members) >= minCacheMembers {
		d.recentEdits = &editCache{}
	}
	return d
}

// withLock runs function with the document's mutex held.
func (d *document) withLock(function func()) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	function()
}

func (d *document) updateGroup(change func(*result.Group)) {
	d.generator.recorder.updateMeasurements(func(m *result.Measurements) { change(&m.Groups[d.plan.GroupIndex]) })
}

func (d *document) newClientID(role string) string {
	d.clientCount++
	return role + "-" + strconv.Itoa(d.clientCount)
}

// scheduleLocked schedules an action that runs with the document's mutex held.
func (d *document) scheduleLocked(at time.Duration, action action) {
	d.generator.scheduler.scheduleAction(at, func(scheduled time.Duration) time.Duration {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		return action(scheduled)
	})
}

// scheduleOnce is scheduleLocked for an action that does not repeat.
func (d *document) scheduleOnce(at time.Duration, action func(scheduled time.Duration)) {
	d.scheduleLocked(at, func(scheduled time.Duration) time.Duration {
		action(scheduled)
		return workload.Never
	})
}

// addMembers creates the members that do not exist yet, and returns those of the current phase.
func (d *document) addMembers() []*member {
	for _, plan := range d.plan.Background[len(d.background):] {
		d.background = append(d.background, newMember(d, plan))
	}
	existingCount := len(d.members)
	for _, plan := range d.phase.Members[existingCount:] {
		d.members = append(d.members, newMember(d, plan))
	}
	return d.members[existingCount:]
}

// openSessions opens the session of each member that should have one and does not.
func (d *document) openSessions(requested time.Duration) {
	if !d.isOpen || !d.phase.hasArrived {
		return
	}
	for _, member := range slices.Concat(d.background, d.members) {
		if !member.hasSession() && member.plan.OpenTime <= requested && (member.plan.IsEditor || d.doesExist) {
			member.openSession(requested)
		}
	}
}

// openBeforeWarmup connects the initial members and waits until they have the current state. If the
// first edit creates the document, their sessions open with that edit instead.
func (d *document) openBeforeWarmup(ctx context.Context) error {
	defer d.generator.recorder.updateProgress(func(p *Progress) { p.OpenedDocuments++ })
	for index, member := range d.members {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if member.yjs != nil {
			break // Its connection is its session.
		}
		for _, next := range d.members[index:min(index+maxDialsPerDocument, len(d.members))] {
			next.connection.getClient()
		}
		if err := member.connection.getClient().WaitConnected(ctx); err != nil {
			return fmt.Errorf("connect to %s: %w", d.generator.world.Sites[member.plan.Site].Name, err)
		}
		d.generator.recorder.responseCount.Add(1)
	}
	if len(d.members) == 0 || d.plan.IsNew {
		return nil
	}
	results := make(chan error, len(d.members))
	d.withLock(func() {
		for _, member := range d.members {
			member.openResult = results
		}
		d.isOpen = true
		d.openSessions(d.generator.getTime())
	})
	for range d.members {
		if err := receiveResult(ctx, results); err != nil {
			return err
		}
	}
	return nil
}

func receiveResult(ctx context.Context, results <-chan error) error {
	select {
	case err := <-results:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// scheduleWorkload schedules the document's open, edits, moves and reads.
func (d *document) scheduleWorkload() {
	start := -d.generator.job.Scenario.Warmup.Duration
	switch {
	case d.plan.Group.CreatedAt == scenario.Generated:
		d.scheduleOnce(max(start, d.plan.OpenTime), d.createWithGeneratedID)
	case d.plan.OpenTime == workload.BeforeWarmup:
		d.withLock(func() { d.startTyping(start) })
	default:
		d.scheduleOnce(d.plan.OpenTime, func(scheduled time.Duration) { d.openDocument(scheduled, scheduled) })
	}
	for _, member := range d.phase.Members {
		if member.OpenTime > d.plan.OpenTime {
			d.scheduleOnce(member.OpenTime, d.openSessions)
		}
	}
	if len(d.plan.Phases) > 1 {
		d.scheduleLocked(d.plan.Phases[1].Start, d.startNextPhase)
	}
	d.scheduleOnce(d.plan.CloseTime, d.closeSessions)
	if d.plan.IsSuccessor {
		start = d.plan.OpenTime
	}
	if d.plan.ReadsPerSecond > 0 {
		d.scheduleLocked(workload.DrawNextArrival(d.random, start, d.plan.ReadsPerSecond), d.startRead)
	}
}

// startTyping gives each editor the rate and the turns of the current phase.
func (d *document) startTyping(start time.Duration) {
	typings := d.plan.ListTypings(d.phase.Phase, d.generator.job.Scenario.Warmup.Duration)
	for _, member := range d.members {
		typing := member.plan.SelectTyping(typings)
		if member.plan.IsEditor && (member.typing == nil || *member.typing != typing) {
			member.startTyping(&typing, max(start, d.phase.GetTypingStart()))
		}
	}
	for _, member := range d.background {
		if member.plan.IsBot && member.typing == nil {
			member.startTyping(new(d.plan.GetBotTyping()), start)
		}
	}
}

// finishEdits counts the edits that are still unacknowledged as infinite, and reports the figures
// that the document collects over the whole run.
func (d *document) finishEdits() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isDrained = true
	d.finishYjsEdits()
	for _, member := range d.authors {
		if member == nil || len(member.pending) == 0 {
			continue
		}
		d.history.RecordUnavailable(fmt.Errorf("%d edits of %s, from %.3f s on, were never acknowledged; %s",
			len(member.pending), member.describeClient(), member.pending[0].scheduled.Seconds(), &d.location))
		for _, edit := range member.pending {
			d.faultState.observeWait(result.TypistWait, edit.start, workload.Never)
			if edit.isUnaffected = member.isUnaffected(edit.start, workload.Never); edit.scheduled >= 0 {
				d.updateGroup(func(group *result.Group) { recordEdit(group, &edit, workload.Never, 0) })
			}
		}
	}
	d.generator.recorder.updateMeasurements(func(m *result.Measurements) {
		d.faultState.recordImpacts(m)
		if d.slowestEdit != nil {
			m.SlowEdits = append(m.SlowEdits, *d.slowestEdit)
		}
	})
}
