package node

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/gateway/problem"
)

// maxHealthyTurnDuration is how long a turn may run before the node asks to be restarted.
const maxHealthyTurnDuration = 30 * time.Second

// The values of the exclude parameter of /readyz.
const conditionRecovery, conditionOverload = "recovery", "overload"

var refusalOverloaded = wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "the node is overloaded: requests wait for CPU or memory")

var refusalNoTokenKeys = wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "the node refuses every token, because no file in token_key_files has a key")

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
		return wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"the event loop has made no progress for %v: it is blocked, or the process was not running", duration.Round(time.Second))
	}
	return nil
}

// serveReadiness lets a load balancer exclude the conditions in which a node still serves clients.
func (n *node) serveReadiness(w http.ResponseWriter, request *http.Request) {
	excluded := request.URL.Query()["exclude"]
	for _, name := range excluded {
		if name != conditionRecovery && name != conditionOverload {
			problem.Write(w, protocol.NewError(protocol.CodeInvalidRequest, "exclude is %q; expected %s or %s", name, conditionRecovery, conditionOverload))
			return
		}
	}
	serveProbe(func() *wire.Error { return n.checkReadiness(excluded...) }).ServeHTTP(w, request)
}

// checkReadiness returns why the node does not take its full part in the cluster, or nil.
func (n *node) checkReadiness(excluded ...string) *wire.Error {
	refusal := n.state.readinessRefusal.Load()
	if refusal == refusalRecovering && slices.Contains(excluded, conditionRecovery) {
		refusal = nil
	}
	peerRefusal, _ := n.state.peerRefusal.Load().(string)
	switch {
	case n.isStopping.Load():
		return refusalStopping
	case refusal == nil && n.secrets.verifier.LacksKeys():
		return refusalNoTokenKeys
	case refusal == nil:
		// A load balancer has no better node for a site that is slow as a whole.
		if !slices.Contains(excluded, conditionOverload) {
			if refusal = n.state.siteFault.Load(); refusal == nil && n.loop.Admission().IsOverloaded() {
				refusal = refusalOverloaded
			}
		}
		return cmp.Or(n.checkHealth(), n.secrets.tokenClock.checkOffset(), refusal)
	case refusal == refusalRecovering:
		return n.state.recoveryProgress.Load()
	case peerRefusal != "":
		return wire.NewError(refusal.Code, "%s", peerRefusal)
	default:
		return refusal
	}
}
