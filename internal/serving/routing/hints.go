package routing

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/network/link"
)

const neighbourTimeout = 1500 * time.Millisecond

// HandleLookup answers a lookup with what this node knows.
func (r *Router) HandleLookup(message *wire.Message, reply func(*wire.Message)) {
	key, shardKey := message.Key, location.HomeShardKey(message.Key)
	result := &wire.LookupResult{ShardRecord: r.findRecord(shardKey), FromHomeShard: r.engine.Catalog().FindState(shardKey) != nil}
	// The record is only a hint, and reading it is most of a lookup's cost. Without it the caller asks the shard's owner, within a Window.
	if !location.IsShardKey(key) && r.env.Admission.GetEventWait() < admission.MaxDelay {
		result.Record = location.Newest(r.handler.FindRegistered(key), r.findRecord(key))
	}
	if message.GetLookup().NeedsAdjacentShards {
		result.AdjacentShards = r.listAdjacentShards(key)
	}
	if message.GetLookup().SearchNeighbours && !result.FromHomeShard {
		r.searchNeighbours(key, result, reply)
	} else {
		reply(&wire.Message{Body: &wire.Message_LookupResult{LookupResult: result}})
	}
}

// searchNeighbours completes result from the ring neighbours, among which the home shard's replicas
// are. It replies as soon as one of those has answered.
func (r *Router) searchNeighbours(key string, result *wire.LookupResult, reply func(*wire.Message)) {
	shardKey := location.HomeShardKey(key)
	peers := r.listShardCandidates(shardKey, result.ShardRecord)
	remainingCount := len(peers) + 1
	handleReply := func(message *wire.Message, _ error) {
		found := message.GetLookupResult()
		r.learnRecord(shardKey, found.GetShardRecord())
		remainingCount--
		if remainingCount < 0 {
			return
		}
		result.Record = location.Newest(result.Record, found.GetRecord())
		result.FromHomeShard, result.AdjacentShards = found.GetFromHomeShard(), found.GetAdjacentShards()
		result.ShardRecord = r.findRecord(shardKey)
		if remainingCount == 0 || result.FromHomeShard {
			remainingCount = 0
			reply(&wire.Message{Body: &wire.Message_LookupResult{LookupResult: result}})
		}
	}
	lookup := wire.NewLookupMessage(key, false)
	lookup.GetLookup().NeedsAdjacentShards = true
	for _, peer := range peers {
		peer.Call(lookup, neighbourTimeout, handleReply)
	}
	handleReply(nil, nil)
}

func (r *Router) listShardCandidates(shardKey string, known *wire.Record) []*link.Peer {
	var peers []*link.Peer
	addPeer := func(peer *link.Peer) {
		if peer != nil && !peer.IsSelf() && !peer.IsSuspected() && !isSaturated(peer) && !slices.Contains(peers, peer) {
			peers = append(peers, peer)
		}
	}
	for _, member := range known.GetConfiguration().GetMembers() {
		addPeer(r.links.GetPeer(member.Node))
	}
	for _, site := range r.overlay.RingNeighbours() {
		addPeer(r.overlay.RangePeer(site, location.Position(shardKey)))
	}
	return peers
}

// PushRecord sends an owner's record to the hint holders that are not voters, and to the recent
// former owners, which keeps forwarding chains short.
func (r *Router) PushRecord(key string, record *wire.Record) {
	hint, position := newHint(key, record), location.Position(key)
	for _, node := range record.Configuration.FormerOwners {
		r.links.GetPeer(node).Send(hint)
	}
	if location.IsShardKey(key) {
		r.overlay.Route(position, hint, lookupTimeout, func(*wire.Message, int, error) {})
		return
	}
	for _, site := range r.overlay.HintHolders(position) {
		peer := r.overlay.RangePeer(site, position)
		isPeer := func(member *wire.Member) bool {
			return location.IsVoter(member) && member.Node.Name == peer.Node().Name
		}
		if peer != nil && !slices.ContainsFunc(record.Configuration.Members, isPeer) {
			peer.Send(hint)
		}
	}
}

func newHint(key string, record *wire.Record) *wire.Message {
	return &wire.Message{Key: key, Body: &wire.Message_Hint{Hint: &wire.Hint{Record: record}}}
}

// HandleHint stores a record that an owner pushed.
func (r *Router) HandleHint(key string, record *wire.Record) {
	if r.omitUnregistered(record) == nil {
		return
	}
	r.engine.UpdateForwardingPointer(key, record)
	if location.IsShardKey(key) {
		r.learnRecord(key, record)
		return
	}
	r.cache.addHint(key, record)
	r.HandleLocalRecord(key, record)
}
