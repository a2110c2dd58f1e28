package archive

import (
	"time"

	"github.com/bivane/fabric/internal/archive/history"
	"github.com/bivane/fabric/internal/archive/object"
	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/peerclock"
)

const (
	// A pass starts sweepsPerRetention times in the shorter retention, within these bounds.
	sweepsPerRetention                 = 8
	minSweepInterval, maxSweepInterval = time.Second, 24 * time.Hour
	// maxBootDelay bounds the time from a start to the first pass, which continues that of the last boot.
	maxBootDelay = 10 * time.Minute
	// sweepBatchSize is the number of documents of one step.
	sweepBatchSize = 1000
	// sweepCursorName and the residency are the name, in disk.TableNode, of the key after which the pass continues.
	sweepCursorName = "archive-sweep"
)

// sweeper deletes the objects that have expired. Of the archivers that work, only the first by name sweeps. Two at once would be harmless.
type sweeper struct {
	Dependencies
	config     Config
	bucket     *bucket
	archivers  *archiverSet
	statistics *Statistics
	interval   time.Duration
	// wallTimeAtBoot is from the last comparison with the peers.
	wallTimeAtBoot time.Time
}

// deletion is some objects of one document.
type deletion struct {
	listing *history.Listing
	names   []*wire.ObjectName
}

func startSweeper(d Dependencies, config Config, swept *bucket, statistics *Statistics) {
	interval := min(config.HistoryRetention, config.DeletedRetention) / sweepsPerRetention
	s := &sweeper{Dependencies: d, config: config, bucket: swept, archivers: swept.archivers, statistics: statistics}
	s.interval = min(max(interval, minSweepInterval), maxSweepInterval)
	s.schedulePass(min(s.interval, maxBootDelay))
}

func (s *sweeper) schedulePass(delay time.Duration) {
	s.Env.Clock.Schedule(delay, func() { s.startPassUnlessPreceded(s.archivers.archivers) })
}

func (s *sweeper) startPassUnlessPreceded(candidates []*archiver) {
	switch {
	case len(candidates) == 0 || s.bucket.verifiedID == 0:
		s.schedulePass(s.interval)
	case candidates[0].node.Name == s.Env.Self.Name:
		s.checkClock()
	default:
		s.archivers.callNode(candidates[0].node, s.archivers.newCall(""), uploadTimeout, func(response *wire.Response) {
			if response.Error == nil {
				s.schedulePass(s.interval)
			} else {
				s.startPassUnlessPreceded(candidates[1:])
			}
		})
	}
}

// checkClock starts the pass unless no peer confirms the time. A clock that is far ahead would expire everything.
func (s *sweeper) checkClock() {
	retryTimer := s.Env.Clock.AfterFunc(uploadTimeout, func() { s.schedulePass(min(s.interval, maxBootDelay)) })
	peerclock.MeasureOffset(s.Env, s.Links, func(offset time.Duration) {
		if retryTimer.IsPending() {
			retryTimer.Stop()
			s.wallTimeAtBoot = s.Env.Clock.WallTime().Add(offset - s.Env.Clock.Now())
			s.sweepBatch()
		}
	})
}

func (s *sweeper) sweepBatch() {
	cursor, _ := s.Env.Disk.Get(disk.TableNode.Key(sweepCursorName + s.archivers.residency))
	prefix, now := object.FormatClusterPrefix(s.Membership.ClusterID()), s.wallTimeAtBoot.Add(s.Env.Clock.Now())
	var expired, erasable []deletion
	var nextCursor string
	var err, verificationErr error
	s.Env.RunBlocking(func() {
		documentCount := 0
		err = history.ScanDocuments(s.bucket.store, prefix, string(cursor), func(listing *history.Listing) bool {
			if names := listing.ListErasable(now.Add(-s.config.DeletedRetention).UnixMilli()); len(names) > 0 {
				erasable = append(erasable, deletion{listing, names})
			} else if names, readErr := listing.ListExpired(now.Add(-s.config.HistoryRetention).UnixMilli()); readErr != nil {
				verificationErr = readErr
			} else if len(names) > 0 {
				expired = append(expired, deletion{listing, names})
			}
			if documentCount++; documentCount == sweepBatchSize {
				nextCursor = history.SkipPrefix(listing.GetPrefix())
			}
			return nextCursor == ""
		})
	}, func() {
		if err != nil {
			s.reportFailure(err)
			s.schedulePass(min(s.interval, maxBootDelay))
			return
		}
		if verificationErr != nil {
			s.statistics.StoreErrorCount++
			s.Env.Logger.Warn("a document keeps its expired objects, because one that replaces them cannot be read", "error", verificationErr)
		}
		// A revival may have superseded a deletion, so the home shard has the last word on the only copy.
		host.RunForEach(erasable, func(candidate deletion, finish func()) {
			s.ReadHomeShard(location.DocumentKey(candidate.listing.DocumentID), func(registered *wire.Record, failure *wire.Error) {
				if failure == nil && (registered == nil || registered.Configuration.Deleted) {
					expired = append(expired, candidate)
				}
				finish()
			})
		}, func() { s.deleteObjects(expired, nextCursor) })
	})
}

func (s *sweeper) deleteObjects(deletions []deletion, nextCursor string) {
	var deletedCount uint64
	var err error
	s.Env.RunBlocking(func() {
		for _, next := range deletions {
			// One object that the bucket holds must not keep other documents from being erased.
			if deletionError := next.listing.DeleteObjects(next.names); deletionError != nil {
				err = deletionError
			} else {
				deletedCount += uint64(len(next.names))
			}
		}
	}, func() {
		if s.statistics.DeletedObjectCount += deletedCount; err != nil {
			s.reportFailure(err)
		}
		if s.Env.Disk.Set(disk.TableNode.Key(sweepCursorName+s.archivers.residency), []byte(nextCursor)); nextCursor == "" {
			s.schedulePass(s.interval)
		} else {
			s.sweepBatch()
		}
	})
}

func (s *sweeper) reportFailure(err error) {
	s.statistics.StoreErrorCount++
	s.Env.Logger.Warn("the expiry of the archive's objects has failed, and continues later", "error", err)
}
