package generator

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/internal/harness/bench/result"
	"github.com/bivane/fabric/internal/harness/bench/workload"
	"github.com/bivane/fabric/internal/harness/checker"
)

// buildSnapshot returns the content of the snapshot at seq, which is as large as the initial content.
func (d *document) buildSnapshot(seq uint64) []byte {
	return workload.DrawPayload(d.generator.world.NewRandom("snapshot "+d.plan.ID, int(seq)), d.plan.InitialBytes)
}

// startSnapshot has the member's client replace the edits up to seq, unless a snapshot is in progress.
func (m *member) startSnapshot(seq uint64) {
	d, g := m.document, m.document.generator
	if d.isWritingSnapshot {
		return
	}
	d.isWritingSnapshot, d.snapshotSeqs = true, append(d.snapshotSeqs, seq)
	connection, startedAt := m.connection.getClient(), g.getTime()
	g.requests.startTask(func(ctx context.Context) {
		defer d.withLock(func() { d.isWritingSnapshot = false })
		switch err := connection.WriteSnapshot(ctx, d.plan.ID, seq, d.buildSnapshot(seq)); {
		case errors.Is(err, client.ErrClosed): // The user has left.
		case err != nil:
			d.reportFailure("a snapshot", err)
		case startedAt >= 0:
			d.updateGroup(func(group *result.Group) { group.Snapshot.Record(result.ToMilliseconds(g.getTime() - startedAt)) })
		}
	})
}

// checkSnapshot checks a snapshot that reader has received. It may be nil.
func (d *document) checkSnapshot(reader *checker.Reader, snapshot *client.Snapshot) {
	if snapshot == nil {
		return
	}
	if !slices.Contains(d.snapshotSeqs, snapshot.Seq) || !bytes.Equal(snapshot.Data, d.buildSnapshot(snapshot.Seq)) {
		d.history.RecordPhantomSnapshot(snapshot.Seq)
	}
	reader.RecordSnapshot(snapshot.Seq)
}
