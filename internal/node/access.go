package node

import (
	"context"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/link"
	"github.com/bivane/fabric/internal/node/admin"
)

const (
	// confirmationInterval separates the attempts of a starting node to hear from another site.
	confirmationInterval = 50 * time.Millisecond
	// clockSampleTimeout is how long it waits for further sites, because its nearest may have the same wrong time.
	clockSampleTimeout = 1500 * time.Millisecond
	// confirmationTimeout is how long after its start a node delays admin requests for that. A node that then
	// reaches no other site has only its own clock and cluster state, and its operator needs the admin port.
	confirmationTimeout = 3 * time.Second
)

var refusalClockUnconfirmed = wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE,
	"the node cannot check the expiry of tokens, because no other site has confirmed its clock yet")

var refusalRevocationsMissing = wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE,
	"the node cannot check tokens, because it has not received the revocations that it missed before its start")

// accessState says why the node cannot authorize requests. Other goroutines read only the refusals.
type accessState struct {
	clientRefusal, adminRefusal atomic.Pointer[wire.Error]
	// isUnclaimed is set while a node without keys has no cluster, and so may be about to join one that requires tokens.
	isUnclaimed atomic.Bool
	// missingKeys is not nil while another node requires tokens and this one has no keys.
	missingKeys *wire.Error
	// hasClusterState saves the lookup of Membership.HasClusterState in each turn.
	hasClusterState bool
	// canCompareClocks is set once the links that are up are enough for a first comparison.
	canCompareClocks bool
	// hasRevocations is set once the node has those of the sites that have confirmed its clock.
	hasRevocations bool
	// hasFetchedState is set once a node without keys has heard from another site. Its disk may predate the tokens.
	hasFetchedState bool
	// confirmation ends when another site has confirmed the clock or the cluster state, or after confirmationTimeout.
	confirmation atomic.Pointer[context.Context]
}

func (a *accessState) waitForConfirmation() {
	if ctx := a.confirmation.Load(); ctx != nil {
		<-(*ctx).Done()
	}
}

// startConfirmation asks other sites for what the node needs to authorize requests, until one has answered.
func (n *node) startConfirmation() {
	ctx, cancel := context.WithTimeout(context.Background(), confirmationTimeout)
	n.access.confirmation.Store(&ctx)
	sampleDeadline := n.env.Clock.Now() + clockSampleTimeout
	var repeatQuery func()
	repeatQuery = func() {
		if n.publishAccess(); n.access.hasRevocations || n.access.hasFetchedState {
			cancel()
			return
		}
		if n.secrets.verifier != nil {
			n.access.canCompareClocks = n.access.canCompareClocks || n.fabric.HasFullClockSample() || n.env.Clock.Now() >= sampleDeadline
			n.compareClocks()
		} else if n.fabric.Membership().ClusterID() != 0 {
			n.fabric.FetchClusterState(func() { n.access.hasFetchedState = true })
		} else {
			cancel() // A node without a cluster has nothing to protect.
		}
		n.env.Clock.AfterFunc(confirmationInterval, repeatQuery)
	}
	repeatQuery()
}

// trackTokenRequirements runs before the event loop starts.
func (n *node) trackTokenRequirements() {
	n.fabric.Membership().PublishTokenRequirement(n.secrets.verifier != nil)
	if n.secrets.verifier == nil {
		n.updateMissingKeys()
		n.fabric.Links().SubscribeState(func(changed []*wire.ClusterEntry) {
			if slices.ContainsFunc(changed, link.IsOtherThanBoot) {
				n.updateMissingKeys()
			}
		})
	}
	n.publishAccess()
}

// updateMissingKeys uses the code of an isolated site, with which the gateway sends its clients to other nodes.
func (n *node) updateMissingKeys() {
	if err := n.fabric.Membership().CheckAccessWithoutTokens(); err == nil {
		n.access.missingKeys = nil
	} else if n.access.missingKeys.GetMessage() != err.Error() {
		n.access.missingKeys = wire.NewError(wire.ErrorCode_ERROR_CODE_SITE_ISOLATED, "%v", err)
	}
}

// checkAdminRequest returns why the node cannot authorize request, or nil. A node without keys and without a
// cluster accepts no command but that of bivane init, because its effect would spread to the cluster that it joins.
func (a *accessState) checkAdminRequest(request *http.Request) *wire.Error {
	if a.isUnclaimed.Load() && request.Method != http.MethodGet && request.URL.Path != admin.PathInitialize {
		return refusalNotInitialized
	}
	return a.adminRefusal.Load()
}

func (n *node) publishAccess() {
	var client, operator *wire.Error
	switch membership := n.fabric.Membership(); {
	case n.secrets.verifier != nil:
		if !n.secrets.tokenClock.isConfirmed() {
			client = refusalClockUnconfirmed
		} else if n.access.hasRevocations = n.access.hasRevocations || !n.fabric.Links().AwaitsRevocations(); !n.access.hasRevocations {
			client = refusalRevocationsMissing
		}
	case n.access.missingKeys != nil:
		client, operator = n.access.missingKeys, n.access.missingKeys
	case membership.ClusterID() == 0:
		client = refusalNotInitialized
	case !n.access.hasClusterState && !membership.HasClusterState():
		client, operator = refusalNotJoined, refusalNotJoined
	default:
		if n.access.hasClusterState = true; !n.access.hasFetchedState {
			client = refusalNotJoined
		}
	}
	n.access.clientRefusal.Store(client)
	n.access.adminRefusal.Store(operator)
	n.access.isUnclaimed.Store(client == refusalNotInitialized)
	n.fabric.Operations().SetLacksTokenKeys(n.access.missingKeys != nil || n.secrets.verifier.LacksKeys())
}
