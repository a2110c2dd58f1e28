package directory

import (
	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/link"
)

// A copy of a cleanly stopped disk looks current for ever. A home shard therefore lets only one boot use each stop of a
// node, for the shard's documents that resume without one of their members (rules 7 and 13 of docs/internals/consensus.md).

// RegisterStop passes done whether this boot may use stop for the documents of the home shard with shardKey.
func (d *Directory) RegisterStop(shardKey string, stop *wire.CleanStop, done func(isRegistered bool, failure *wire.Error)) {
	command := &wire.ShardCommand{Stop: &wire.StopRegistration{NodeName: d.env.Self.Name, StartCount: stop.StartCount, SuccessorBootId: d.env.BootID}}
	request := &wire.Request{Operation: &wire.Request_ShardCommand{ShardCommand: command}}
	d.router.Submit(shardKey, request, func(response *wire.Response, _ *link.Peer) {
		// A revival of which the disk did not know may have lost the registration of an earlier boot.
		_, isRevived := d.links.State().GetReplacedEntry(RevivalKeyPrefix + location.HomeShardKey(shardKey))
		done(response.IsStopRegistered && !isRevived, response.Error)
	})
}

func (s *Shard) findStop(nodeName string) *wire.StopRegistration {
	stored, _ := s.replica.Values().Get(stopPrefix + nodeName)
	return disk.Decode[wire.StopRegistration](stored)
}

func (s *Shard) applyStop(stop *wire.StopRegistration) {
	if stop.StartCount > s.findStop(stop.NodeName).StartCount {
		s.replica.Values().Set(stopPrefix+stop.NodeName, disk.Encode(stop))
	}
}

// isStopRegistered reports whether the shard has applied stop, which may be nil, and no later one of its node.
func (s *Shard) isStopRegistered(stop *wire.StopRegistration) bool {
	return stop != nil && s.findStop(stop.NodeName).SuccessorBootId == stop.SuccessorBootId
}
