package node

import (
	"cmp"
	"fmt"
	"net/http"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/gateway/problem"
)

// maxHealthyTurnDuration is how long a turn may run before the node asks to be restarted.
const maxHealthyTurnDuration = 30 * time.Second

func serveProbe(check func() *wire.Error) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if refusal := check(); refusal != nil {
			problem.Write(w, problem.FromWire(refusal))
			return
		}
		fmt.Fprintln(w, "ok")
	})
}

// checkHealth returns why the node needs a restart, or nil.
func (n *node) checkHealth() *wire.Error {
	if duration := n.turn.Duration(); duration > maxHealthyTurnDuration {
		return wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "the event loop has been blocked for %v", duration.Round(time.Second))
	}
	return nil
}

// checkLocalFaults adds to checkHealth what a restart would not repair.
func (n *node) checkLocalFaults() *wire.Error {
	return cmp.Or(n.checkHealth(), n.secrets.tokenClock.checkOffset())
}

// serveReadiness lets a load balancer keep a node whose replicas are recovering, because it still routes.
func (n *node) serveReadiness(w http.ResponseWriter, request *http.Request) {
	check := n.checkReadiness
	if request.URL.Query().Get("exclude") == "recovery" && n.state.readinessRefusal.Load() == refusalRecovering && !n.isStopping.Load() {
		check = n.checkLocalFaults
	}
	serveProbe(check).ServeHTTP(w, request)
}

// checkReadiness returns why the node does not take its full part in the cluster, or nil.
func (n *node) checkReadiness() *wire.Error {
	refusal := n.state.readinessRefusal.Load()
	peerRefusal, _ := n.state.peerRefusal.Load().(string)
	switch {
	case n.isStopping.Load():
		return refusalStopping
	case refusal == nil:
		return n.checkLocalFaults()
	case refusal == refusalRecovering:
		return n.state.recoveryProgress.Load()
	case peerRefusal != "":
		return wire.NewError(refusal.Code, "%s", peerRefusal)
	default:
		return refusal
	}
}
