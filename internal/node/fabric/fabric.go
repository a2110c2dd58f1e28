// Package fabric composes the protocol packages into the state machine of one node.
//
// A host runs it in turns: it sets the clock, delivers a batch of events, runs the timers, and calls
// Flush. The node package does so on real sockets and disks, and the simulation package from a seed.
package fabric

import (
	"cmp"
	"time"

	"github.com/bivane/fabric/internal/archive"
	"github.com/bivane/fabric/internal/consensus/migration"
	"github.com/bivane/fabric/internal/consensus/recovery"
	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/directory"
	"github.com/bivane/fabric/internal/directory/bootstrap"
	"github.com/bivane/fabric/internal/directory/listing"
	"github.com/bivane/fabric/internal/directory/naming"
	"github.com/bivane/fabric/internal/document/duty"
	"github.com/bivane/fabric/internal/format/version"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/link"
	"github.com/bivane/fabric/internal/network/membership"
	"github.com/bivane/fabric/internal/network/overlay"
	"github.com/bivane/fabric/internal/network/peerclock"
	"github.com/bivane/fabric/internal/network/revocation"
	"github.com/bivane/fabric/internal/operations"
	"github.com/bivane/fabric/internal/operations/maintenance"
	"github.com/bivane/fabric/internal/placement"
	"github.com/bivane/fabric/internal/placement/repair"
	"github.com/bivane/fabric/internal/placement/residency"
	"github.com/bivane/fabric/internal/serving/cache"
	"github.com/bivane/fabric/internal/serving/offload"
	"github.com/bivane/fabric/internal/serving/routing"
	"github.com/bivane/fabric/internal/serving/service"
	"github.com/bivane/fabric/internal/serving/session"
	"github.com/bivane/fabric/internal/serving/standby"
	"github.com/bivane/fabric/internal/upgrade"
)

const (
	defaultReplicaCount = 3
	// DefaultMaxReplicas is the default of Config.MaxReplicas.
	DefaultMaxReplicas = 1_000_000
)

// Config configures a node's fabric. Zero values are the defaults.
type Config struct {
	Overlay   overlay.Config
	Placement placement.Config
	// ReplicaCount is the number of voters of a document, 3 or 5.
	ReplicaCount           int
	TransferBytesPerSecond int
	// MaxReplicas is the number of stored replicas at which the node is full.
	MaxReplicas int
	// UpgradeNodes names every node of a cluster that comes from disk format 2.
	UpgradeNodes []string
	// InitialShards restricts the home shards that Initialize creates. It is for simulations.
	InitialShards []int
	// EvictionCount is for replication.Engine.SetEvictionCount.
	EvictionCount int
	// StartsUnfinalized makes Initialize create a cluster that is in the middle of an upgrade. It is for simulations.
	StartsUnfinalized bool
	Observer          Observer
	Archive           archive.Config
	// Revocations is nil at a node without token keys.
	Revocations revocation.Observer
}

// The causes that Observer.OnOwnership reports.
const (
	CauseCreated  = "created"
	CauseReopened = "reopened"
	CauseMove     = "move"
	CauseFailover = "failover"
)

// Observer holds optional callbacks, which run on the event loop.
type Observer struct {
	OnElected func(key string, groupID, replicaID, term uint64)
	// OnApplied receives the configuration that is in force before the entry.
	OnApplied   func(key string, configuration *wire.Configuration, replicaID uint64, entry *wire.Entry)
	OnOwnership func(key string, record *wire.Record, cause, previousSite string)
}

// Statistics holds the counts of a node's protocol packages.
type Statistics struct {
	Replication        replication.Statistics
	Routing            routing.Statistics
	Migration          migration.Statistics
	Cache              cache.Statistics
	Sessions           int
	Repairs, Failovers uint64
	// Moves counts the documents that moved here from another site, and Reversals the moves that
	// this node planned back toward a previous site.
	Moves, Reversals uint64
	SpillShare       float64
}

