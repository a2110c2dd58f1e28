package routing

import (
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/link"
)

// ShareRoute sends the record of key to the node of this site that is about to route the key.
func (r *Router) ShareRoute(key string, successor *link.Peer) {
	if record := r.findRecord(key); record != nil {
		hint := newHint(key, record)
		hint.GetHint().IsRoute = true
		successor.Send(hint)
	}
}

// HandleSharedRoute prepares for the requests of key. Its replicas are on nodes of another range,
// to which this node has no connection yet.
func (r *Router) HandleSharedRoute(key string, record *wire.Record) {
	r.learnRecord(key, record)
	for _, member := range record.Configuration.Members {
		if peer := r.links.GetPeer(member.Node); location.IsVoter(member) && !peer.IsConnected() {
			peer.Probe()
		}
	}
}
