package directory

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

// A home shard keeps a summary of each document, under summaryPrefix and its ID. The summary's position is the log index of
// its last change. A counter would differ between a replica that applies an entry again and one that does not.
//
// Two indexes have each document once, under that position: changePrefix for all documents, and segmentChangePrefix for those
// with one first path segment, so that a tenant's poll reads nothing of other tenants.

const (
	// MaxSummaryCount bounds the summaries of one command, which share a position and so a page of changes.
	MaxSummaryCount = 32
	// A page of changes ends with the position at which it has minChangeCount. A gateway joins those of all shards.
	minChangeCount = 4
	// maxScanCount bounds the names that a page skips.
	maxScanCount  = 1024
	positionBytes = 8
)

// stamp says where and when a command changes summaries. timeMs is 0 before cluster version 5.
type stamp struct {
	position uint64
	timeMs   int64
}

// idRange holds the IDs from start up to, and not including, end.
type idRange struct{ start, end string }

func listRanges(filter *wire.IDFilter) []idRange {
	prefix := filter.GetPrefix()
	if filter.GetNeedsSlash() {
		return []idRange{{prefix, prefix + "\x00"}, {prefix + "/", prefix + "/\xff"}}
	}
	return []idRange{{prefix, prefix + "\xff"}}
}

func getSegmentIndex(documentID string) string {
	segment, _, _ := strings.Cut(documentID, "/")
	return segmentChangePrefix + segment + "/"
}

func makeChangeName(index string, position uint64, documentID string) string {
	return string(binary.BigEndian.AppendUint64([]byte(index), position)) + documentID
}

// FindSummary returns nil for a document that has not been published since the upgrade to cluster version 5.
func (s *Shard) FindSummary(documentID string) *wire.Summary {
	stored, found := s.replica.Values().Get(summaryPrefix + documentID)
	if !found {
		return nil
	}
	summary := disk.Decode[wire.Summary](stored)
	summary.DocumentId = documentID
	return summary
}

// HistoryID changes with each revival of the shard, which may have lost summaries and then uses their positions again.
func (s *Shard) HistoryID() uint64 { return location.GetHistoryID(s.replica.Configuration()) }

// storeSummary gives summary the position of the entry that is being applied. previousPosition is 0 if the document has none.
func (s *Shard) storeSummary(summary *wire.Summary, previousPosition uint64) {
	values, documentID := s.replica.Values(), summary.DocumentId
	for _, index := range []string{changePrefix, getSegmentIndex(documentID)} {
		if previousPosition != 0 {
			values.Delete(makeChangeName(index, previousPosition, documentID))
		}
		values.Set(makeChangeName(index, s.applying.position, documentID), nil)
	}
	s.hasNewDeletion = s.hasNewDeletion || summary.Deleted
	stored := summary.CloneVT()
	stored.DocumentId, stored.Position = "", s.applying.position
	values.Set(summaryPrefix+documentID, disk.Encode(stored))
}

// summarizeRegistration makes a creation, a new history and a deletion a change.
func (s *Shard) summarizeRegistration(group *wire.KeyedRecord, previous *wire.Record) {
	configuration, known := group.Record.Configuration, previous.GetConfiguration()
	historyID := location.GetHistoryID(configuration)
	if s.applying.timeMs == 0 || known != nil && known.Deleted == configuration.Deleted && location.GetHistoryID(known) == historyID {
		return
	}
	documentID := location.DocumentID(group.Key)
	summary := &wire.Summary{DocumentId: documentID, UpdatedMs: s.applying.timeMs, HistoryId: historyID, Deleted: configuration.Deleted}
	var stored *wire.Summary
	if known != nil {
		stored = s.FindSummary(documentID)
	}
	if stored.GetHistoryId() == historyID {
		summary.Seq = stored.Seq
	}
	s.storeSummary(summary, stored.GetPosition())
}

