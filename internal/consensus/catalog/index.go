package catalog

import (
	"encoding/binary"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/link"
)

// Placement is a set of nodes that hold groups together. Thousands of groups have the same one, so a question about
// peers is asked once for each Placement.
type Placement struct {
	Nodes []*wire.Node
	// Peers has the peer of each of Nodes.
	Peers      []*link.Peer
	VoterCount int

	id           string
	replicaCount int
}

// placementIndex holds the placements of the active replicas.
type placementIndex struct {
	links      *link.Manager
	nodes      *nodeTable
	placements map[string]*Placement
	// sharedCounts keeps a link watched exactly while an active replica has a member on its peer.
	sharedCounts link.WatchCounts
	idBuffer     []byte
}

// CountShared returns the number of active replicas whose group has a member on peer.
func (c *Catalog) CountShared(peer *link.Peer) int { return c.index.sharedCounts[peer] }

// setPlacement moves e to the placement of configuration, or out of the index if that is nil.
func (x *placementIndex) setPlacement(e *entry, configuration *wire.Configuration) {
	previous := e.placement
	if previous != nil && configuration != nil && previous.hasMembers(configuration) {
		return
	}
	// Counting the next one first keeps the link to a member of both watched.
	if e.placement = nil; configuration != nil {
		e.placement = x.getPlacement(configuration)
		x.countReplica(e.placement, 1)
	}
	if previous != nil {
		x.countReplica(previous, -1)
	}
}

// hasMembers compares pointers, which suffices for a state that the catalog has decoded.
func (p *Placement) hasMembers(configuration *wire.Configuration) bool {
	for index, member := range configuration.Members {
		if index >= len(p.Nodes) || member.Node != p.Nodes[index] {
			return false
		}
	}
	return len(configuration.Members) == len(p.Nodes) && location.CountVoters(configuration) == p.VoterCount
}

func (x *placementIndex) countReplica(placement *Placement, delta int) {
	for _, peer := range placement.Peers {
		x.sharedCounts.Add(peer, delta)
	}
	if placement.replicaCount += delta; placement.replicaCount == 0 {
		delete(x.placements, placement.id)
	}
}

func (x *placementIndex) getPlacement(configuration *wire.Configuration) *Placement {
	voterCount := location.CountVoters(configuration)
	x.idBuffer = append(x.idBuffer[:0], byte(voterCount))
	for _, member := range configuration.Members {
		x.idBuffer = binary.AppendUvarint(x.idBuffer, x.nodes.getNodeIndex(member.Node))
	}
	placement := x.placements[string(x.idBuffer)]
	if placement == nil {
		placement = &Placement{VoterCount: voterCount, id: string(x.idBuffer)}
		for _, member := range configuration.Members {
			index := x.nodes.getNodeIndex(member.Node)
			placement.Nodes, placement.Peers = append(placement.Nodes, x.nodes.nodes[index]), append(placement.Peers, x.links.GetPeer(member.Node))
		}
		x.placements[placement.id] = placement
	}
	return placement
}
