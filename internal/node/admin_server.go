package node

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"net/http/pprof"
	"os"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/gateway/origin"
	"github.com/bivane/fabric/internal/gateway/problem"
	"github.com/bivane/fabric/internal/node/admin"
	"github.com/bivane/fabric/internal/node/adminapi"
	"github.com/bivane/fabric/internal/node/eventloop"
	"github.com/bivane/fabric/internal/node/fabric"
	"github.com/bivane/fabric/internal/security/auth"
	"github.com/bivane/fabric/web/console"
)

func (n *node) startAdminServer(context.Context) error {
	n.state.readinessRefusal.Store(refusalStarting)

	protected := http.NewServeMux()
	protected.HandleFunc("/debug/pprof/", pprof.Index)
	protected.HandleFunc("/debug/pprof/profile", pprof.Profile)
	protected.HandleFunc("/debug/pprof/symbol", pprof.Symbol)
	protected.HandleFunc("/debug/pprof/trace", pprof.Trace)
	protected.Handle("/", n.newFabricHandler())

	// Probes need no token: load balancers have none, and the replies reveal only the node's health.
	public := http.NewServeMux()
	public.Handle("GET "+admin.PathHealth, serveProbe(n.checkHealth))
	public.HandleFunc("GET "+admin.PathReady, n.serveReadiness)
	public.Handle("GET /metrics", n.requireToken(n.secrets.verifier.AuthorizeMonitoring, n.newMetricsHandler()))
	public.Handle("/", n.requireToken(n.secrets.verifier.AuthorizeCluster, protected))
	for path, action := range n.platform.AdminActions {
		public.Handle("POST "+path, n.servePlatformAction(action))
	}
	console.Register(public)

	policy, err := origin.NewPolicy(nil, n.secrets.verifier == nil)
	if err != nil {
		return err
	}
	n.adminServer.startServing(policy.Wrap(public), n.reportFailure)
	return nil
}

// findRunningFabric returns nil until the event loop runs.
func (n *node) findRunningFabric() *fabric.Fabric {
	if !n.state.hasStarted() {
		return nil
	}
	return n.fabric
}

func (n *node) requireToken(authorize func(token string) (*auth.Grant, *protocol.Error), next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		n.access.waitForConfirmation()
		grant, refusal := authorize(auth.GetBearerToken(r))
		if failure := cmp.Or(problem.FromWire(n.access.adminRefusal.Load()), refusal); failure != nil {
			problem.Write(w, failure)
			return
		}
		bound, stopWatch := n.secrets.verifier.BindRequest(r, grant, auth.Scope{})
		defer stopWatch()
		next.ServeHTTP(w, bound)
	})
}

// newFabricHandler serves the endpoints that use the event loop, and refuses them until it runs.
func (n *node) newFabricHandler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("POST "+admin.PathInitialize, serveJSON(n.initializeCluster))
	mux.Handle("GET "+admin.PathStatistics, serveJSON(n.getStatistics))
	mux.HandleFunc("POST "+admin.PathMaintenanceCall, n.serveMaintenanceCall)
	adminapi.Register(mux, n.loop, n.findRunningFabric, n.logger)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if refusal := n.state.readinessRefusal.Load(); !n.state.hasStarted() {
			problem.Write(w, problem.FromWire(refusal))
			return
		}
		if refusal := n.access.checkAdminRequest(r); refusal != nil {
			problem.Write(w, problem.FromWire(refusal))
			return
		}
		// A maintenance call may only read, which its handler finds out from the body.
		if r.Method != http.MethodPost || r.URL.Path == admin.PathMaintenanceCall || n.cookie.admitCommand(w, r) {
			mux.ServeHTTP(w, r)
		}
	})
}

func serveJSON(endpoint func(*http.Request) (any, error)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		result, err := endpoint(r)
		if err != nil {
			problem.Write(w, protocol.NewError(protocol.CodeUnavailable, "%v", err))
			return
		}
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(result)
	})
}

// servePlatformAction ignores accessState, because an action may end the emulated isolation that causes its refusals.
func (n *node) servePlatformAction(action func() error) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, refusal := n.secrets.verifier.AuthorizeCluster(auth.GetBearerToken(r)); refusal != nil {
			problem.Write(w, refusal)
			return
		}
		if err := action(); err != nil {
			problem.Write(w, protocol.NewError(protocol.CodeInvalidRequest, "%v", err))
			return
		}
		n.loop.Post(n.updateWallTime)
		w.WriteHeader(http.StatusNoContent)
	})
}

func (n *node) initializeCluster(r *http.Request) (any, error) {
	var reply admin.Initialization
	refusal, err := eventloop.Call(r.Context(), n.loop, func(done func(error)) {
		reply.Existed = n.fabric.Membership().ClusterID() != 0
		if r.URL.Query().Has(admin.ParameterRingComplete) {
			n.fabric.Initialize(done)
		} else {
			n.fabric.InitializeOnCompleteRing(done)
		}
	})
	if err != nil {
		return nil, err
	}
	if refusal == nil && !reply.Existed {
		auth.LogAction(n.logger, "init", auth.GetSubject(r.Context()), "", "address", r.RemoteAddr)
	}
	return reply, refusal
}

func (n *node) getStatistics(r *http.Request) (any, error) {
	statistics, err := eventloop.Get(r.Context(), n.loop, func() admin.Statistics {
		links := n.fabric.Links().Statistics()
		ring := n.fabric.Overlay()
		cluster := n.fabric.Membership().State()
		counts := n.fabric.Statistics()
		return admin.Statistics{
			StoredReplicas: counts.Replication.StoredReplicas, LoadedReplicas: counts.Replication.LoadedReplicas, Repairs: counts.Repairs,
			Node: n.self.Name, PID: os.Getpid(), BootID: n.env.BootID, IsJoined: ring.IsJoined(), Coordinate: ring.Coordinate(),
			KnownSites: ring.Statistics().KnownSiteCount, RemovedSites: cluster.LostSites, RemovedNodes: cluster.LostNodes,
			InterSiteBytes: links.InterSiteBytes, MaintenanceBytes: links.MaintenanceBytes,
		}
	})
	statistics.SyncCount, statistics.SyncMicroseconds = n.metrics.listSyncBuckets()
	statistics.MaxAdminConnections = n.descriptors.adminConnections
	return statistics, err
}