// Fabric is the state machine of one node.
type Fabric struct {
	env    *host.Environment
	config Config

	links       *link.Manager
	overlay     *overlay.Overlay
	membership  *membership.Membership
	revocations *revocation.Registry
	engine      *replication.Engine
	recovery    *recovery.Recovery
	migrator    *migration.Migrator
	router      *routing.Router
	sessions    *session.Manager
	names       *naming.Generator
	placer      *placement.Placer
	offload     *offload.Controller
	directory   *directory.Directory
	repairer    *repair.Repairer
	initializer *bootstrap.Initializer
	upgrade     *upgrade.Barrier
	maintenance *maintenance.Executor
	operations  *operations.Manager
	duties      *duty.Scheduler
	standbys    *standby.Watcher
	querier     *listing.Querier
	summaries   *listing.Server
	archive     *archive.Archive
	tunnels     tunnelChecks

	// health is the state of each peer that the protocol packages last heard of.
	health        map[*link.Peer]peerHealth
	failoverCount uint64
	moveCount     uint64
	isDiskLow     bool
	isHalted      bool

	seenClusterVersion version.Cluster
}

// wiring implements the Handler interfaces of the protocol packages without exporting their methods.
type wiring struct{ *Fabric }

// New starts a node from the contents of its store.
func New(env *host.Environment, config Config) *Fabric {
	config.ReplicaCount = cmp.Or(config.ReplicaCount, defaultReplicaCount)
	config.MaxReplicas = cmp.Or(config.MaxReplicas, DefaultMaxReplicas)
	f := &Fabric{env: env, config: config, health: map[*link.Peer]peerHealth{}}
	handler := wiring{f}
	f.links = link.NewManager(env, handler)
	f.overlay = overlay.New(env, f.links, config.Overlay, handler)
	f.membership = membership.New(env, f.links, f.overlay, handler.handleMembershipChange)
	wasFormat2 := upgrade.MigrateClusterState(env, f.overlay, f.membership)
	f.membership.Start()
	f.revocations = revocation.NewRegistry(env, f.links, f.overlay, config.Revocations)
	archives := archive.NewRegistry(env, f.links, f.overlay, f.membership)
	f.engine = replication.NewEngine(env, f.links, handler, handler)
	f.engine.SetEvictionCount(config.EvictionCount)
	f.recovery = recovery.New(env, f.links, f.membership, f.engine, handler)
	f.migrator = migration.New(env, f.links, f.engine, migration.Config{BytesPerSecond: config.TransferBytesPerSecond}, handler)
	f.router = routing.NewRouter(env, f.links, f.overlay, f.engine, handler)
	f.sessions = session.NewManager(env, f.links, f.overlay, f.router, handler)
	f.standbys = standby.NewWatcher(env, f.links, f.overlay, f.engine)
	f.tunnels.env = env
	labels := residency.NewRegistry(env, f.links, f.membership)
	f.placer = placement.New(env, f.links, f.overlay, f.migrator, labels, f.sessions, config.Placement, config.ReplicaCount)
	f.offload = offload.New(env, f.overlay, handler)
	f.directory = directory.New(env, f.links, f.engine, f.router, f.placer.ChooseInitialMembers, f.membership.IsLost)
	f.names = &naming.Generator{Env: env, Overlay: f.overlay, Engine: f.engine, PrepareRoute: f.sessions.PrepareRoute}
	f.upgrade = &upgrade.Barrier{
		Env: env, Links: f.links, Overlay: f.overlay, Membership: f.membership, Directory: f.directory, Recovery: f.recovery,
		NodeNames: config.UpgradeNodes,
	}
	f.upgrade.Start(wasFormat2)
	f.repairer = repair.New(repair.Dependencies{
		Env: env, Links: f.links, Overlay: f.overlay, Membership: f.membership, Directory: f.directory,
		Engine: f.engine, Recovery: f.recovery, Router: f.router, Migrator: f.migrator, Placer: f.placer, ReplicaCount: config.ReplicaCount,
		IsRestoring: f.isRestoring,
	})
	f.maintenance = &maintenance.Executor{
		Env: env, Links: f.links, Overlay: f.overlay, Membership: f.membership,
		Engine: f.engine, Router: f.router, Cache: f.sessions.Cache(), Directory: f.directory, Placer: f.placer,
	}
	f.operations = operations.NewManager(operations.Dependencies{
		Env: env, Links: f.links, Overlay: f.overlay, Membership: f.membership, Engine: f.engine,
		Migrator: f.migrator, Sessions: f.sessions, Repairer: f.repairer, Directory: f.directory, ShardIndexes: config.InitialShards,
	})
	f.initializer = &bootstrap.Initializer{
		Env: env, Overlay: f.overlay, Membership: f.membership, Migrator: f.migrator, Placer: f.placer,
		Directory: f.directory, ReplicaCount: config.ReplicaCount, ShardIndexes: config.InitialShards,
		StartsUnfinalized: config.StartsUnfinalized,
	}
	f.duties = duty.NewScheduler(env, f.engine, func() bool { return f.isDiskLow })
	forListing := listing.Dependencies{
		Env: env, Links: f.links, Router: f.router, Directory: f.directory, ShardIndexes: config.InitialShards, CheckShard: f.maintenance.CheckListing,
		SubmitToShard: f.sessions.SubmitToShard,
	}
	f.querier, f.summaries = listing.NewQuerier(forListing), listing.NewServer(forListing)
	f.duties.SetWorker(wire.Duty_DUTY_FEED, listing.NewPublisher(forListing, f.engine))
	f.archive = archive.New(archive.Dependencies{
		Env: env, Links: f.links, Registry: archives, Membership: f.membership, Engine: f.engine, Duties: f.duties, Service: f.sessions,
		ReadHomeShard: f.directory.ReadHomeShard,
	}, config.Archive)
	peerclock.StartAgreement(env, f.links, f.HasFullClockSample)
	f.initializer.Resume()
	f.directory.FindForgottenReplicas(config.InitialShards)
	f.directory.FollowRevivals(f.recovery.ResumeSurveys)
	return f
}

