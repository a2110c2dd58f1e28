package catalog

import (
	"maps"
	"slices"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/link"
)

// maxSelectedKeyCount keys take about a millisecond to sort. A sweep for more of them scans the store in its own order.
const maxSelectedKeyCount = 4096

// Placement is a set of nodes that hold groups together.
type Placement struct {
	Nodes      []*wire.Node
	VoterCount int
	keys       map[string]struct{}
}

// Selection names the active replicas that a sweep is about.
type Selection struct {
	// IncludesPlacement selects the replicas of every group with the given members. It may be nil.
	IncludesPlacement func(*Placement) bool
	// IncludesPending selects the replicas for which HasPendingWork holds.
	IncludesPending bool
}

// index finds active replicas without a scan. Thousands of groups have the same members, so it holds each key once, under
// its Placement, and a question about peers is asked once for each of those.
type index struct {
	links      *link.Manager
	placements map[string]*Placement
	// sharedCounts keeps a link watched exactly while an active replica has a member on its peer.
	sharedCounts link.WatchCounts
	// pending holds the keys whose stored states have pending work.
	pending  map[string]struct{}
	idBuffer []byte
}

func newIndex(links *link.Manager) index {
	return index{links: links, placements: map[string]*Placement{}, sharedCounts: link.WatchCounts{}, pending: map[string]struct{}{}}
}

// CountShared returns the number of active replicas whose group has a member on peer.
func (c *Catalog) CountShared(peer *link.Peer) int { return c.index.sharedCounts[peer] }

// selectKeys returns the keys of selection in order, or nil if there are more than maxSelectedKeyCount.
func (c *Catalog) selectKeys(selection Selection) []string {
	var sets []map[string]struct{}
	for _, placement := range c.index.placements {
		if selection.IncludesPlacement != nil && selection.IncludesPlacement(placement) {
			sets = append(sets, placement.keys)
		}
	}
	keys := []string{}
	if selection.IncludesPending {
		if len(c.pinned) > maxSelectedKeyCount {
			return nil
		}
		sets = append(sets, c.index.pending)
		for key, state := range c.pinned {
			if HasPendingWork(state) {
				keys = append(keys, key)
			}
		}
	}
	for _, set := range sets {
		if len(keys)+len(set) > maxSelectedKeyCount {
			return nil
		}
		keys = slices.AppendSeq(keys, maps.Keys(set))
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

func (x *index) setPending(key string, isPending bool) {
	if isPending {
		x.pending[key] = struct{}{}
	} else {
		delete(x.pending, key)
	}
}

// moveKey takes key from the placement of previous to that of next. Either may be nil.
func (x *index) moveKey(key string, previous, next *wire.Configuration) {
	// Counting next first keeps the link to a member of both watched.
	x.countMembers(next, 1)
	x.countMembers(previous, -1)
	if previous != nil {
		id := x.encodePlacement(previous)
		keys := x.placements[string(id)].keys
		if delete(keys, key); len(keys) == 0 {
			delete(x.placements, string(id))
		}
	}
	if next != nil {
		x.getPlacement(next).keys[key] = struct{}{}
	}
}

func (x *index) countMembers(configuration *wire.Configuration, delta int) {
	for _, member := range configuration.GetMembers() {
		x.sharedCounts.Add(x.links.GetPeer(member.Node), delta)
	}
}

func (x *index) getPlacement(configuration *wire.Configuration) *Placement {
	id := x.encodePlacement(configuration)
	placement := x.placements[string(id)]
	if placement == nil {
		placement = &Placement{VoterCount: location.CountVoters(configuration), keys: map[string]struct{}{}}
		for _, member := range configuration.Members {
			placement.Nodes = append(placement.Nodes, member.Node)
		}
		x.placements[string(id)] = placement
	}
	return placement
}

// encodePlacement returns an ID that is valid until the next call.
func (x *index) encodePlacement(configuration *wire.Configuration) []byte {
	id := append(x.idBuffer[:0], byte(location.CountVoters(configuration)))
	for _, member := range configuration.Members {
		id = append(append(id, member.Node.Name...), 0)
		id = append(append(id, member.Node.Site...), 0)
	}
	x.idBuffer = id
	return id
}
