package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/network/link"
)

// Fencing stops a copy of the disk first only if its boot ID is the lower one, so a script cannot rely on this rule.
func TestTokenIsAcceptedFromOneBootOnly(t *testing.T) {
	const token = 7
	peer := &link.Peer{}
	tokens := heldTokens{peer: {token: token, stoppedBootID: peer.BootID() + 1, successorBootID: peer.BootID() + 2}}
	tokens.observeBoot(peer)
	require.False(t, tokens.acceptsToken(peer, token))
}
