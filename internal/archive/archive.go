package archive

import (
	"bytes"
	"time"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/document/duty"
	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/link"
	"github.com/bivane/fabric/internal/network/membership"
	"github.com/bivane/fabric/internal/network/overlay"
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

// Config has the settings of an archiver. Store is nil on any other node, and the durations are otherwise above 0.
type Config struct {
	Store                                        host.ObjectStore
	Interval, HistoryRetention, DeletedRetention time.Duration
}

// Dependencies are the parts of the node that the archive uses.
type Dependencies struct {
	Env        *host.Environment
	Links      *link.Manager
	Overlay    *overlay.Overlay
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
	// ArchiverCount and Interval are those of the cluster. IsDown is set while this node's uploads fail.
	ArchiverCount int
	Interval      time.Duration
	IsDown        bool
	// GapCount counts the uploads that found entries gone from the log before the archive had them.
	GapCount uint64
	// These count the work of an archiver.
	StoredObjectCount, StoredBytes, DeletedObjectCount, StoreErrorCount uint64
}

// Archive is one node's part of the archive.
type Archive struct {
	Uploader *Uploader
	Reader   *Reader
	Server   *Server

	dependencies Dependencies
	config       Config
	archivers    *archiverSet
	tombstones   *tombstoneQueue
	statistics   Statistics
}

// New starts the archive's duty, which is enabled while the cluster has an archiver.
func New(d Dependencies, config Config) *Archive {
	a := &Archive{dependencies: d, config: config, archivers: &archiverSet{env: d.Env, links: d.Links, overlay: d.Overlay, membership: d.Membership}}
	a.tombstones = newTombstoneQueue(d.Env, a.archivers)
	a.Uploader = &Uploader{env: d.Env, duties: d.Duties, archivers: a.archivers, tombstones: a.tombstones, statistics: &a.statistics}
	a.Reader = &Reader{env: d.Env, duties: d.Duties, archivers: a.archivers, service: d.Service}
	a.Server = &Server{env: d.Env, membership: d.Membership, store: config.Store, statistics: &a.statistics}
	if config.Store != nil {
		startSweeper(d, config, a.archivers, &a.statistics)
	}
	d.Duties.SetWorker(wire.Duty_DUTY_ARCHIVE, a.Uploader)
	// Every archiver's entry arrives at once when a cluster starts.
	reviewTimer := d.Env.Clock.NewTimer(a.ReviewClusterState)
	d.Membership.Subscribe(archiverKeyPrefix, func(*wire.ClusterEntry) { reviewTimer.RunWithin(0) })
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
	if a.config.Store != nil {
		value = disk.Encode(&wire.Archiver{Node: d.Env.Self, IntervalMs: max(1, a.config.Interval.Milliseconds())})
	}
	// An old or empty disk learns only later of the entry that an earlier boot has published.
	key := archiverKeyPrefix + d.Env.Self.Name
	if known := d.Membership.GetEntry(key); !bytes.Equal(known.GetValue(), value) && d.Membership.CheckOwnAdmission() == nil {
		d.Membership.MergeEntries(&wire.ClusterEntry{Key: key, Version: known.GetVersion() + 1, Value: value})
	}
	a.archivers.update()
	d.Duties.ReviewPolicies()
}

// HandleRecord archives the tombstone of a document once its home shard has that. This node then has no replica of it.
func (a *Archive) HandleRecord(key string, record *wire.Record) {
	if record.GetConfiguration().GetDeleted() && len(a.archivers.archivers) > 0 && a.dependencies.Engine.Catalog().FindState(key) == nil {
		a.tombstones.addTombstone(key, a.tombstones.newName(record.Configuration))
	}
}

// GetStatistics takes time in proportion to the documents that are owned or pending.
func (a *Archive) GetStatistics() Statistics {
	statistics := a.statistics
	statistics.Pending = a.dependencies.Duties.GetStatistics(wire.Duty_DUTY_ARCHIVE)
	statistics.ArchiverCount, statistics.Interval, statistics.IsDown = len(a.archivers.archivers), a.archivers.interval, a.archivers.isDown
	return statistics
}
