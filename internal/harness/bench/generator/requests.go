package generator

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/harness/bench/result"
	"github.com/bivane/fabric/internal/harness/bench/scenario"
	"github.com/bivane/fabric/internal/harness/bench/workload"
	"github.com/bivane/fabric/internal/harness/checker"
)

const (
	codeNotFound = "not_found"
	preloadRole  = "preload"

	preloadChunkBytes = 256 << 10
	// A writer of preloaded content keeps at most this much unacknowledged.
	writeWindowBytes = 2 << 20
	writeWindowEdits = 256
	// A long history is loaded by several writers, because each has a limited window.
	editsPerPreloadWriter = 10_000
	maxPreloadWriters     = 16
)

// shortWriter records the edits of a client that uses the native protocol, whatever the document's members speak.
type shortWriter struct {
	// recordSubmit returns the edit that has data as its content.
	recordSubmit func(data []byte) []byte
	recordAck    func(*client.Ack)
}

func (d *document) newShortWriter(clientID string) shortWriter {
	if d.yjsHistory == nil {
		writer := d.history.AddWriter(clientID)
		return shortWriter{
			func(data []byte) []byte { writer.RecordSubmit(data); return data },
			func(ack *client.Ack) { d.observeAck(writer, ack, d.generator.getTime()) },
		}
	}
	writer, clocks := d.yjsHistory.AddWriter(), []uint64(nil)
	return shortWriter{
		func(data []byte) []byte {
			update := writer.RecordSubmit(convertToText(data), false)
			clocks = append(clocks, writer.Clock())
			return update
		},
		func(ack *client.Ack) { writer.RecordAck(clocks[ack.ClientSeq-1]) },
	}
}

// writeEdits opens the document as a new client at site, which creates it if needed, and returns
// when the edits are acknowledged. observeAck, which may be nil, runs with the document's mutex.
func (d *document) writeEdits(ctx context.Context, role string, site int, edits iter.Seq[[]byte], observeAck func(*client.Ack)) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	g := d.generator
	var clientID string
	var writer shortWriter
	d.withLock(func() {
		clientID = d.newClientID(role)
		writer = d.newShortWriter(clientID)
	})
	var unchecked sync.WaitGroup // Flush may return before the last OnAck has run.
	session, err := g.connections.getSharedClient(site, d.plan.ID).Open(d.plan.ID, client.SessionOptions{
		ClientID: clientID, SkipHistory: true,
		OnAck: func(ack client.Ack) {
			g.recorder.responseCount.Add(1)
			d.withLock(func() {
				if writer.recordAck(&ack); observeAck != nil {
					observeAck(&ack)
				}
			})
			unchecked.Done()
		},
	})
	if err != nil {
		return err
	}
	defer session.Close()
	byteCount, editCount := 0, 0
	for data := range edits {
		if byteCount >= writeWindowBytes || editCount >= writeWindowEdits {
			if err := session.Flush(ctx); err != nil {
				return err
			}
			byteCount, editCount = 0, 0
		}
		byteCount, editCount = byteCount+len(data), editCount+1
		d.withLock(func() { data = writer.recordSubmit(data) })
		unchecked.Add(1)
		if _, err := session.Submit(data); err != nil {
			return err
		}
	}
	if err := session.Flush(ctx); err != nil {
		return err
	}
	unchecked.Wait()
	return nil
}

// writeMarker appends one small edit as a new client at site.
func (d *document) writeMarker(ctx context.Context, role string, site int) (ack client.Ack, err error) {
	var received client.Ack // A failed write may still get its ack later.
	err = d.writeEdits(ctx, role, site, slices.Values([][]byte{[]byte(role)}), func(observed *client.Ack) { received = *observed })
	d.withLock(func() { ack = received })
	return ack, err
}

// preloadContent creates the document with its initial bytes and history.
func (d *document) preloadContent(ctx context.Context) error {
	g, plan := d.generator, d.plan
	defer g.recorder.updateProgress(func(p *Progress) { p.PreloadedDocuments++ })
	if plan.IsNew || ctx.Err() != nil {
		return ctx.Err()
	}
	if g.job.Scenario.IsSampled(plan.Group) && plan.InitialBytes > 0 {
		return d.writeEdits(ctx, preloadRole, plan.CreationSite, d.listInitialEdits(0, 1), nil)
	}
	if _, err := g.connections.getSharedClient(plan.CreationSite, d.plan.ID).Create(ctx, plan.ID); err != nil {
		return fmt.Errorf("create at %s: %w", g.world.Sites[plan.CreationSite].Name, err)
	}
	g.recorder.responseCount.Add(1)
	d.withLock(func() { d.doesExist = true })
	var writers errgroup.Group
	writerCount := min(1+plan.Group.InitialEdits/editsPerPreloadWriter, maxPreloadWriters, plan.InitialBytes+plan.Group.InitialEdits)
	for index := range writerCount {
		writers.Go(func() error {
			return d.writeEdits(ctx, preloadRole, plan.CreationSite, d.listInitialEdits(index, writerCount), nil)
		})
	}
	err := writers.Wait()
	if err == nil && g.job.IsRegional {
		err = d.moveToBestCore(ctx)
	}
	if err != nil || len(g.job.Injections) == 0 {
		return err
	}
	_, err = d.queryLocation(ctx, plan.CreationSite)
	return err
}

