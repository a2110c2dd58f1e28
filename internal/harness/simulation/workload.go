package simulation

import (
	"errors"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/testbed"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/serving/service"
)

const (
	maxClientCount = 10
	// largeEditBytes puts an edit on the bulk connection and a transfer in several chunks.
	largeEditBytes = 140 << 10
	// largeSnapshotBytes puts a snapshot in several log entries.
	largeSnapshotBytes = 2100 << 10
)

// workload is the random behaviour of the clients of one run.
type workload struct {
	*cluster
	clients []*client
	// largeWriteCount is the number of large edits and snapshots that may still be sent.
	largeWriteCount int
	// faultWriteProbability is the chance that the start of a fault is followed by a write to a document.
	faultWriteProbability float64
}

// weighted is a choice with its relative frequency.
type weighted[T any] struct {
	weight int
	choice T
}

// drawMix repeats each choice by its weight, after it has disabled or boosted some at random. Runs
// that differ in their mix reach more states than runs that all do a little of everything.
func drawMix[T any](c *cluster, choices []weighted[T]) []T {
	mix := []T{choices[0].choice}
	for _, candidate := range choices {
		mix = append(mix, slices.Repeat([]T{candidate.choice}, candidate.weight*drawOne(c, 0, 1, 1, 4))...)
	}
	return mix
}

// drawSubset returns at least one of choices, in their order.
func drawSubset[T any](c *cluster, choices []T) (subset []T) {
	for probability := drawOne(c, 0.15, 0.3, 0.6, 1); len(subset) == 0; {
		subset = slices.DeleteFunc(slices.Clone(choices), func(T) bool { return !c.DrawBool(probability) })
	}
	return subset
}

func newWorkload(c *cluster) *workload {
	w := &workload{cluster: c, largeWriteCount: drawOne(c, 0, 0, 0, 0, 0, 0, 1, 5), faultWriteProbability: drawOne(c, 0, 0.2, 0.8)}
	c.repeatEvery(pollInterval, w.checkConnections)
	return w
}

func (w *workload) checkConnections() {
	w.clients = slices.DeleteFunc(w.clients, func(c *client) bool { return c.IsClosed() })
	for _, c := range w.clients {
		c.CheckConnection()
	}
}

// scheduleActions spreads actionCount random actions on documents over duration, and at most one deletion.
func (w *workload) scheduleActions(documents []*document, duration time.Duration, actionCount int, deletionProbability float64) {
	actions := drawMix(w.cluster, []weighted[func(*document)]{
		{40, w.submitEdits}, {8, w.startClient}, {8, w.startRead}, {6, w.startMove}, {4, w.disturbClient},
		{3, w.startSnapshot}, {2, w.raceCreations}, {2, w.startLocate},
		{4, w.startPrematureAppend}, {2, w.repeatAppend}, {2, w.continueRead},
	})
	for range actionCount {
		action, target := drawOne(w.cluster, actions...), drawOne(w.cluster, documents...)
		w.AfterFunc(w.DrawDuration(0, duration), func() { action(target) })
	}
	if target := drawOne(w.cluster, documents...); w.DrawBool(deletionProbability) {
		w.AfterFunc(w.DrawDuration(0, duration), func() { target.requestDeletion(w.drawNode()) })
	}
}

// scheduleWrites writes soon. An idle document would outlast a short fault without a failover.
func (w *workload) scheduleWrites() {
	for _, d := range w.documents {
		if w.DrawBool(w.faultWriteProbability) {
			w.AfterFunc(w.DrawDuration(0, pollInterval), func() { d.submitOnce(d.newOneTimeWriter()(), func() {}) })
		}
	}
}

// drawEntryNode prefers the present and former replicas and their clones, which may answer from an outdated view.
func (d *document) drawEntryNode() *world.Node {
	if configurations := d.group.Configurations(); len(configurations) > 0 && d.DrawBool(0.5) {
		members := drawOne(d.cluster, d.group.Configuration(), drawOne(d.cluster, configurations...)).Members
		if machines := d.listMachines([]*world.Node{d.getNamedNode(drawOne(d.cluster, members...).Node.Name)}); len(machines) > 0 {
			return drawOne(d.cluster, machines...)
		}
	}
	return d.drawNode()
}

