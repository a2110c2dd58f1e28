package generator

import (
	"context"
	"time"

	"github.com/bivane/fabric/internal/harness/bench/result"
	"github.com/bivane/fabric/internal/harness/bench/scenario"
	"github.com/bivane/fabric/internal/harness/bench/workload"
)

// phase is a workload.Phase with its floor, and how the document followed its users.
type phase struct {
	*workload.Phase
	index       int
	editorSites []int
	// bestOwner has the least mean ack latency, and placedOwner the best score of placement.
	bestOwner, placedOwner int
	hasArrived             bool

	// firstEdit is the start of the phase's first edit, or workload.Never.
	firstEdit time.Duration
	// lastOwner is the owner site of the last ack, or -1.
	lastOwner      int
	isOwnerDistant bool
	lastDistantAck time.Duration
}

func (d *document) newPhase(index int) *phase {
	plan := &d.plan.Phases[index]
	p := &phase{
		Phase: plan, index: index, editorSites: plan.ListEditorSites(), hasArrived: plan.Arrival <= plan.Start,
		firstEdit: workload.Never, lastOwner: -1, isOwnerDistant: true,
	}
	if len(p.editorSites) > 0 {
		p.bestOwner = d.generator.world.Floor.FindBestOwner(p.editorSites)
		p.placedOwner = d.generator.world.Floor.FindPlacedOwner(p.editorSites)
	}
	return p
}

// startNextPhase moves the document's users.
func (d *document) startNextPhase(scheduled time.Duration) time.Duration {
	previous, next := d.phase, d.newPhase(d.phase.index+1)
	d.phase = next
	if previous.isFollowMeasured() {
		d.generator.requests.startTask(func(ctx context.Context) { d.finishPhase(ctx, previous) })
	}
	if len(d.members) > 0 {
		d.moveMembers(scheduled)
	}
	d.scheduleOnce(next.Arrival, func(arrival time.Duration) {
		next.hasArrived = true
		d.openSessions(arrival)
		d.handleArrival()
	})
	if next.index+1 == len(d.plan.Phases) {
		return workload.Never
	}
	return d.plan.Phases[next.index+1].Start
}

func (d *document) moveMembers(scheduled time.Duration) {
	switch d.phase.Mode {
	case scenario.Travel:
		for index, member := range d.members {
			member.startTravel(d.phase.Members[index])
		}
	case scenario.Handoff:
		for _, member := range d.members {
			member.retireClient(d.phase.OldSessions, scheduled)
		}
		d.members = nil
	}
	d.addMembers()
	d.openSessions(scheduled)
	d.startTyping(scheduled)
}

// isFollowMeasured reports whether users arrived after warmup, and edited.
func (p *phase) isFollowMeasured() bool {
	return p.hasArrived && p.Arrival >= 0 && p.firstEdit != workload.Never
}

func (p *phase) isDistant(world *workload.World, owner int) bool {
	return world.Floor.IsDistant(p.editorSites, owner, p.bestOwner)
}

func (p *phase) observeAck(world *workload.World, owner int, now time.Duration) {
	if owner != p.lastOwner {
		p.lastOwner, p.isOwnerDistant = owner, p.isDistant(world, owner)
	}
	if p.isOwnerDistant {
		p.lastDistantAck = now
	}
}

// isBehindUsers reports whether the last ack after a move came from a distant owner.
func (d *document) isBehindUsers() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.phase.isFollowMeasured() && d.phase.isOwnerDistant
}

// finishPhase records follow_ms. The document may have moved since its last ack, so a distant owner
// counts as final only if a location query confirms it.
func (d *document) finishPhase(ctx context.Context, finished *phase) {
	var p phase
	d.withLock(func() { p = *finished })
	// Users who leave at once give the document no time to follow.
	if !p.isFollowMeasured() || p.isOwnerDistant && (d.plan.IsDeleted || d.plan.CloseTime < p.firstEdit+settleTime) {
		return
	}
	followTime := max(0, p.lastDistantAck-p.firstEdit)
	if p.isOwnerDistant {
		location, err := d.queryLocation(ctx, p.Centre)
		if err != nil || p.isDistant(d.generator.world, d.generator.world.SiteIndexes[location.Owner]) {
			followTime = workload.Never
		}
	}
	d.updateGroup(func(group *result.Group) { group.Follow.Record(result.ToMilliseconds(followTime)) })
}
