package archive

import (
	"bytes"
	"maps"
	"time"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/document/duty"
	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/link"
	"github.com/bivane/fabric/internal/network/membership"
	"github.com/bivane/fabric/internal/serving/service"
)

// The defaults of the node's settings.
const (
	DefaultInterval         = 5 * time.Minute
	DefaultHistoryRetention = 30 * 24 * time.Hour
	DefaultDeletedRetention = 7 * 24 * time.Hour
)

// MinInterval is the shortest Config.Interval.
const MinInterval = 100 * time.Millisecond

// Config has the settings of an archiver. Any other node has no store, and the durations are otherwise above 0.
type Config struct {
	// Store, which may be nil, is for the documents without a residency. ResidencyStores is indexed by labels of the node.
	Store                                        host.ObjectStore
	ResidencyStores                              map[string]host.ObjectStore
	Interval, HistoryRetention, DeletedRetention time.Duration
	// MinRewriteCount is 0, unless a test has logs uploaded again after fewer segments.
	MinRewriteCount uint64
}

// Dependencies are the parts of the node that the archive uses.
type Dependencies struct {
	Env        *host.Environment
	Links      *link.Manager
	Registry   *Registry
	Membership *membership.Membership
	Engine     *replication.Engine
	Duties     *duty.Scheduler
	Service    service.Service
	// ReadHomeShard reads the registered record of a document, linearizably.
	ReadHomeShard func(key string, done func(*wire.Record, *wire.Error))
}

// Statistics counts the work of one node.
type Statistics struct {
	// Pending describes the documents that this node has yet to upload.
	Pending duty.Statistics
	// ArchiverCount is that of the documents without a residency, and Interval the longest of any archive. IsDown is set
	// while some of this node's uploads fail.
	ArchiverCount int
	Interval      time.Duration
	IsDown        bool
	// ResidencyArchiverCounts has the number of archivers of each label that this node knows, and ArchiverCount under the empty one.
	ResidencyArchiverCounts map[string]int
	// GapCount counts the uploads that found entries gone from the log before the archive had them.
	GapCount uint64
	// WrongBucketCount counts this archiver's buckets that lack their archive.
	WrongBucketCount int
	// These count the work of an archiver.
	StoredObjectCount, StoredBytes, DeletedObjectCount, StoreErrorCount uint64
}

// Archive is one node's part of the archive.
type Archive struct {
	Uploader   *Uploader
	Reader     *Reader
	Server     *Server
	Tombstones *Tombstones

	dependencies Dependencies
	config       Config
	buckets      map[string]*bucket
	statistics   Statistics
}

// New starts the archive's duty, which is enabled while the cluster has an archiver.
func New(d Dependencies, config Config) *Archive {
	a := &Archive{dependencies: d, config: config, buckets: map[string]*bucket{}}
	a.Tombstones = &Tombstones{env: d.Env, registry: d.Registry, owned: map[string]*ownedShard{}}
	d.Env.Clock.Schedule(tombstoneRetryDelay, func() { queuedTombstones{d.Env, d.Registry}.sendBatch(nil) })
	a.Uploader = &Uploader{env: d.Env, duties: d.Duties, registry: d.Registry, statistics: &a.statistics, holdCounts: map[*replication.Replica]int{}}
	a.Uploader.minRewriteCount, a.Uploader.spoolRuns = config.MinRewriteCount, map[*replication.Replica]*spoolRun{}
	a.Uploader.spool = startSpool(a.Uploader)
	a.Reader = &Reader{env: d.Env, duties: d.Duties, registry: d.Registry, service: d.Service}
	a.Server = &Server{env: d.Env, membership: d.Membership, buckets: a.buckets, statistics: &a.statistics, spool: a.Uploader.spool}
	stores := map[string]host.ObjectStore{"": config.Store}
	maps.Copy(stores, config.ResidencyStores)
	for _, residency := range listResidencies(stores) {
		if stores[residency] != nil && d.Env.SatisfiesResidency(residency) {
			a.buckets[residency] = newBucket(a, residency, stores[residency])
			startSweeper(d, config, a.buckets[residency], &a.statistics)
		}
	}
	d.Duties.SetWorker(wire.Duty_DUTY_ARCHIVE, a.Uploader)
	// Every archiver's entry arrives at once when a cluster starts.
	reviewTimer := d.Env.Clock.NewTimer(a.ReviewClusterState)
	d.Membership.Subscribe(archiverKeyPrefix, func(*wire.ClusterEntry) { reviewTimer.RunWithin(0) })
	d.Membership.Subscribe(idKeyPrefix, func(*wire.ClusterEntry) { reviewTimer.RunWithin(0) })
	a.ReviewClusterState()
	return a
}

// ReviewClusterState must follow the finalization of the cluster version, and the removal of a node.
func (a *Archive) ReviewClusterState() {
	d := a.dependencies
	if !d.Env.ClusterVersion.IsFinalized() {
		return
	}
	var value []byte
	if len(a.buckets) > 0 {
		published := &wire.Archiver{Node: d.Env.Self, IntervalMs: max(1, a.config.Interval.Milliseconds())}
		for _, residency := range listResidencies(a.buckets) {
			published.Buckets = append(published.Buckets, &wire.ArchiverBucket{Residency: residency, MissingId: a.buckets[residency].missingID})
		}
		value = disk.Encode(published)
	}
	// An old or empty disk learns only later of the entry that an earlier boot has published.
	key := archiverKeyPrefix + d.Env.Self.Name
	if known := d.Membership.GetEntry(key); !bytes.Equal(known.GetValue(), value) && d.Membership.CheckOwnAdmission() == nil {
		d.Membership.MergeEntries(&wire.ClusterEntry{Key: key, Version: known.GetVersion() + 1, Value: value})
	}
	d.Registry.readClusterState()
	for _, residency := range listResidencies(a.buckets) {
		a.buckets[residency].handleClusterState()
	}
	d.Duties.ReviewPolicies()
	a.Tombstones.reviewArchiveIDs()
}

// GetStatistics takes time in proportion to the documents that are owned or pending.
func (a *Archive) GetStatistics() Statistics {
	statistics := a.statistics
	statistics.Pending = a.dependencies.Duties.GetStatistics(wire.Duty_DUTY_ARCHIVE)
	a.Tombstones.addPending(&statistics.Pending)
	statistics.ArchiverCount = len(a.dependencies.Registry.getSet("").archivers)
	statistics.ResidencyArchiverCounts = map[string]int{}
	for residency, set := range a.dependencies.Registry.sets {
		statistics.ResidencyArchiverCounts[residency] = len(set.archivers)
		statistics.Interval, statistics.IsDown = max(statistics.Interval, set.interval), statistics.IsDown || len(set.archivers) > 0 && set.isBlocked()
	}
	for _, own := range a.buckets {
		if own.missingID != 0 {
			statistics.WrongBucketCount++
		}
	}
	return statistics
}
