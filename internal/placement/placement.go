// Package placement decides which nodes hold a group and which of them owns it.
//
// A document's owner weighs its entry sites by their editors and scores other sites by the ack
// latency that those editors would see. If no editor would lose, the document moves at once.
// Otherwise it moves when the latency that edits would have saved exceeds the cost of the move.
package placement

import (
	"cmp"
	"errors"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/bivane/fabric/internal/consensus/migration"
	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/link"
	"github.com/bivane/fabric/internal/network/overlay"
	"github.com/bivane/fabric/internal/placement/impairment"
	"github.com/bivane/fabric/internal/placement/residency"
)

// Config selects the placement.
type Config struct {
	// Policy is nil in production, where documents follow their editors.
	Policy Policy
}

// EditorSource reports the connected editors of an owned document.
type EditorSource interface {
	VisitEditors(key string, visit func(entry *link.Peer, editors *wire.Interest))
}

// Placer places the documents that a node creates or owns.
type Placer struct {
	// Impairments needs the events of the node's links.
	Impairments *impairment.Monitor
	Labels      *residency.Registry

	env          *host.Environment
	links        *link.Manager
	overlay      *overlay.Overlay
	migrator     *migration.Migrator
	editors      EditorSource
	config       Config
	replicaCount int

	trackers     map[*replication.Replica]*tracker
	closedDemand *simplelru.LRU[string, demand]
	measurements *simplelru.LRU[sitePair, measurement]
	surveys      map[sitePair]*pendingSurvey
	// pingedSites holds the sites to which confirmRTTs has a ping in flight.
	pingedSites map[string]bool
	// moveCounts holds the number of the trackers' unfinished moves by the name of the next owner's node.
	moveCounts map[string]int
	outages    map[*link.Peer]outage

	reversalCount uint64
	// emptiedUntilUnix is the latest time in any entry of an emptied node.
	emptiedUntilUnix int64
}

// New returns a placer for documents of replicaCount voters.
func New(
	env *host.Environment, links *link.Manager, ring *overlay.Overlay, migrator *migration.Migrator,
	labels *residency.Registry, editors EditorSource, config Config, replicaCount int,
) *Placer {
	p := &Placer{env: env, links: links, overlay: ring, migrator: migrator, editors: editors, config: config, replicaCount: replicaCount}
	p.Impairments, p.Labels = impairment.NewMonitor(env, links, ring), labels
	p.trackers, p.pingedSites = map[*replication.Replica]*tracker{}, map[string]bool{}
	p.moveCounts = map[string]int{}
	p.surveys, p.outages = map[sitePair]*pendingSurvey{}, map[*link.Peer]outage{}
	// NewLRU fails only for a size below 1.
	p.closedDemand, _ = simplelru.NewLRU[string, demand](closedDemandCount, nil)
	p.measurements, _ = simplelru.NewLRU[sitePair, measurement](measurementCacheSize, nil)
	return p
}

// findConnectedMembers returns the members of a new document if owner is this node and its links already know
// the followers' boots, which saves the round trip of a reservation. Otherwise it returns nil.
func (p *Placer) findConnectedMembers(group location.Group, owner *wire.Node) []*wire.Member {
	if owner.Name != p.env.Self.Name {
		return nil
	}
	members := []*wire.Member{{Node: p.env.Self, BootId: p.env.BootID}}
	for _, node := range p.ChooseFollowers(group, p.replicaCount-1, nil) {
		if peer := p.links.GetPeer(node); peer.IsConnected() && peer.BootID() != 0 {
			members = append(members, &wire.Member{Node: peer.Node(), BootId: peer.BootID()})
		}
	}
	if len(members) < p.replicaCount {
		return nil
	}
	return members
}

// ChooseInitialMembers picks and reserves the nodes of a new document, its owner first.
func (p *Placer) ChooseInitialMembers(group location.Group, onChosen func([]*wire.Member, error)) {
	if err := p.admitResidency(group.Residency); err != nil {
		onChosen(nil, err)
		return
	}
	done := func(members []*wire.Member, err error) {
		for _, member := range members {
			member.AllocationUnixMs = p.env.Clock.WallTime().UnixMilli()
		}
		onChosen(members, err)
	}
	reserve := func(sites ...*overlay.Site) {
		owners := p.ChooseNodes(group, sites, nil, 1)
		if len(owners) == 0 {
			done(nil, cmp.Or(p.CheckDomainCount(p.replicaCount, group.Residency), errors.New("no site can host it")))
			return
		}
		if members := p.findConnectedMembers(group, owners[0]); members != nil {
			done(members, nil)
			return
		}
		request := &wire.Reserve{FollowerCount: uint32(p.replicaCount - 1), Residency: group.Residency}
		p.migrator.Reserve(group.Key, owners, request, func(members []*wire.Member, err error) {
			if err != nil {
				err = cmp.Or(p.CheckDomainCount(p.replicaCount, group.Residency), err)
			}
			done(members, err)
		})
	}
	requiredSite, _ := p.findRequiredSite(group)
	if requiredSite == "" {
		reserve(p.removeStoppingSites(group.Key, p.ListNearbySites(group))...)
		return
	}
	p.overlay.PeekOrResolveSite(requiredSite, func(site *overlay.Site, err error) {
		if err != nil {
			done(nil, err)
		} else {
			reserve(site)
		}
	})
}

// SetReplicaCount changes the number of voters of the documents that the node creates.
func (p *Placer) SetReplicaCount(count int) { p.replicaCount = count }
