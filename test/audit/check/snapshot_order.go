package check

import (
	"time"

	"github.com/bivane/fabric/test/audit/history"
)

// effectInterval is the time in which some attempt of a request may take effect.
type effectInterval struct{ start, end time.Duration }

// checkSnapshotOrder requires that a snapshot never replaces one with the same seq that was sent after
// its own final answers. The snapshot_is_kept rule covers different seqs.
func (d *document) checkSnapshotOrder() {
	// sendTimes has, for each seq, the latest start of a snapshot that is known to be stored.
	sendTimes := map[uint64]*watermark{}
	for _, event := range d.selectSuccesses(history.Snapshot, history.Read) {
		key := snapshotKey{event.SnapshotSeq, event.Digest}
		if event.Snapshot != nil {
			key = snapshotKey{event.Snapshot.Seq, event.Snapshot.Digest}
		}
		interval, wasSent := d.sentSnapshots[key]
		if !wasSent {
			continue
		}
		if sendTimes[key.seq] == nil {
			sendTimes[key.seq] = &watermark{}
		}
		if event.Kind == history.Read {
			successorSentAt := time.Duration(sendTimes[key.seq].getBefore(event.Start))
			d.expectTrue(successorSentAt <= interval.end, "API snapshot_never_reverts", event,
				"the snapshot at seq %d had its last answer at %v, and one that was sent at %v had replaced it", key.seq, interval.end, successorSentAt)
		}
		sendTimes[key.seq].addValue(event.End, uint64(interval.start))
	}
}

func (d *document) collectSnapshotIntervals() map[snapshotKey]effectInterval {
	intervals := map[snapshotKey]effectInterval{}
	for _, event := range d.events {
		if event.Kind != history.Snapshot || !mayHaveEffect(event) {
			continue
		}
		key, interval := snapshotKey{event.SnapshotSeq, event.Digest}, effectInterval{event.Start, event.End}
		if !event.IsDefinite() {
			interval.end = never
		}
		if earlier, isRetry := intervals[key]; isRetry {
			interval = effectInterval{min(earlier.start, interval.start), max(earlier.end, interval.end)}
		}
		intervals[key] = interval
	}
	return intervals
}
