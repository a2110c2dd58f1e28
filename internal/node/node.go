// Package node runs the fabric of one node on real sockets and a real disk.
package node

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"os/signal"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/bivane/fabric/internal/archive"
	"github.com/bivane/fabric/internal/format/allocation"
	"github.com/bivane/fabric/internal/format/version"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/gateway"
	"github.com/bivane/fabric/internal/gateway/capacity"
	"github.com/bivane/fabric/internal/gateway/socket"
	"github.com/bivane/fabric/internal/gateway/yjs/pending"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/host/nonblocking"
	"github.com/bivane/fabric/internal/network/overlay"
	"github.com/bivane/fabric/internal/network/revocation"
	"github.com/bivane/fabric/internal/network/transport"
	"github.com/bivane/fabric/internal/node/config"
	"github.com/bivane/fabric/internal/node/eventloop"
	"github.com/bivane/fabric/internal/node/fabric"
	"github.com/bivane/fabric/internal/node/processors"
	"github.com/bivane/fabric/internal/placement"
	"github.com/bivane/fabric/internal/security/pki"
	"github.com/bivane/fabric/internal/serving/mailbox"
	"github.com/bivane/fabric/internal/storage"
)

// maxIdleWorkerCount covers the gateway's tasks that wait for a commit at the same time, on a node that is not busy.
const maxIdleWorkerCount = 32

// errSuperseded ends a process that must start again, because the cluster has seen a later start of its node.
var errSuperseded = errors.New("data_dir is older than the last start of this node, so the process starts again")

// node holds the parts of a running node. Only the event loop uses env and fabric.
type node struct {
	config      *config.Config
	self        *wire.Node
	logger      *slog.Logger
	logLevel    *slog.LevelVar
	secrets     *secrets
	metrics     *metrics
	descriptors descriptorBudget
	platform    Platform
	archive     archive.Config

	loop       *eventloop.Loop
	gate       *capacity.Gate
	turn       socket.Turn
	store      *storage.Store
	memory     *memoryBudget
	idleMemory idleMemoryReleaser
	transport  *transport.Transport
	env        *host.Environment
	fabric     *fabric.Fabric
	gateway    *gateway.Gateway
	state      publishedState
	access     accessState
	cookie     adminCookie
	bulkAudit  bulkAudit

	clientServer, adminServer *httpServer
	isStopping                atomic.Bool
	// yjsQueue is set once gateway exists and the queue has the updates that the last process has saved.
	yjsQueue atomic.Pointer[pending.Queue]
	// yjsFileMutex orders the calls of saveYjsUpdates. hasSavedYjsFile is set once one has written every unwritten entry.
	yjsFileMutex    sync.Mutex
	hasSavedYjsFile bool
	// storeCtx ends when the node has failed, after which a call that reaches the store may never return.
	storeCtx context.Context
	// failures receives the errors after which the node cannot continue.
	failures chan error
}

// Run runs a node until ctx ends, and then stops it gracefully. After an error the process must
// end, because Run leaves its sockets and files open. NeedsNewProcess tells whether a new one serves again.
func Run(ctx context.Context, config *config.Config, loadPlatform PlatformLoader, logOutput io.Writer) error {
	logLevel := &slog.LevelVar{}
	logger := newLogger(logOutput, config, logLevel)
	defer logger.Flush()
	n := &node{config: config, logger: logger.Logger, logLevel: logLevel, loop: eventloop.New(nonblocking.NewAlarm), metrics: newMetrics(), failures: make(chan error, 1)}
	n.memory = startMemoryBudget(n.loop.Admission(), config.GetRuntimeBytes())
	n.state.healthChanges = make(chan struct{}, 1)
	n.state.clientRefusal.Store(refusalStarting)
	n.metrics.addCounter("bivane_dropped_log_lines_total", "Log lines that a slow or absent reader did not get.", logger.CountDroppedLines)
	storeCtx, cancelStoreCalls := context.WithCancel(context.Background())
	defer cancelStoreCalls()
	n.storeCtx = storeCtx
	stopped := make(chan error, 1)
	// A store operation that fails never returns, so this goroutine only waits for the outcome.
	go n.endBootOnDamage(func() { stopped <- n.serveUntil(ctx, loadPlatform) })
	select {
	case err := <-stopped:
		return err
	case err := <-n.failures:
		logger.Error("the node stops serving", "error", err)
		cancelStoreCalls()
		if errors.Is(err, storage.ErrDiskFull) && n.yjsQueue.Load() != nil {
			n.saveYjsUpdatesAfterFailure()
		}
		return err
	}
}

// NeedsNewProcess reports whether the node serves again without an operator after Run has returned err.
func NeedsNewProcess(err error) bool {
	_, isDamage := errors.AsType[*host.DamageError](err)
	return isDamage || errors.Is(err, storage.ErrDiskFull) || errors.Is(err, errSuperseded)
}

func (n *node) reportFailure(err error) {
	select {
	case n.failures <- err:
	default:
	}
}

