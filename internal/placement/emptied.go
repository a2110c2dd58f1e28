package placement

import (
	"slices"
	"strings"
	"time"

	"github.com/bivane/fabric/internal/format/location"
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

// FollowEmptied calls onChange whenever a further node is marked. ListSurplusEmptied requires it.
func (p *Placer) FollowEmptied(onChange func()) {
	noteEntries := func(entries []*wire.ClusterEntry) (hasMark bool) {
		for _, entry := range entries {
			if strings.HasPrefix(entry.Key, emptiedKeyPrefix) {
				hasMark, p.emptiedUntilUnix = true, max(p.emptiedUntilUnix, int64(entry.Version))
			}
		}
		return hasMark
	}
	noteEntries(p.links.State().ListEntries(emptiedKeyPrefix))
	p.links.SubscribeState(func(changed []*wire.ClusterEntry) {
		if noteEntries(changed) {
			onChange()
		}
	})
}

// CountEmptied returns how many of nodes a revival has recently found emptied.
func (p *Placer) CountEmptied(nodes []*wire.Node) (count int) {
	for _, node := range nodes {
		if p.isEmptied(node) {
			count++
		}
	}
	return count
}

// ListSurplusEmptied returns the voters of a document that are on emptied nodes, except the first, if other nodes can replace
// any of them. The document may have got them before the revival. ChooseShardNodes has that rule for home shards.
func (p *Placer) ListSurplusEmptied(key string, record *wire.Record) (surplus []*wire.Member) {
	if !p.hasEmptiedNodes() || location.IsShardKey(key) || record.Configuration.Deleted {
		return nil
	}
	var kept []*wire.Node
	for _, member := range location.RankMembers(record) {
		if p.isEmptied(member.Node) && p.CountEmptied(kept) > 0 {
			surplus = append(surplus, member)
		} else {
			kept = append(kept, member.Node)
		}
	}
	if len(surplus) == 0 {
		return nil
	}
	group := location.Group{Key: key, Residency: record.Configuration.Residency}
	if chosen := p.ChooseNodes(group, p.RankFollowerSites(group, nil), slices.Clip(kept), len(kept)+1); len(chosen) == len(kept) || p.CountEmptied(chosen) > 1 {
		return nil
	}
	return surplus
}

// hasEmptiedNodes spares the repairer's checks of each group a lookup for each member.
func (p *Placer) hasEmptiedNodes() bool {
	return p.emptiedUntilUnix != 0 && p.env.Clock.WallTime().Unix() < p.emptiedUntilUnix
}

func (p *Placer) isEmptied(node *wire.Node) bool {
	entry := p.links.State().GetEntry(emptiedKeyPrefix + node.Name)
	return entry != nil && p.env.Clock.WallTime().Unix() < int64(entry.Version)
}
