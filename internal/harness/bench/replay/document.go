package replay

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/bench/result"
	"github.com/bivane/fabric/internal/harness/bench/scenario"
	"github.com/bivane/fabric/internal/harness/bench/workload"
	"github.com/bivane/fabric/internal/harness/checker"
	"github.com/bivane/fabric/internal/harness/simulation/testbed"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

const maxLoadEditBytes = 1 << 20

// document is one document and its users.
type document struct {
	run     *run
	plan    *workload.Document
	group   *result.Group
	history *checker.Document
	random  *rand.Rand

	members                   []*member
	clientCount, pendingCount int
	owner                     int
	movedAt, handoverPath     time.Duration
	phase                     *phase
	creationDuration          time.Duration
}

// phase is a workload.Phase and how the document followed its users.
type phase struct {
	*workload.Phase
	editorSites               []int
	bestOwner                 int
	firstEdit, lastDistantAck time.Duration
}

func newDocument(r *run, plan *workload.Document) *document {
	return &document{
		run: r, plan: plan, group: &r.measurements.Groups[plan.GroupIndex], movedAt: workload.BeforeWarmup,
		history: r.checker.NewDocument(plan.ID), random: r.plan.NewRandom("edits "+plan.ID, 0),
	}
}

func (d *document) drawNode(site int) *world.Node {
	return d.run.siteNodes[site][d.random.IntN(len(d.run.siteNodes[site]))]
}

// loadContent writes through a session, as "run" does, so placement sees an earlier editor.
func (d *document) loadContent(remainingBytes int, done func()) {
	if d.plan.Group.CreatedAt == scenario.FirstEdit || d.plan.Group.CreatedAt == scenario.Generated {
		done()
		return
	}
	loader, size := d.newMember(), min(remainingBytes, maxLoadEditBytes)
	loader.plan.Site, loader.HasSession, loader.Options.Editor = d.plan.CreationSite, true, true
	loader.Connect()
	loader.submitEdit(size, func(*wire.Response) {
		loader.CloseSession()
		if size == remainingBytes {
			done()
		} else {
			d.loadContent(remainingBytes-size, done)
		}
	})
}

func (d *document) scheduleWorkload() {
	if d.plan.Group.CreatedAt == scenario.Generated {
		d.run.scheduleAt(d.plan.OpenTime, d.createWithGeneratedID)
	} else {
		d.schedulePhases()
	}
}

// createWithGeneratedID precedes the opens, whose latencies include it.
func (d *document) createWithGeneratedID() {
	r, request := d.run, &wire.Request{Operation: &wire.Request_Create{Create: &wire.Create{CompletesId: true}}}
	testbed.ConnectTo(d.drawNode(d.plan.CreationSite)).Submit(d.plan.ID+"/", request, func(response *wire.Response) {
		if response.Error != nil {
			r.measurements.ClientErrors++
			r.AfterFunc(testbed.ReconnectDelay, d.createWithGeneratedID)
			return
		}
		d.plan.ID, r.documents[location.DocumentKey(response.DocumentId)] = response.DocumentId, d
		d.creationDuration = r.getTime() - max(d.plan.OpenTime, -r.plan.Scenario.Warmup.Duration)
		if members := d.plan.Phases[0].Members; len(members) > 0 {
			d.creationDuration += r.plan.GetUserRTT(members[0].User, d.plan.CreationSite)
		}
		if d.plan.OpenTime >= 0 {
			d.group.Create.Record(result.ToMilliseconds(d.creationDuration))
		}
		d.schedulePhases()
	})
}

func (d *document) schedulePhases() {
	for index := range d.plan.Phases {
		next := &d.plan.Phases[index]
		d.run.scheduleAt(max(next.Start, d.plan.OpenTime), func() { d.startPhase(next) })
	}
	for _, plan := range d.plan.Background {
		d.run.scheduleAt(plan.OpenTime, func() {
			m := d.newMember()
			m.plan = plan
			m.openSession()
			if plan.IsBot {
				m.startTyping(d.plan.GetBotTyping())
			}
		})
	}
}

func (d *document) startPhase(next *workload.Phase) {
	d.finishPhase()
	d.phase = &phase{Phase: next, editorSites: next.ListEditorSites(), firstEdit: workload.Never}
	if len(d.phase.editorSites) > 0 {
		d.phase.bestOwner = d.run.plan.Floor.FindBestOwner(d.phase.editorSites)
	}
	for _, m := range d.members {
		if next.Mode != scenario.Join {
			m.endSession(next.OldSessions)
		}
	}
	if next.Mode == scenario.Handoff {
		d.members = nil
	}
	typings := d.plan.ListTypings(next, d.run.plan.Scenario.Warmup.Duration)
	for index, plan := range next.Members {
		if index == len(d.members) {
			d.members = append(d.members, d.newMember())
		}
		m := d.members[index]
		m.plan = plan
		d.run.scheduleAt(max(next.Arrival, plan.OpenTime), func() {
			if d.phase.Phase == next { // The users may have moved on while they were offline.
				m.openSession()
			}
		})
		if plan.IsEditor {
			m.startTyping(plan.SelectTyping(typings))
		}
	}
}

func (d *document) isDistant(owner int) bool {
	return d.run.plan.Floor.IsDistant(d.phase.editorSites, owner, d.phase.bestOwner)
}

func (d *document) finishPhase() {
	switch p := d.phase; {
	case p == nil || p.Arrival < 0 || p.firstEdit == workload.Never:
	case d.isDistant(d.owner):
		d.group.Follow.Record(math.Inf(1))
	default:
		d.group.Follow.Record(result.ToMilliseconds(max(0, p.lastDistantAck-p.firstEdit)))
	}
}

func (d *document) finishWorkload() {
	d.finishPhase()
	if d.pendingCount > 0 {
		d.history.RecordUnavailable(fmt.Errorf("%d edits were never acknowledged", d.pendingCount))
	}
}
