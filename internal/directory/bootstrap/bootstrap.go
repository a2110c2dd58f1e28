// Package bootstrap creates a cluster: its ID and its home shards.
//
// One node arbitrates, as a home shard does for a document (I6). It has dormant replicas prepared,
// stores its choice together with the cluster ID, and only then starts them. Every request goes to
// the node at ring position 0, so that requests at different nodes meet.
package bootstrap

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/bivane/fabric/internal/consensus/migration"
	"github.com/bivane/fabric/internal/directory"
	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/version"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/membership"
	"github.com/bivane/fabric/internal/network/overlay"
	"github.com/bivane/fabric/internal/placement"
)

const (
	initializeTimeout  = time.Minute
	minStartRetryDelay = 50 * time.Millisecond
	maxStartRetryDelay = time.Second
)

var choiceKey = disk.TableNode.Key("initial-shards")

// Initializer creates the cluster. Set every exported field before use.
type Initializer struct {
	Env        *host.Environment
	Overlay    *overlay.Overlay
	Membership *membership.Membership
	Migrator   *migration.Migrator
	Placer     *placement.Placer
	Directory  *directory.Directory
	// ReplicaCount is the number of failure domains that a document needs.
	ReplicaCount int
	// ShardIndexes restricts the shards that are created, which keeps simulations small. Nil is all.
	ShardIndexes []int
	// StartsUnfinalized leaves the new cluster at version.MinCluster, for a simulation of an upgrade.
	StartsUnfinalized bool

	waiters []func(error)
	// unstartedCount is the number of nodes that have not confirmed the start of their home shards.
	unstartedCount int
}

// Initialize creates the cluster unless it exists.
func (i *Initializer) Initialize(done func(error)) {
	switch {
	case i.Membership.ClusterID() != 0:
		done(nil)
	case !i.Overlay.IsJoined():
		done(errors.New("the node has not joined the other nodes yet: check its seeds, and try again"))
	default:
		request := &wire.Message{Body: &wire.Message_Initialize{Initialize: &wire.Initialize{}}}
		i.Overlay.Route(0, request, initializeTimeout, func(reply *wire.Message, _ int, err error) { done(wire.CheckOutcome(reply, err)) })
	}
}

// HandleInitialize creates the cluster with this node as the arbiter.
func (i *Initializer) HandleInitialize(done func(error)) {
	i.waiters = append(i.waiters, done)
	if len(i.waiters) > 1 {
		return
	}
	if i.Membership.ClusterID() != 0 {
		i.notifyWaiters(nil)
		return
	}
	i.Overlay.CrawlSites(func(reached, unreachable []*overlay.Site) {
		// A request is routed around an arbiter that is down, which may have stored a choice already.
		if arbiter := findArbiter(slices.Concat(reached, unreachable)); arbiter.Name != i.Env.Self.Name {
			i.notifyWaiters(fmt.Errorf("node %q of site %q creates the cluster and did not answer: start it, and try again",
				arbiter.Name, arbiter.Site))
			return
		}
		if err := i.Membership.CheckFailureDomains(); err != nil {
			i.notifyWaiters(fmt.Errorf("%w: correct or stop the wrong node, and try again", err))
			return
		}
		i.prepareShards(reached, unreachable)
	})
}

// findArbiter returns the node for ring position 0, whether or not it is running.
func findArbiter(sites []*overlay.Site) *wire.Node {
	getDistance := func(site *overlay.Site) uint64 { return min(site.RingID(), -site.RingID()) }
	return slices.MinFunc(sites, func(a, b *overlay.Site) int { return cmp.Compare(getDistance(a), getDistance(b)) }).Nodes()[0].Node
}

func (i *Initializer) notifyWaiters(err error) {
	waiters := i.waiters
	i.waiters = nil
	for _, done := range waiters {
		done(err)
	}
}

