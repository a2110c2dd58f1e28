package node

import (
	"sync/atomic"

	"github.com/bivane/fabric/internal/format/wire"
)

var refusalClockUnconfirmed = wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE,
	"the node cannot check the expiry of tokens, because no other site has confirmed its clock yet")

// accessState says why the node cannot authorize requests. Other goroutines read only the refusals.
type accessState struct {
	clientRefusal, adminRefusal atomic.Pointer[wire.Error]
	// missingKeys is not nil while another node requires tokens and this one has no keys.
	missingKeys *wire.Error
	// hasClusterState saves the lookup of Membership.HasClusterState in each turn.
	hasClusterState bool
}

// trackTokenRequirements runs before the event loop starts.
func (n *node) trackTokenRequirements() {
	n.fabric.Membership().PublishTokenRequirement(n.secrets.verifier != nil)
	if n.secrets.verifier == nil {
		n.updateMissingKeys()
		n.fabric.Links().SubscribeState(func([]*wire.ClusterEntry) { n.updateMissingKeys() })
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

// publishAccess leaves the admin port of a node without a cluster open, because bivane init needs it.
func (n *node) publishAccess() {
	var client, admin *wire.Error
	switch membership := n.fabric.Membership(); {
	case n.secrets.verifier != nil:
		if !n.secrets.tokenClock.isConfirmed() {
			client = refusalClockUnconfirmed
		}
	case n.access.missingKeys != nil:
		client, admin = n.access.missingKeys, n.access.missingKeys
	case membership.ClusterID() == 0:
		client = refusalNotInitialized
	case !n.access.hasClusterState && !membership.HasClusterState():
		client, admin = refusalNotJoined, refusalNotJoined
	default:
		n.access.hasClusterState = true
	}
	n.access.clientRefusal.Store(client)
	n.access.adminRefusal.Store(admin)
}
