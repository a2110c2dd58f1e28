package check

import (
	"slices"
	"time"

	"github.com/bivane/fabric/test/audit/history"
)

type snapshotKey struct {
	seq    uint64
	digest string
}

func (d *document) checkReads() {
	for _, event := range d.selectSuccesses(history.Read, history.Open) {
		if event.KnownSeq > 0 {
			d.expectTrue(event.Seq >= event.KnownSeq, "API known_seq", event, "seq is %d", event.Seq)
		}
		seqBefore := d.seqs.getBefore(event.Start)
		d.expectTrue(event.Seq >= seqBefore, "P2 linearizable_read", event,
			"seq is %d, but %d was observed before the request", event.Seq, seqBefore)
	}
	for _, event := range d.selectSuccesses(history.Read, history.Delivery) {
		d.checkPage(event)
	}
	hasFinalRead := slices.ContainsFunc(d.events, func(e *history.Event) bool {
		isComplete := e.Error == nil && e.GetPageEnd() == d.seqs.getLast()
		// checkLifeCycle checks these two errors.
		return e.Kind == history.Read && e.IsFinal && (isComplete || e.GetCode() == "deleted" || e.GetCode() == "not_found")
	})
	d.expectTrue(hasFinalRead, "P1 final_read", d.events[len(d.events)-1], "no final read reaches the observed seq %d", d.seqs.getLast())
}

func (d *document) checkPage(event *history.Event) {
	previous, isGapless := event.After, true
	if event.Snapshot != nil {
		previous, isGapless = event.Snapshot.Seq, event.Snapshot.Seq > event.After
	}
	for _, edit := range event.Edits {
		previous, isGapless = edit.Seq, isGapless && edit.Seq == previous+1
	}
	d.expectTrue(isGapless && previous <= max(event.Seq, event.After), "P2 gapless_page", event,
		"the page is not a run from seq %d", event.After+1)
	d.checkSubjects(event)
	if event.Kind != history.Read {
		return
	}
	hasMore, isEmpty := previous < event.Seq, previous == event.After
	isWithinLimit := !isEmpty || !hasMore
	if limit := event.Limit; limit != nil && *limit == 0 {
		isWithinLimit = isEmpty
	} else if limit != nil && len(event.Edits) > int(*limit) {
		isWithinLimit = false
	}
	d.expectTrue(isWithinLimit, "API limit", event, "the page has %d edits", len(event.Edits))
	if event.Protocol == history.HTTP {
		d.expectTrue(event.More == hasMore, "API more", event, "more is %t, and the page ends at %d of %d", event.More, previous, event.Seq)
	}
}

func (d *document) checkSnapshots() {
	d.sentSnapshots = d.collectSnapshotIntervals()
	var snapshotSeqs watermark
	for _, event := range d.events {
		if event.Kind == history.Snapshot && event.Error == nil {
			snapshotSeqs.addValue(event.End, event.SnapshotSeq)
		} else if event.Compacted {
			snapshotSeqs.addValue(event.End, event.Seq)
		} else if event.Snapshot != nil && !d.mayBeGatewayMerge(event) {
			snapshotSeqs.addValue(event.End, event.Snapshot.Seq)
		}
	}
	for _, event := range d.selectSuccesses(history.Read, history.Delivery) {
		d.checkSnapshotContent(event)
		storedSeq := snapshotSeqs.getBefore(event.Start)
		if event.Kind == history.Read && event.After < storedSeq && (event.Limit == nil || *event.Limit > 0) {
			d.expectTrue(event.Snapshot != nil && event.Snapshot.Seq >= storedSeq, "API snapshot_is_kept", event,
				"a snapshot at seq %d was stored before the request", storedSeq)
		}
	}
}

// mayBeGatewayMerge reports whether the page of event is only a snapshot of a whole Yjs document. A gateway
// sends such a page in place of deleted content, before it has stored the snapshot.
func (d *document) mayBeGatewayMerge(event *history.Event) bool {
	return history.IsYjsDocument(d.id) && len(event.Edits) == 0 && event.Snapshot.Seq >= event.Seq
}

func (d *document) checkSnapshotContent(event *history.Event) {
	if snapshot := event.Snapshot; snapshot != nil && !history.IsYjsDocument(d.id) {
		_, wasSent := d.sentSnapshots[snapshotKey{snapshot.Seq, snapshot.Digest}]
		d.expectTrue(wasSent, "API snapshot_was_sent", event, "no client wrote this snapshot at seq %d", snapshot.Seq)
	}
}

// checkSubscriptions requires each subscriber to catch up after each heal, and before it ends.
func (d *document) checkSubscriptions() {
	receivedSeqs, firstEvents := map[string]*watermark{}, map[string]*history.Event{}
	for _, event := range d.events {
		if event.Protocol == history.Yjs || event.Protocol == history.Hocuspocus || event.Subscriber == "" {
			continue
		}
		if firstEvents[event.Subscriber] == nil {
			receivedSeqs[event.Subscriber], firstEvents[event.Subscriber] = &watermark{}, event
		}
		switch event.Kind {
		case history.Delivery:
			receivedSeqs[event.Subscriber].addValue(event.End, event.GetPageEnd())
		case history.Drain:
			d.checkCatchUp("P5 subscription_continues", firstEvents[event.Subscriber], event, func(receivedAt, storedAt time.Duration) bool {
				return receivedSeqs[event.Subscriber].getBefore(receivedAt) >= d.seqs.getBefore(storedAt)
			})
		}
	}
}

// checkCatchUp asks isCurrent whether the subscriber had at receivedAt what was stored at storedAt.
func (d *document) checkCatchUp(rule string, first, drain *history.Event, isCurrent func(receivedAt, storedAt time.Duration) bool) {
	d.expectTrue(isCurrent(never, drain.Start), rule, drain, "the subscriber never caught up")
	for _, heal := range d.heals {
		if first.Start < heal && heal < drain.End {
			d.expectTrue(isCurrent(heal+d.timeouts.Recovery, min(heal, drain.Start)), rule, drain,
				"the subscriber was behind %v after the heal at %v", d.timeouts.Recovery, heal)
		}
	}
}
