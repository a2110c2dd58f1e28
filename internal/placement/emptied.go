package placement

import (
	"time"

	"github.com/bivane/fabric/internal/format/wire"
)

// A node that a revival finds with an empty disk has often only lost its mount. The operator may give all such nodes their original
// disks at once, which destroys what repair has put on the temporary ones. So for a while they count as one failure domain.

const (
	// emptiedKeyPrefix and a node's name name the cluster entry whose version is the Unix time at which that ends for the node.
	emptiedKeyPrefix = "emptied/"
	emptiedDuration  = 24 * time.Hour
)

// MarkEmptied tells every node that a revival has found node without its replica.
func (p *Placer) MarkEmptied(node *wire.Node) {
	if !p.isEmptied(node) {
		endsAt := p.env.Clock.WallTime().Add(emptiedDuration)
		p.links.State().MergeEntries(&wire.ClusterEntry{Key: emptiedKeyPrefix + node.Name, Version: uint64(max(0, endsAt.Unix()))})
	}
}

func (p *Placer) isEmptied(node *wire.Node) bool {
	entry := p.links.State().GetEntry(emptiedKeyPrefix + node.Name)
	return entry != nil && p.env.Clock.WallTime().Unix() < int64(entry.Version)
}
