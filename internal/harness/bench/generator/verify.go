package generator

import (
	"context"
	"slices"

	"github.com/bivane/fabric/internal/harness/bench/workload"
	"github.com/bivane/fabric/internal/harness/checker"
)

// verifyDocuments writes and reads every document at a random site. The sessions stay open, and each
// must have every edit both before and after that write, because the write could end a stall.
func (g *generator) verifyDocuments(ctx context.Context) {
	g.verifySubscriptions(ctx)
	verify := func(d *document, ctx context.Context) error {
		d.verifyContent(ctx)
		g.recorder.updateProgress(func(p *Progress) { p.VerifiedDocuments++ })
		return nil
	}
	_ = g.forEachDocument(ctx, verify)
	g.verifySubscriptions(ctx)
	_ = g.runConcurrently(ctx, g.stored.listDocuments(g.stored.buildLoaded), g.job.StoredConcurrency, stageTimeout, verify)
}

func (g *generator) verifySubscriptions(ctx context.Context) {
	behind := slices.Clone(g.documents)
	waitWhileProgressing(ctx, checker.MaxRecoveryTime, func() int {
		total := 0
		behind = slices.DeleteFunc(behind, func(d *document) bool {
			count := d.countUndeliveredEdits()
			total += count
			return count == 0
		})
		return total
	})
	for _, d := range behind {
		d.finishSubscriptions()
	}
}

func (d *document) verifyContent(ctx context.Context) {
	g := d.generator
	site := g.faults.findHealthySite(g.world.NewRandom("verify "+d.plan.ID, 0).IntN(len(g.world.Sites)))
	name := g.world.Sites[site].Name
	if d.isDeleted {
		d.verifyDeletion(ctx, site)
		return
	}
	if _, err := d.writeMarker(ctx, "final", site); err != nil {
		d.reportFailure("the final write at "+name, explainError(ctx, err))
		return
	}
	if err := d.readFinalContent(ctx, site); err != nil {
		d.reportFailure("the final read at "+name, explainError(ctx, err))
		return
	}
	if len(d.plan.Phases) > 1 { // The route at the document's first site is the oldest.
		if _, err := d.queryLocation(ctx, d.plan.CreationSite); err != nil {
			d.reportFailure("the final location query", explainError(ctx, err))
		}
	}
}

func (d *document) readFinalContent(ctx context.Context, site int) error {
	name := "the final read at " + d.generator.world.Sites[site].Name
	if d.yjsHistory != nil {
		return d.readFinalYjsContent(ctx, site, name)
	}
	var reader *checker.Reader
	d.withLock(func() { reader = d.history.BeginFinalRead(name) })
	return d.readAll(ctx, site, reader, true)
}

func (m *member) isSubscribed() bool { return m.hasSession() && !m.hasFailed }

func (d *document) countUndeliveredEdits() int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	count := 0
	for _, member := range slices.Concat(d.members, d.background, d.leftBehind) {
		if member.isSubscribed() && member.yjs != nil {
			member.yjs.reader.AdoptOwnText(member.yjs.writer)
			count += member.yjs.reader.CountMissing()
		} else if member.isSubscribed() {
			count += max(0, int(d.history.LastSeq())-int(member.getReader().Position()))
		}
	}
	return count
}

func (d *document) finishSubscriptions() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, member := range slices.Concat(d.members, d.background, d.leftBehind) {
		if member.isSubscribed() {
			if member.yjs != nil {
				member.yjs.reader.FinishSubscription(member.yjs.connectionLog...)
			} else {
				member.getReader().FinishSubscription()
			}
			member.finishOpening(workload.Never, nil)
		}
	}
}