func (w *workload) startClient(d *document) {
	if len(w.clients) < maxClientCount {
		kind := drawOne(w.cluster, editorClient, editorClient, editorClient, viewerClient, httpClient, conditionalClient)
		w.clients = append(w.clients, d.addClient(kind, d.drawEntryNode))
	}
}

func (w *workload) listClients(d *document) []*client {
	return slices.DeleteFunc(slices.Clone(w.clients), func(c *client) bool { return c.document != d })
}

// drawClient returns a client of d, or starts one and returns nil.
func (w *workload) drawClient(d *document) *client {
	candidates := w.listClients(d)
	if len(candidates) == 0 {
		w.startClient(d)
		return nil
	}
	return drawOne(w.cluster, candidates...)
}

func (w *workload) submitEdits(d *document) {
	switch c := w.drawClient(d); {
	case c == nil || c.PendingCount() >= testbed.MaxSentEdits:
	case c.kind == conditionalClient:
		c.submitEdits(1-c.PendingCount(), 0)
	case w.largeWriteCount > 0 && w.DrawBool(0.2):
		w.largeWriteCount--
		c.submitEdits(1, largeEditBytes)
	default:
		c.submitEdits(drawOne(w.cluster, 1, 1, 1, 2, 5), 0)
	}
}

func (w *workload) disturbClient(d *document) {
	switch c := w.drawClient(d); {
	case c == nil:
	case w.DrawBool(0.3):
		c.Close()
	case w.DrawBool(0.3) && c.HasSession:
		c.UseSession(func(session service.Session) { session.SetPresence([]byte(c.name)) })
	default:
		c.Reconnect()
	}
}

func (w *workload) startRead(d *document) {
	reader := d.history.BeginRead("a read", w.Random.Uint64N(d.history.LastSeq()+1))
	d.readPage(d.drawEntryNode(), reader, drawOne(w.cluster, nil, new(uint32(0)), new(uint32(3))), func(*wire.Response) {})
}

func (w *workload) startMove(d *document) { d.requestMove(w.drawNode(), w.drawNode().Self.Site) }

func (w *workload) startSnapshot(d *document) {
	lastSeq := d.history.LastSeq()
	switch {
	case lastSeq > d.maxSnapshotSeq && w.largeWriteCount > 0 && w.DrawBool(0.3):
		w.largeWriteCount--
		d.largeSnapshotSeqs = append(d.largeSnapshotSeqs, lastSeq)
		d.writeSnapshot(w.drawNode(), lastSeq)
	case d.maxSnapshotSeq > 0 && !slices.Contains(d.largeSnapshotSeqs, d.maxSnapshotSeq) && w.DrawBool(0.4):
		d.writeSnapshot(w.drawNode(), d.maxSnapshotSeq)
	case lastSeq > 0:
		d.writeSnapshot(w.drawNode(), drawOne(w.cluster, lastSeq, 1+w.Random.Uint64N(lastSeq)))
	}
}

func (w *workload) raceCreations(d *document) {
	for range 3 {
		d.submitRequest(w.drawNode(), &wire.Request{Operation: &wire.Request_Create{Create: &wire.Create{}}}, func(response *wire.Response) {
			d.checkError(response.Error)
		})
	}
}

func (w *workload) startLocate(d *document) {
	d.submitRequest(w.drawNode(), wire.NewLocateRequest(), d.checkCommand)
}

func (w *workload) checkCaughtUp() error {
	w.checkConnections()
	var failures []error
	for _, c := range w.clients {
		failures = append(failures, c.checkCaughtUp())
	}
	return errors.Join(failures...)
}

func (w *workload) closeClients() {
	for _, c := range w.clients {
		c.Close()
	}
}
