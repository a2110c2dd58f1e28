package generator

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/harness/bench/result"
	"github.com/bivane/fabric/internal/harness/bench/scenario"
	"github.com/bivane/fabric/internal/harness/bench/workload"
)

func (d *document) openDocument(requested, typingStart time.Duration) {
	d.isOpen = true
	d.addMembers()
	d.openSessions(requested)
	d.startTyping(typingStart)
	d.handleArrival()
}

// createWithGeneratedID gives the document its ID, and then opens it. The latencies of those opens include the creation.
func (d *document) createWithGeneratedID(scheduled time.Duration) {
	g := d.generator
	g.requests.startTask(func(ctx context.Context) {
		documentID, err := g.connections.getSharedClient(d.plan.CreationSite, d.plan.ID).CreateWithPrefix(ctx, d.plan.ID+"/")
		if err != nil {
			d.reportFailure("the creation", explainError(ctx, err))
			return
		}
		now := g.getTime()
		if scheduled >= 0 {
			d.updateGroup(func(group *result.Group) { group.Create.Record(result.ToMilliseconds(now - scheduled)) })
		}
		d.withLock(func() { d.plan.ID, d.doesExist, d.createdAt = documentID, true, now })
	})
	// Only the scheduler's own goroutine may schedule the edits.
	d.scheduleLocked(scheduled, func(now time.Duration) time.Duration {
		if !d.doesExist {
			return max(now, g.getTime()) + time.Millisecond
		}
		if now < d.plan.CloseTime {
			d.openDocument(scheduled, now)
			d.openSessions(now) // These are the viewers whose time has come meanwhile.
		}
		return workload.Never
	})
}

// closeSessions ends each session once its edits are acknowledged.
func (d *document) closeSessions(scheduled time.Duration) {
	for _, member := range slices.Concat(d.members, d.background, d.leftBehind) {
		member.retireClient(scenario.Closed, scheduled)
	}
	d.isOpen, d.members, d.background, d.leftBehind = false, nil, nil, nil
	if d.plan.IsDeleted {
		d.generator.requests.startTask(d.deleteWhenUnused)
	}
}

// deleteWhenUnused does the final read first, because the deletion would hide a lost edit.
func (d *document) deleteWhenUnused(ctx context.Context) {
	g := d.generator
	for isUnused := false; !isUnused; {
		if !sleepFor(ctx, pollInterval) {
			return
		}
		d.withLock(func() {
			isUnused = !d.faultState.isProbing && !d.hasPendingEdits()
			d.isDeleted = isUnused && d.doesExist
		})
	}
	if !d.isDeleted {
		return
	}
	site := g.faults.findHealthySite(d.phase.Centre)
	err := d.readFinalContent(ctx, site)
	startedAt := g.getTime()
	if err = errors.Join(err, g.connections.getSharedClient(site, d.plan.ID).Delete(ctx, d.plan.ID)); err != nil {
		d.reportFailure("the deletion", err)
	} else if startedAt >= 0 {
		d.updateGroup(func(group *result.Group) { group.Delete.Record(result.ToMilliseconds(g.getTime() - startedAt)) })
	}
}

func (d *document) hasPendingEdits() bool {
	return d.countUnconfirmedYjsEdits() > 0 || slices.ContainsFunc(d.authors, func(m *member) bool { return m != nil && len(m.pending) > 0 })
}

func (d *document) verifyDeletion(ctx context.Context, site int) {
	_, err := d.generator.connections.getSharedClient(site, d.plan.ID).Read(ctx, d.plan.ID, client.ReadOptions{})
	d.generator.recorder.responseCount.Add(1)
	switch code := client.GetErrorCode(err); {
	case code == protocol.CodeDeleted:
	case err == nil || code == protocol.CodeNotFound:
		d.withLock(d.history.RecordForgottenDeletion)
	default:
		d.reportFailure("the read after the deletion", explainError(ctx, err))
	}
}

// moveToBestCore is the baseline "regional". The nodes keep a document at whichever core site has it,
// and the bench, which knows the map, tells them the best one.
func (d *document) moveToBestCore(ctx context.Context) error {
	g := d.generator
	var site, core int
	d.withLock(func() {
		if site, core = d.getUserSite(), -1; len(d.phase.editorSites) > 0 {
			core = g.world.FindBestCore(d.phase.editorSites)
		}
	})
	if core < 0 {
		return nil
	}
	connection := g.connections.getSharedClient(g.faults.findHealthySite(site), d.plan.ID)
	_, err := connection.Create(ctx, d.plan.ID)
	if err == nil {
		_, err = connection.Move(ctx, d.plan.ID, g.world.Sites[core].Name)
	}
	g.recorder.responseCount.Add(1)
	return err
}

// handleArrival runs when users have opened the document at a new site.
func (d *document) handleArrival() {
	d.refreshLocationLater()
	if d.generator.job.IsRegional {
		d.generator.requests.startTask(func(ctx context.Context) { _ = d.moveToBestCore(ctx) }) // It fails if that site is down.
	}
}