func (i *Initializer) prepareShards(sites, unreachable []*overlay.Site) {
	if found := i.Placer.ChooseNodes(location.Group{Key: location.ShardKey(0)}, sites, nil, i.ReplicaCount); len(found) < i.ReplicaCount {
		i.notifyWaiters(fmt.Errorf("too few failure domains: %d have a running node, and %d replicas need %d",
			len(found), i.ReplicaCount, i.ReplicaCount))
		return
	}
	var shardKeys []string
	var shardSizes []int
	var nodes []*wire.Node
	for index := range location.ShardCount {
		if i.ShardIndexes != nil && !slices.Contains(i.ShardIndexes, index) {
			continue
		}
		key := location.ShardKey(index)
		first := sort.Search(len(sites), func(siteIndex int) bool { return sites[siteIndex].RingID() >= location.Position(key) })
		chosen := i.Placer.ChooseShardNodes(key, slices.Concat(sites[first:], sites[:first]), "")
		shardKeys = append(shardKeys, key)
		shardSizes = append(shardSizes, len(chosen))
		nodes = append(nodes, chosen...)
	}
	i.Migrator.Reserve("", nodes, &wire.Reserve{}, func(members []*wire.Member, err error) {
		if err != nil {
			i.notifyWaiters(fmt.Errorf("a node did not answer, so try again: %w", err))
			return
		}
		choice := &wire.InitialShards{}
		for index, key := range shardKeys {
			record := location.NewRecord(i.Env.NewID(), members[:shardSizes[index]])
			if !i.StartsUnfinalized {
				record.Configuration.ShardGuard = &wire.ShardGuard{}
			}
			choice.Shards = append(choice.Shards, &wire.KeyedRecord{Key: key, Record: record})
			members = members[shardSizes[index]:]
		}
		clusterID := i.Env.NewID()
		for _, shard := range choice.Shards {
			shard.ProposedClusterId = clusterID
		}
		if !i.StartsUnfinalized {
			i.Membership.RaiseClusterVersion(clusterID, version.MaxCluster)
		}
		i.Membership.ProposeCluster(clusterID)
		i.Directory.PrepareGroups(choice.Shards, func(err error) {
			switch {
			case i.Membership.ClusterID() != 0:
				// The calls to the members have brought this node the ID of a cluster that they belong to.
				i.notifyWaiters(nil)
			case err != nil:
				i.notifyWaiters(fmt.Errorf("a node did not store its home shards, so try again: %w", err))
			default:
				i.commitChoice(clusterID, choice, sites, unreachable)
			}
		})
	})
}

func (i *Initializer) commitChoice(clusterID uint64, choice *wire.InitialShards, reached, unreachable []*overlay.Site) {
	i.Env.Disk.Set(choiceKey, disk.Encode(choice))
	i.Membership.SetClusterID(clusterID)
	for _, site := range reached {
		i.Membership.RegisterInitialSite(site.Name(), site.FailureDomain())
	}
	for _, site := range unreachable {
		// The site may be down because its failure domain is being corrected.
		i.Membership.RegisterInitialSite(site.Name(), "")
	}
	i.Env.Disk.AfterSync(func() { i.startShards(choice) })
}

// Resume starts the home shards if this node chose them and then stopped.
func (i *Initializer) Resume() {
	if stored, found := i.Env.Disk.Get(choiceKey); found {
		i.startShards(disk.Decode[wire.InitialShards](stored))
	}
}

// startShards answers the operator after one attempt at each member.
func (i *Initializer) startShards(choice *wire.InitialShards) {
	var nodes []*wire.Node
	shares := map[string][]*wire.KeyedRecord{}
	for _, shard := range choice.Shards {
		for _, member := range shard.Record.Configuration.Members {
			if shares[member.Node.Name] == nil {
				nodes = append(nodes, member.Node)
			}
			shares[member.Node.Name] = append(shares[member.Node.Name], shard)
		}
	}
	i.unstartedCount = len(nodes)
	host.RunForEach(nodes, func(node *wire.Node, finish func()) { i.startShare(node, shares[node.Name], 0, finish) },
		func() { i.notifyWaiters(nil) })
}

// startShare repeats until node has answered or was removed. Without that, the node starts its shards only
// at a review of its dormant replicas.
func (i *Initializer) startShare(node *wire.Node, shards []*wire.KeyedRecord, attemptCount int, onAttempt func()) {
	i.Directory.StartGroups(node, shards, func(err error) {
		if err != nil && !i.Membership.IsLost(node) {
			i.Env.Clock.AfterFunc(i.Env.DrawBackoff(minStartRetryDelay, maxStartRetryDelay, attemptCount, 4), func() {
				i.startShare(node, shards, attemptCount+1, func() {})
			})
		} else if i.unstartedCount--; i.unstartedCount == 0 {
			i.Env.Disk.Delete(choiceKey)
		}
		onAttempt()
	})
}
