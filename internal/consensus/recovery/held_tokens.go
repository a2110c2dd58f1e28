package recovery

import (
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/link"
)

// heldTokens holds the last stop token of each peer (rule 6). They are only in memory, because this
// node's own disk could be restored together with a token that has been used.
type heldTokens map[*link.Peer]*heldToken

type heldToken struct {
	token uint64
	// successorBootID is the first boot after stoppedBootID that this node has seen, or 0.
	stoppedBootID, successorBootID uint64
}

// HandleStopToken keeps the token of a peer that is about to stop.
func (r *Recovery) HandleStopToken(from *link.Peer, request *wire.Message) {
	r.heldTokens[from] = &heldToken{token: request.GetStopToken().Token, stoppedBootID: from.BootID()}
	from.Reply(request, wire.NewOutcome(nil))
}

// observeBoot binds the token of peer to the first later boot, and discards it at the second. The first
// may have voted or acknowledged, whether or not it presented the token.
func (h heldTokens) observeBoot(peer *link.Peer) {
	switch held, bootID := h[peer], peer.BootID(); {
	case held == nil || bootID == held.stoppedBootID:
	case held.successorBootID == 0:
		held.successorBootID = bootID
	case held.successorBootID != bootID:
		delete(h, peer)
	}
}

// acceptsToken reports whether the current boot of peer may resume with token.
func (h heldTokens) acceptsToken(peer *link.Peer, token uint64) bool {
	held := h[peer]
	return held != nil && held.token == token && held.successorBootID == peer.BootID()
}