// listInitialEdits returns one writer's share of the history. The first writer has the initial bytes too.
func (d *document) listInitialEdits(writerIndex, writerCount int) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		group, random := d.plan.Group, d.generator.world.NewRandom("preload "+d.plan.ID, writerIndex)
		for remaining := d.plan.InitialBytes; writerIndex == 0 && remaining > 0; remaining -= preloadChunkBytes {
			if !yield(workload.DrawPayload(random, min(remaining, preloadChunkBytes))) {
				return
			}
		}
		for number := writerIndex; number < group.InitialEdits; number += writerCount {
			if !yield(workload.DrawPayload(random, workload.DrawByteCount(random, group.EditBytes))) {
				return
			}
		}
	}
}

// readAll reads the whole document at site, and checks each page as it arrives.
func (d *document) readAll(ctx context.Context, site int, reader *checker.Reader, isMeasured bool) error {
	connection := d.generator.connections.getSharedClient(site, d.plan.ID)
	var headSeq uint64
	for isFirst := true; isFirst || reader.Position() < headSeq; isFirst = false {
		answer, err := connection.Read(ctx, d.plan.ID, client.ReadOptions{After: reader.Position()})
		if client.GetErrorCode(err) == codeNotFound {
			d.withLock(func() { reader.RecordHead(checker.Head{}) })
			return nil
		}
		if err != nil {
			return err
		}
		if isFirst {
			headSeq = answer.Seq // Later pages may name a higher seq for as long as editors type.
		}
		if !d.checkPage(reader, answer, isMeasured && isFirst) {
			break
		}
	}
	return nil
}

// maxCheckedEditsPerSecond is what the reads of a document pass to the checker, whose mutex the editors
// also need. Beyond that, they compare their edits with those of a page that it has seen.
const maxCheckedEditsPerSecond = 100_000

// countEqualEdits returns the last seq up to which a and b both have every edit, and agree.
func countEqualEdits(a, b []*client.Edit) (count int) {
	for count < min(len(a), len(b)) && a[count].Seq == uint64(count+1) && areEditsEqual(a[count], b[count]) {
		count++
	}
	return count
}

// checkPage checks one page of a read, and reports whether another page can follow.
func (d *document) checkPage(reader *checker.Reader, answer client.ReadResult, isMeasured bool) bool {
	checkedCount := countEqualEdits(d.checkedPage.Load().GetEdits(), answer.Edits)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.observeRoute(answer.Route, isMeasured)
	reader.RecordHead(checker.Head{Seq: answer.Seq, Epoch: answer.Epoch, Owner: answer.Owner})
	previousPosition := reader.Position()
	if previousPosition > 0 {
		checkedCount = 0
	}
	d.checkSnapshot(reader, answer.Snapshot)
	reader.RecordCheckedEdits(uint64(checkedCount))
	for _, edit := range answer.Edits[checkedCount:] {
		reader.RecordEdit(convertEdit(edit))
	}
	if previousPosition == 0 && d.plan.ReadsPerSecond*float64(len(answer.Edits)-checkedCount) > maxCheckedEditsPerSecond {
		d.checkedPage.Store(answer.Page)
	}
	hasMore := reader.Position() > previousPosition && reader.Position() < answer.Seq
	if !hasMore {
		reader.FinishRead()
	}
	return hasMore
}

// startRead starts one of the group's reads_per_second.
func (d *document) startRead(scheduled time.Duration) time.Duration {
	if scheduled >= d.plan.CloseTime {
		return workload.Never
	}
	if d.plan.Group.CreatedAt == scenario.Generated && !d.doesExist {
		return workload.DrawNextArrival(d.random, scheduled, d.plan.ReadsPerSecond)
	}
	g, site := d.generator, d.phase.Centre
	if selector := d.plan.Group.ReadFrom; selector != scenario.Editors {
		site = g.world.DrawSite(d.random, selector)
	} else if sites := d.phase.editorSites; len(sites) > 0 {
		site = sites[d.random.IntN(len(sites))]
	}
	name := fmt.Sprintf("the read at %s from %.3f s", g.world.Sites[site].Name, scheduled.Seconds())
	reader := d.history.BeginRead(name, 0)
	g.requests.startTask(func(ctx context.Context) {
		err := d.readAll(ctx, site, reader, scheduled >= 0)
		latency := g.getTime() - scheduled
		if err != nil {
			latency = workload.Never
			d.reportFailure(name, err)
		}
		if scheduled >= 0 {
			d.updateGroup(func(group *result.Group) { group.Read.Record(result.ToMilliseconds(latency)) })
		}
	})
	return workload.DrawNextArrival(d.random, scheduled, d.plan.ReadsPerSecond)
}

// reportFailure reports a request that got a terminal error, or no answer by the end of the run.
func (d *document) reportFailure(request string, err error) {
	isExpected := false
	if d.withLock(func() { isExpected = d.isDeleted && client.GetErrorCode(err) == protocol.CodeDeleted }); isExpected {
		return
	}
	d.generator.recorder.updateMeasurements(func(m *result.Measurements) { m.ClientErrors++ })
	d.withLock(func() { d.history.RecordUnavailable(fmt.Errorf("%s failed: %w; %s", request, err, &d.location)) })
}