func (n *node) serveUntil(ctx context.Context, loadPlatform PlatformLoader) error {
	// The handler is installed first and stays installed, because the default action of SIGHUP would end
	// a node that is starting, waiting for disk space or stopping.
	reloadRequests := make(chan os.Signal, 1)
	signal.Notify(reloadRequests, syscall.SIGHUP)
	setPlatform := func(context.Context) (err error) {
		n.platform, err = loadPlatform(n.config, n.self)
		n.secrets.tokenClock.getWallTime = n.platform.GetWallTime
		return err
	}
	startedAt := time.Now()
	var storeDuration, replicasDuration time.Duration
	for _, step := range []func(context.Context) error{
		n.readDescriptorLimit, n.loadIdentity, n.openArchive, n.bindPorts, setPlatform, n.startAdminServer,
		measureStep(n.openStore, &storeDuration), n.loadAdminCookie, measureStep(n.startFabric, &replicasDuration), n.startGateway,
	} {
		if err := step(ctx); ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
	}
	n.logger.Info("node started", "version", version.Get(), "failure_domain", n.self.FailureDomain,
		"peer_address", n.self.Address, "client_url", n.config.ClientAdvertise, "admin_url", n.config.AdminAdvertise,
		"max_connections", n.getMaxWebSockets(),
		"start_ms", time.Since(startedAt).Milliseconds(), "store_ms", storeDuration.Milliseconds(), "replicas_ms", replicasDuration.Milliseconds())
	go processors.Scale(func() time.Duration { return n.loop.Admission().GetDelay(admission.Read) })
	n.runPeriodicTasks(ctx, reloadRequests)
	n.stopGracefully()
	return nil
}

// measureStep returns a step of the start that runs step, and stores how long it took in duration.
func measureStep(step func(context.Context) error, duration *time.Duration) func(context.Context) error {
	return func(ctx context.Context) error {
		startedAt := time.Now()
		err := step(ctx)
		*duration = time.Since(startedAt)
		return err
	}
}

func (n *node) loadIdentity(context.Context) (err error) {
	if n.secrets, err = loadSecrets(n.config); err != nil {
		return err
	}
	site := n.secrets.credentials.Site()
	n.self = &wire.Node{
		Name: n.secrets.credentials.Node(), Site: site,
		FailureDomain: cmp.Or(n.config.FailureDomain, site), Address: n.config.PeerAdvertise,
	}
	n.logger = n.logger.With("node", n.self.Name)
	n.secrets.verifier.SetLogger(n.logger)
	return nil
}

func (n *node) bindPorts(ctx context.Context) (err error) {
	// These ports stay closed until the event loop runs, so that peers and clients fail over while a slow store opens.
	for _, port := range []struct{ key, address string }{{"peer_listen", n.config.PeerListen}, {"client_listen", n.config.ClientListen}} {
		probe, err := listenWhenFree(ctx, net.ListenConfig{}, port.address)
		if err != nil {
			return fmt.Errorf("%s: %w", port.key, err)
		}
		probe.Close()
	}
	n.adminServer, err = n.listenHTTP("admin_listen", n.config.AdminListen, n.config.HasAdminTLS(), socket.ListenerConfig{
		MaxConnections: n.descriptors.adminConnections,
	})
	return err
}

func (n *node) startFabric(ctx context.Context) (err error) {
	n.transport = transport.New(n.buildTransportConfig())
	var seed [32]byte
	cryptorand.Read(seed[:])
	n.env = &host.Environment{
		Labels: slices.Compact(slices.Sorted(slices.Values(n.config.Labels))),
		Self:   n.self, Clock: n.loop.Clock(), Admission: n.loop.Admission(), Random: rand.New(rand.NewChaCha8(seed)),
		Network: n.transport, Disk: host.NewDisk(n.store, n.loop.Clock()), Logger: n.logger,
		Signer:  pki.Signer{Credentials: n.secrets.credentials, Authority: n.platform.Authority},
		Restart: func() { n.reportFailure(errSuperseded) }, RaiseDiskFormat: n.raiseDiskFormat,
		RunBlocking: func(work, done func()) {
			go func() {
				work()
				n.loop.Admission().Post(admission.Read, done)
			}()
		},
		RunBeside: func(foreground, background func()) {
			var group sync.WaitGroup
			defer group.Wait()
			group.Go(background)
			foreground()
		},
		Allocate: func(capacityBytes int, done func([]byte)) {
			go func() {
				buffer := allocation.MakeSlice[byte](capacityBytes)
				n.loop.Admission().Post(admission.Control, func() { done(buffer) })
			}()
		},
	}
	if n.env.NetworkWarning = n.platform.NetworkWarning; n.env.NetworkWarning != "" {
		n.logger.Warn(n.env.NetworkWarning)
	}
	n.secrets.clusterVersion.Store(&n.env.ClusterVersion)
	n.env.BootID = n.env.NewID()
	n.env.Clock.SetNow(n.loop.Now())
	n.updateWallTime()
	n.fabric = fabric.New(n.env, n.buildFabricConfig())
	if label := n.fabric.FindMissingLabel(); label != "" {
		return fmt.Errorf("labels lacks %q, and the node has replicas or unarchived changes with that residency: start it with the label, and drain it first", label)
	}
	n.fabric.Operations().SetSettings(n.config.ListSharedSettings())
	// A removal must wait until startGateway has read the queue.
	n.fabric.Operations().SetQueueCounter(func() int { return 1 })
	n.gate = capacity.NewGate(n.loop.Admission())
	n.gate.Tasks.MaxIdleCount = maxIdleWorkerCount
	n.clientServer, err = n.listenHTTP("client_listen", n.config.ClientListen, n.config.HasClientTLS(), socket.ListenerConfig{
		MaxConnections: n.descriptors.clientConnections, Gate: n.gate,
		OnCountChange: func(delta int) { n.transport.AdjustConnectionLimit(-delta) },
	})
	if err != nil {
		return err
	}
	// Links keep alive the connections that need it, so an idle one sends no packets.
	peerListener, err := listenWhenFree(ctx, net.ListenConfig{KeepAlive: -1}, n.config.PeerListen)
	if err != nil {
		return fmt.Errorf("peer_listen: %w", err)
	}
	n.trackTokenRequirements()
	n.startConfirmation()
	n.transport.Start(n.platform.WrapListener(peerListener), n.fabric.Connections())
	n.loop.AnswerUnread, n.turn.OnWrite = n.transport.AnswerUnread, n.loop.Admission().NoteStep
	go n.endBootOnDamage(func() { n.loop.Run(n.turn.Begin, n.endTurn) })
	return nil
}