// Flush ends a turn: it finishes the local work, sends one frame to each peer, and commits the writes.
func (f *Fabric) Flush() {
	for hasWork := true; hasWork; {
		f.env.Clock.RunTimers()
		hasWork = f.links.DeliverLocal() || f.engine.Flush() || f.recovery.Flush()
	}
	if f.isHalted {
		return
	}
	f.updateLocalState()
	f.env.Disk.Flush()
	f.links.Flush()
}

func (f *Fabric) updateLocalState() {
	f.links.SetRecovering(f.engine.Statistics().RecoveringReplicas > 0)
	f.overlay.SetFull(f.isFull())
	f.overlay.SetDiskSpace(f.describeDiskSpace())
	if current := f.env.ClusterVersion.GetCluster(); current > max(f.seenClusterVersion, version.MinCluster) {
		f.seenClusterVersion = current
		f.env.Clock.Schedule(host.NextTurnDelay, f.handleFinalization)
	}
}

// handleFinalization starts what has waited for a higher cluster version.
func (f *Fabric) handleFinalization() {
	f.duties.ReviewPolicies()
	f.archive.ReviewClusterState()
	f.migrator.GuardOwnedShards()
}

func (f *Fabric) isFull() bool { return f.isDiskLow || f.hasMaxReplicas() }

// hasMaxReplicas includes the dormant replicas, because a node cannot refuse to start one whose group is chosen.
// The catalog is resident, so a node with little memory has fewer than Config.MaxReplicas. The other half is for open documents.
func (f *Fabric) hasMaxReplicas() bool {
	counts := f.engine.Catalog().GetCounts()
	return counts.Active+counts.DormantKeys >= f.config.MaxReplicas || f.engine.Catalog().GetResidentBytes() >= f.env.Admission.GetCapacityBytes()/2
}

