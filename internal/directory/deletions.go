package directory

import (
	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/version"
	"github.com/bivane/fabric/internal/format/wire"
)

// A deleted document has no log that could hold a duty, so its home shard's owner tells the feed and the archives of the deletion.
// Each has a wire.DeletionMark in the shard, from which any later owner continues.

// DeletionScanCount bounds the documents that one step reads. A mark that saves fewer is not worth a log entry.
const DeletionScanCount = 256

// Deletion is a registered tombstone.
type Deletion struct {
	Summary       *wire.Summary
	Configuration *wire.Configuration
}

// SetDeletionObserver has observe called after entries that give a deletion a position. It takes nil at the end of the ownership.
func (s *Shard) SetDeletionObserver(observe func()) { s.observeDeletion = observe }

// FindDeletionMark returns nil if the shard has no mark with name.
func (s *Shard) FindDeletionMark(name string) *wire.DeletionMark {
	if stored, found := s.replica.Values().Get(deletionMarkPrefix + name); found {
		return disk.Decode[wire.DeletionMark](stored)
	}
	return nil
}

// SaveDeletionMark proposes mark, if the cluster version allows that. Without it the next owner repeats the work, so nothing awaits the commit.
func (s *Shard) SaveDeletionMark(mark *wire.DeletionMark, gate *version.Gate) {
	if gate.IsAtLeast(version.Cluster6) {
		s.Write(&wire.ShardCommand{DeletionMark: mark.CloneVT()}, func(*wire.Response) {})
	}
}

// ListDeletions returns about maxCount deletions of documents with residency. They are all from afterPosition to lastPosition.
func (s *Shard) ListDeletions(residency string, afterPosition uint64, maxCount int) (deletions []Deletion, lastPosition uint64, scanCount int) {
	var documentIDs []string
	hasMore := false
	s.scanChanges(&wire.ReadChanges{AfterPosition: afterPosition}, func(position uint64, documentID string) bool {
		if hasMore = position != lastPosition && len(documentIDs) >= DeletionScanCount; !hasMore {
			documentIDs, lastPosition = append(documentIDs, documentID), position
		}
		return !hasMore
	})
	if !hasMore {
		_, lastPosition = s.replica.AppliedRange()
	}
	for index, documentID := range documentIDs {
		summary := s.FindSummary(documentID)
		if count := len(deletions); count >= maxCount && summary.Position != deletions[count-1].Summary.Position {
			return deletions, summary.Position - 1, index
		}
		if !summary.GetDeleted() {
			continue
		}
		if configuration := s.FindRecord(location.DocumentKey(documentID)).GetConfiguration(); configuration.GetDeleted() && configuration.Residency == residency {
			deletions = append(deletions, Deletion{summary, configuration})
		}
	}
	return deletions, lastPosition, len(documentIDs)
}

// SummarizeEarlyDeletions returns the missing summaries of the next tombstones after afterKey, which cluster version 4 has registered.
// nextKey is empty at the end of the shard.
func (s *Shard) SummarizeEarlyDeletions(afterKey string) (summaries []*wire.Summary, nextKey string) {
	records := s.scanRecords(afterKey, DeletionScanCount)
	for index, listed := range records {
		if documentID := location.DocumentID(listed.Key); listed.Record.Configuration.Deleted && s.FindSummary(documentID) == nil {
			summaries = append(summaries, &wire.Summary{DocumentId: documentID, HistoryId: location.GetHistoryID(listed.Record.Configuration), Deleted: true})
		}
		if len(summaries) == MaxSummaryCount || index+1 == DeletionScanCount {
			return summaries, listed.Key
		}
	}
	return summaries, ""
}
