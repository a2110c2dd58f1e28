package generator

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/internal/harness/bench/faults"
	"github.com/bivane/fabric/internal/harness/bench/result"
	"github.com/bivane/fabric/internal/harness/checker"
)

// settleTime is how long the bench allows a move to finish before it asks where the document is.
const settleTime = 3 * time.Second

// location is what responses have revealed about where a document is.
type location struct {
	epoch                uint64
	owner, previousOwner string
	// confirmedAt is when a response last named epoch.
	confirmedAt time.Duration
	// handoverEpoch is the epoch in which the last move ended, and handoverAt when a client saw it.
	handoverEpoch uint64
	handoverAt    time.Duration
	// replicas is from the last location query. It is kept current only in runs with faults.
	replicas     []replica
	isRefreshing bool
}

type replica struct {
	faults.Node
	id uint64
}

// String describes the location for a violation.
func (l *location) String() string {
	var nodes []string
	for _, replica := range l.replicas {
		nodes = append(nodes, replica.Name)
	}
	return fmt.Sprintf("last known owner %q in epoch %d at %.3f s, replicas %v", l.owner, l.epoch, l.confirmedAt.Seconds(), nodes)
}

// wasInHandover reports whether a new owner acknowledged an edit that started before any client
// knew of that owner.
func (l *location) wasInHandover(ackEpoch uint64, start time.Duration) bool {
	return ackEpoch == l.handoverEpoch && start <= l.handoverAt
}

// observeAck checks an ack of any of the document's clients.
func (d *document) observeAck(writer *checker.Writer, ack *client.Ack, now time.Duration) {
	writer.RecordAck(checker.Ack{ClientSeq: ack.ClientSeq, Seq: ack.Seq, Epoch: ack.Epoch, Owner: ack.Owner, StoredAt: ack.StoredAt})
	d.history.RecordRoute(ack.ForwardCount, ack.LookupHops)
	d.observeOwner(ack.Epoch, ack.Owner, now)
	for _, site := range ack.StoredAt {
		if !slices.ContainsFunc(d.location.replicas, func(r replica) bool { return d.generator.world.Sites[r.Site].Name == site }) {
			d.refreshLocationLater()
		}
	}
}

// observeRoute checks the route of an open or a read.
func (d *document) observeRoute(route client.Route, isMeasured bool) {
	d.history.RecordRoute(route.ForwardCount, route.LookupHops)
	d.generator.recorder.responseCount.Add(1)
	if isMeasured {
		d.generator.recorder.updateMeasurements(func(m *result.Measurements) { recordRoute(m, route, true) })
	}
}

func (d *document) observeOwner(epoch uint64, owner string, now time.Duration) {
	l := &d.location
	if epoch < l.epoch {
		return
	}
	if epoch > l.epoch && l.epoch > 0 && owner != l.owner {
		if !d.faultState.wasOwnerHitSince(l.confirmedAt) {
			l.handoverEpoch, l.handoverAt = epoch, now
		}
		l.previousOwner = l.owner
		d.refreshLocationLater()
	}
	l.epoch, l.owner, l.confirmedAt = epoch, owner, now
}

// refreshLocationLater asks for the replicas after a change has settled, if a fault is still to come.
func (d *document) refreshLocationLater() {
	g := d.generator
	if d.location.isRefreshing || !g.faults.hasUnstartedFault() || g.origin.Load() == nil {
		return
	}
	d.location.isRefreshing = true
	time.AfterFunc(settleTime, func() {
		var site int
		d.withLock(func() { site = d.getUserSite() })
		_, _ = d.queryLocation(g.ctx, site) // After a failure the previous location stands.
		d.withLock(func() { d.location.isRefreshing = false })
	})
}

// getUserSite returns the site of the document's first user, or where it was created if it has none.
func (d *document) getUserSite() int {
	if len(d.members) > 0 {
		return d.members[0].plan.Site
	}
	return d.plan.CreationSite
}

// queryLocation asks where the document is, at the healthy site that is nearest to the given one.
func (d *document) queryLocation(ctx context.Context, site int) (*client.Location, error) {
	g := d.generator
	answer, err := g.connections.getSharedClient(g.faults.findHealthySite(site), d.plan.ID).Locate(ctx, d.plan.ID)
	if err != nil {
		return nil, fmt.Errorf("locate: %w", err)
	}
	g.recorder.responseCount.Add(1)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.history.RecordPath(answer.Path)
	d.observeOwner(answer.Epoch, answer.Owner, g.getTime())
	if answer.Epoch == d.location.epoch {
		d.location.replicas = g.convertReplicas(answer)
	}
	return answer, nil
}

func (g *generator) convertReplicas(answer *client.Location) []replica {
	replicas := make([]replica, len(answer.Replicas))
	for index, r := range answer.Replicas {
		replicas[index] = replica{faults.Node{Site: g.world.SiteIndexes[r.Site], Name: r.Node}, r.Id}
	}
	return replicas
}