// mergeSummary returns what replaces stored, which may be nil, when summary is published. It returns nil if nothing does.
func mergeSummary(stored, summary *wire.Summary) (merged *wire.Summary) {
	switch {
	case stored == nil:
		merged = summary.CloneVT()
	case stored.Deleted || stored.HistoryId != summary.HistoryId:
	case summary.LogIndex > stored.LogIndex:
		merged = summary.CloneVT()
		merged.UpdatedMs = cmp.Or(summary.UpdatedMs, stored.UpdatedMs)
		merged.VerifiedHistoryId = cmp.Or(summary.VerifiedHistoryId, stored.VerifiedHistoryId)
	case summary.VerifiedHistoryId != 0 && summary.VerifiedHistoryId != stored.VerifiedHistoryId:
		merged = stored.CloneVT()
		merged.VerifiedHistoryId = summary.VerifiedHistoryId
	}
	return merged
}

// ListDocuments returns the next live documents that request selects.
func (s *Shard) ListDocuments(request *wire.ListDocuments) *wire.SummaryPage {
	page, scanCount := &wire.SummaryPage{}, 0
	firstName := recordPrefix + location.DocumentKey("")
	for _, ids := range listRanges(request.Filter) {
		if start := max(ids.start, request.AfterId+"\x00"); start < ids.end && !page.More {
			s.replica.Values().Scan(firstName+start, firstName+ids.end, func(name, value []byte) bool {
				if page.More = len(page.Summaries) >= int(request.Limit) || scanCount >= maxScanCount; page.More {
					return false
				}
				page.LastId = string(name[len(firstName):])
				if configuration := disk.Decode[wire.Record](value).Configuration; !configuration.Deleted {
					page.Summaries = append(page.Summaries, &wire.Summary{DocumentId: page.LastId, HistoryId: location.GetHistoryID(configuration)})
				}
				scanCount++
				return true
			})
		}
	}
	for index, listed := range page.Summaries {
		page.Summaries[index] = cmp.Or(s.FindSummary(listed.DocumentId), listed)
	}
	return page
}

// ReadChanges returns the next summaries that request selects, in the order of their positions.
func (s *Shard) ReadChanges(request *wire.ReadChanges) *wire.SummaryPage {
	page := &wire.SummaryPage{ShardHistoryId: s.HistoryID()}
	ranges, scanCount := listRanges(request.Filter), 0
	var documentIDs []string
	s.scanChanges(request, func(position uint64, documentID string) bool {
		if page.More = position != page.LastPosition && (len(documentIDs) >= minChangeCount || scanCount >= maxScanCount); page.More {
			return false
		}
		if slices.ContainsFunc(ranges, func(ids idRange) bool { return ids.start <= documentID && documentID < ids.end }) {
			documentIDs = append(documentIDs, documentID)
		}
		page.LastPosition = position
		scanCount++
		return true
	})
	for _, documentID := range documentIDs {
		page.Summaries = append(page.Summaries, s.FindSummary(documentID))
	}
	if !page.More {
		_, page.LastPosition = s.replica.AppliedRange()
	}
	return page
}

// scanChanges visits the documents after request.AfterPosition that request.Filter selects, and some others of their tenant.
func (s *Shard) scanChanges(request *wire.ReadChanges, visit func(position uint64, documentID string) bool) {
	values, prefix, index := s.replica.Values(), request.Filter.GetPrefix(), changePrefix
	switch {
	case request.Filter.GetNeedsSlash() || strings.Contains(prefix, "/"):
		index = getSegmentIndex(prefix)
	case prefix != "":
		// A prefix such as "team:" spans segments, so this reads all of its summaries.
		var changed []*wire.Summary
		values.Scan(summaryPrefix+prefix, summaryPrefix+prefix+"\xff", func(name, value []byte) bool {
			if summary := disk.Decode[wire.Summary](value); summary.Position > request.AfterPosition {
				summary.DocumentId = string(name[len(summaryPrefix):])
				changed = append(changed, summary)
			}
			return true
		})
		slices.SortStableFunc(changed, func(a, b *wire.Summary) int { return cmp.Compare(a.Position, b.Position) })
		for _, summary := range changed {
			if !visit(summary.Position, summary.DocumentId) {
				break
			}
		}
		return
	}
	values.Scan(makeChangeName(index, request.AfterPosition+1, ""), index+"\xff", func(name, _ []byte) bool {
		return visit(binary.BigEndian.Uint64(name[len(index):]), string(name[len(index)+positionBytes:]))
	})
}