// Offload returns the rule by which the node leaves new work to other sites.
func (f *Fabric) Offload() *offload.Controller { return f.offload }

// MeasureClockOffset compares the node's wall clock with those of its peers.
func (f *Fabric) MeasureClockOffset(done func(offset, medianOffset time.Duration)) {
	peerclock.MeasureOffsets(f.env, f.links, done)
}

// HasFullClockSample reports whether the node has the links for a complete MeasureClockOffset.
func (f *Fabric) HasFullClockSample() bool {
	return f.overlay.IsJoined() && peerclock.HasFullSample(f.links, len(f.overlay.KnownSites()))
}

// FetchClusterState calls onReceived, perhaps several times, once the node has the cluster state of another site.
func (f *Fabric) FetchClusterState(onReceived func()) {
	peerclock.CallPeers(f.env, f.links, onReceived)
}

// SetDiskLow makes the node refuse new replicas while its disk is nearly full.
func (f *Fabric) SetDiskLow(isLow bool) { f.isDiskLow = isLow }

// SetSpareDiskBytes records the free space above the low-disk threshold. The disk is low if spareBytes is negative.
func (f *Fabric) SetSpareDiskBytes(spareBytes int64) {
	f.SetDiskLow(spareBytes < 0)
	f.migrator.SetSpareDiskBytes(spareBytes)
}

// SetDiskSpace records a measurement of the disk.
func (f *Fabric) SetDiskSpace(space host.DiskSpace) {
	previous := f.links.Self().GetDiskPressure()
	pressure := space.GetPressure(previous)
	if pressure > previous && (previous == host.PressureNone || pressure >= host.PressureExhausted) {
		f.env.Logger.Warn("waiting for free disk space: documents leave this node or stop growing on it, the largest first",
			"free_bytes", space.FreeBytes, "reserve_bytes", space.ReserveBytes, "pressure", pressure)
	}
	f.links.SetDiskPressure(pressure)
	f.SetSpareDiskBytes(space.GetSpareBytes())
	f.SetDiskLow(pressure != host.PressureNone)
}

func (f *Fabric) describeDiskSpace() overlay.DiskSpace {
	switch {
	case f.links.Self().GetDiskPressure() >= host.PressureExhausted:
		return overlay.SpaceExhausted
	case f.isDiskLow:
		return overlay.SpaceLow
	default:
		return overlay.SpaceAmple
	}
}

// Initialize creates the cluster unless it exists.
func (f *Fabric) Initialize(done func(error)) { f.initializer.Initialize(done) }

// InitializeOnCompleteRing is Initialize after every running node has joined the ring.
func (f *Fabric) InitializeOnCompleteRing(done func(error)) {
	f.initializer.InitializeOnCompleteRing(done)
}

// IsReady reports whether the node has joined an initialized cluster that accepts it.
func (f *Fabric) IsReady() bool {
	return f.overlay.IsJoined() && f.membership.ClusterID() != 0 && f.membership.CheckOwnAdmission() == nil
}

// TakeCensus counts the groups of the node. It is safe to stop while AtRiskGroups is 0.
func (f *Fabric) TakeCensus(done func(repair.Census)) { f.repairer.TakeCensus(done) }

// HandOver gives up every group that the node owns and takes no new replica, before a planned stop.
// It is complete when Statistics().Replication.OwnedGroups is 0.
func (f *Fabric) HandOver() {
	f.HandOverRoutes()
	f.engine.Stop()
}