func (n *node) endTurn() {
	n.fabric.Flush()
	if n.platform.OnTurnEnd != nil {
		n.platform.OnTurnEnd()
	}
	n.publishState()
	n.turn.End()
}

func (n *node) buildTransportConfig() transport.Config {
	return transport.Config{
		Credentials: n.secrets.credentials,
		Now:         n.loop.Now, Logger: n.logger, Admission: n.loop.Admission(), OnTunnel: n.acceptTunnel,
		Dial: n.platform.Dial, LookupHost: n.platform.LookupHost, MaxInboundHandshakes: n.descriptors.peerHandshakes,
		MaxConnections: n.descriptors.peerConnections + n.descriptors.clientConnections,
	}
}

func (n *node) buildFabricConfig() fabric.Config {
	var revocations revocation.Observer
	if n.secrets.verifier != nil {
		revocations = n.secrets.verifier
	}
	return fabric.Config{
		Revocations: revocations,
		Overlay: overlay.Config{
			Seeds: n.config.Seeds, ClientURL: n.config.ClientAdvertise, AdminURL: n.config.AdminAdvertise,
		},
		Placement:              placement.Config{Policy: n.platform.PlacementPolicy},
		Observer:               n.platform.Observer,
		ReplicaCount:           n.config.Replicas,
		TransferBytesPerSecond: n.config.GetTransferBytesPerSecond(),
		MaxReplicas:            n.config.MaxReplicas,
		UpgradeNodes:           n.config.UpgradeNodes,
		Archive:                n.archive,
	}
}

func (n *node) startGateway(context.Context) error {
	queue, err := n.openYjsQueue()
	if err != nil {
		return err
	}
	n.gateway, err = gateway.New(gateway.Config{
		Service: &mailbox.Service{
			Fabric: n.fabric.Service(), Admission: n.loop.Admission(), Now: n.loop.Now, ObserveAck: n.metrics.ackLatency.Observe,
		},
		Site: n.self.Site, Node: n.self.Name, Sites: &n.state.sites, Turn: &n.turn, Gate: n.gate,
		IsSpilled:   n.fabric.Offload().IsSpilled,
		CheckAccess: n.access.clientRefusal.Load, CheckHealth: n.state.clientRefusal.Load, HealthChanges: n.state.healthChanges,
		Watcher:          standbyWatcher{n},
		IsSlowerThanSite: n.state.isSlowerThanSite.Load,
		IsRecovering:     func() bool { return n.state.readinessRefusal.Load() == refusalRecovering },
		Verifier:         n.secrets.verifier, AllowedOrigins: n.config.AllowedOrigins,
		Limits: socket.Limits{MaxConnections: n.getMaxWebSockets(), MaxSockets: n.descriptors.clientConnections, MessagesPerSecond: n.config.MessagesPerSecond},
		Logger: n.logger, Registerer: n.metrics.registry, YjsQueue: queue, ProxyNetwork: proxyNetwork{n}, ClusterVersion: &n.env.ClusterVersion,
	})
	if err != nil {
		return fmt.Errorf("allowed_origins: %w", err)
	}
	n.yjsQueue.Store(queue)
	n.loop.Post(func() { n.fabric.Operations().SetQueueCounter(n.gateway.CountUnstoredConnections) })
	n.loop.Post(func() { n.fabric.Standbys().OnWarning = n.gateway.WarnStandbys })
	n.clientServer.startServing(n.gateway, n.reportFailure)
	return nil
}