// Halt is the last step of a planned stop, which lets the next boot serve at once. After its last write
// the node commits and sends nothing. done runs when that write is durable.
func (f *Fabric) Halt(done func()) {
	f.recovery.DistributeStopToken(func(stop *wire.CleanStop) {
		f.recovery.WriteCleanStop(stop)
		f.env.Disk.AfterSync(done)
		f.env.Disk.Flush()
		f.isHalted = true
	})
}

// HandOverRoutes gives the current routes to the site's other nodes. Repeat it just before the stop.
func (f *Fabric) HandOverRoutes() { f.sessions.HandOverRoutes() }

// Statistics returns the current counts.
func (f *Fabric) Statistics() Statistics {
	return Statistics{
		Replication: f.engine.Statistics(), Routing: f.router.Statistics(), Migration: f.migrator.Statistics(),
		Sessions: f.sessions.SessionCount(), Repairs: f.repairer.CompletedCount(), Failovers: f.failoverCount,
		SpillShare: f.offload.GetShare(), Cache: f.sessions.Cache().Statistics(), Moves: f.moveCount, Reversals: f.placer.ReversalCount(),
	}
}

// Connections returns the receiver of the transport's events.
func (f *Fabric) Connections() host.ConnectionHandler { return f.links }

// Service returns the clients' entry point, for use on the event loop.
func (f *Fabric) Service() service.Service { return entryPoint{f.sessions, f} }

// entryPoint passes each request of the gateway to the package that takes it to the owner.
type entryPoint struct {
	service.Service
	fabric *Fabric
}

// Submit implements service.Service.
func (p entryPoint) Submit(documentID string, request *wire.Request, done func(*wire.Response)) {
	switch env := p.fabric.env; {
	case (request.GetHistoryRead() != nil || request.GetRestore().GetIsCopy()) && !env.ClusterVersion.IsFinalized():
		failure := cmp.Or(wiring{p.fabric}.CheckClusterVersion(),
			wire.NewError(wire.ErrorCode_ERROR_CODE_UPGRADE_PENDING, "%v", env.ClusterVersion.CheckFeature("reading or copying a version")))
		env.Clock.Schedule(0, func() { done(&wire.Response{Error: failure}) })
	case request.GetRevoke() != nil:
		p.fabric.revocations.Revoke(request.GetRevoke(), documentID, request.Tenant, func(failure *wire.Error) { done(&wire.Response{Error: failure}) })
	case request.GetHistoryRead() != nil:
		p.fabric.archive.Reader.ReadHistory(documentID, request, done)
	default:
		p.Service.Submit(documentID, request, done)
	}
}

// Archive returns the node's part of the archive.
func (f *Fabric) Archive() *archive.Archive { return f.archive }

// Links returns the node's links.
func (f *Fabric) Links() *link.Manager { return f.links }

// Overlay returns the node's overlay.
func (f *Fabric) Overlay() *overlay.Overlay { return f.overlay }

// Membership returns the cluster-wide state.
func (f *Fabric) Membership() *membership.Membership { return f.membership }

// Revocations returns the revocations of tokens.
func (f *Fabric) Revocations() *revocation.Registry { return f.revocations }

// Operations returns the entry point of operators' commands.
func (f *Fabric) Operations() *operations.Manager { return f.operations }

// Engine returns the node's replicas.
func (f *Fabric) Engine() *replication.Engine { return f.engine }

// Duties returns the scheduler of the work that follows each change of a document.
func (f *Fabric) Duties() *duty.Scheduler { return f.duties }

// Recovery returns the recovery of the node's replicas.
func (f *Fabric) Recovery() *recovery.Recovery { return f.recovery }

// Maintenance returns the entry point of backup, restore and revival.
func (f *Fabric) Maintenance() *maintenance.Executor { return f.maintenance }

// Migrator returns the driver of the node's moves.
func (f *Fabric) Migrator() *migration.Migrator { return f.migrator }

// Standbys returns the watcher of the nodes for which clients have standby connections here.
func (f *Fabric) Standbys() *standby.Watcher { return f.standbys }
