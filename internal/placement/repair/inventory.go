package repair

import (
	"cmp"
	"slices"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

const (
	// MaxListedSplits bounds the documents of a list of unavailable splits, and also its home shards.
	MaxListedSplits = 100
	// MaxListedBoots is the number of boots beyond which a store has not been emptied for a long time.
	MaxListedBoots = 16
)

// The values of UnavailableSplit.Condition.
const (
	ConditionLost            = "lost"
	ConditionUnreachable     = "unreachable"
	ConditionNoQuorum        = "no_quorum"
	ConditionRecoveryBlocked = "recovery_blocked"
	ConditionRestoring       = "restoring"
)

var conditionsFromWorst = []string{ConditionLost, ConditionUnreachable, ConditionNoQuorum, ConditionRecoveryBlocked, ConditionRestoring}

// Inventory is the part of a census from which another node plans an audit of the home shards.
type Inventory struct {
	Shards []*wire.ShardReplica
	// BootIDs holds the boots for which the replicas were allocated, those deleted in this boot included. It is complete up to MaxListedBoots.
	BootIDs []uint64
	// LastAllocationsUnixMs holds the time of the last allocation for each of BootIDs.
	LastAllocationsUnixMs []int64
	// Unavailable holds the first of the census's unavailable splits.
	Unavailable           []*wire.UnavailableSplit
	UnavailableShardCount int
}

// AddBoot records that a replica was allocated for bootID at allocationUnixMs. It changes no slice that a copy of i shares.
func (i *Inventory) AddBoot(bootID uint64, allocationUnixMs int64) {
	switch index := slices.Index(i.BootIDs, bootID); {
	case index >= 0 && allocationUnixMs > i.LastAllocationsUnixMs[index]:
		i.LastAllocationsUnixMs = slices.Clone(i.LastAllocationsUnixMs)
		i.LastAllocationsUnixMs[index] = allocationUnixMs
	case index < 0 && len(i.BootIDs) <= MaxListedBoots:
		i.BootIDs = append(slices.Clip(i.BootIDs), bootID)
		i.LastAllocationsUnixMs = append(slices.Clip(i.LastAllocationsUnixMs), allocationUnixMs)
	}
}

// TakeShardInventory returns an Inventory that has only Shards. It needs no census.
func (r *Repairer) TakeShardInventory() (inventory Inventory) {
	for index := range location.ShardCount {
		key := location.ShardKey(index)
		if state := r.Engine.Catalog().FindState(key); state != nil {
			r.addToInventory(&inventory, key, state)
		}
	}
	return inventory
}

func (r *Repairer) addToInventory(inventory *Inventory, key string, state *wire.ReplicaState) {
	if !location.IsShardKey(key) {
		return
	}
	// The stored state of a loaded replica is that of its last checkpoint.
	state = cmp.Or(r.Engine.Catalog().FindState(key), state)
	inventory.Shards = append(inventory.Shards, &wire.ShardReplica{
		ShardIndex: uint32(location.HomeShardIndex(key)), Node: r.Env.Self.Name, Epoch: state.Record.Epoch, Commit: state.Commit,
	})
}

func (r *Repairer) listUnavailable(inventory *Inventory, key string, configuration *wire.Configuration, hasFailedVoter bool) {
	split := NewUnavailableSplit(key, configuration, func(member *wire.Member) Presence {
		switch {
		case r.Membership.IsLost(member.Node):
			return NodeRemoved
		case r.assessMember(key, member) <= memberDiskStalled:
			return NodeUnreachable
		case r.assessMember(key, member) == memberDeficient && !r.Engine.IsLagging(key, member.ReplicaId):
			return NodeEmptied
		default:
			return ReplicaPresent
		}
	})
	if !hasFailedVoter && !AwaitsRevivalRepair(configuration) {
		split.Condition = ConditionRecoveryBlocked
	}
	inventory.Unavailable = AppendUnavailable(inventory.Unavailable, split)
	if location.IsShardKey(key) {
		inventory.UnavailableShardCount++
	}
}

// AwaitsRevivalRepair reports whether configuration is that of a revived group, which serves nobody until it has further voters.
func AwaitsRevivalRepair(configuration *wire.Configuration) bool {
	return !configuration.Deleted && location.HasSingleVoter(configuration)
}

// Presence says whether a replica can take part in its group.
type Presence int

// The values of Presence.
const (
	ReplicaPresent Presence = iota
	NodeUnreachable
	NodeEmptied
	NodeRemoved
)

// NewUnavailableSplit describes the group of key, which has no quorum.
func NewUnavailableSplit(key string, configuration *wire.Configuration, getPresence func(*wire.Member) Presence) *wire.UnavailableSplit {
	var names [NodeRemoved + 1][]string
	for _, member := range configuration.GetMembers() {
		if presence := getPresence(member); location.IsVoter(member) {
			names[presence] = append(names[presence], member.Node.Name)
		}
	}
	split := &wire.UnavailableSplit{UnreachableNodes: names[NodeUnreachable], EmptiedNodes: names[NodeEmptied], RemovedNodes: names[NodeRemoved]}
	switch {
	case len(names[ReplicaPresent]) > 0:
		split.Condition = ConditionNoQuorum
	case len(split.RemovedNodes) > 0 && len(split.UnreachableNodes)+len(split.EmptiedNodes) == 0:
		split.Condition = ConditionLost
	default:
		split.Condition = ConditionUnreachable
	}
	if location.IsShardKey(key) {
		split.HomeShard = new(uint32(location.HomeShardIndex(key)))
	} else {
		split.DocumentId = new(location.DocumentID(key))
	}
	return split
}

// AppendUnavailable appends added to splits, and applies SelectWorst often enough to bound the result.
func AppendUnavailable(splits []*wire.UnavailableSplit, added ...*wire.UnavailableSplit) []*wire.UnavailableSplit {
	if splits = append(splits, added...); len(splits) > 4*MaxListedSplits {
		return SelectWorst(splits)
	}
	return splits
}

// SelectWorst returns the worst MaxListedSplits documents of splits and then as many home shards, each once.
func SelectWorst(splits []*wire.UnavailableSplit) []*wire.UnavailableSplit {
	compareGroups := func(a, b *wire.UnavailableSplit) int {
		return cmp.Or(cmp.Compare(a.GetDocumentId(), b.GetDocumentId()), cmp.Compare(a.GetHomeShard(), b.GetHomeShard()))
	}
	compareConditions := func(a, b *wire.UnavailableSplit) int {
		return slices.Index(conditionsFromWorst, a.Condition) - slices.Index(conditionsFromWorst, b.Condition)
	}
	splits = slices.Clone(splits)
	slices.SortStableFunc(splits, func(a, b *wire.UnavailableSplit) int { return cmp.Or(compareGroups(a, b), compareConditions(a, b)) })
	splits = slices.CompactFunc(splits, func(a, b *wire.UnavailableSplit) bool { return compareGroups(a, b) == 0 })
	slices.SortStableFunc(splits, compareConditions)
	var documents, shards []*wire.UnavailableSplit
	for _, split := range splits {
		if split.GetDocumentId() != "" {
			documents = append(documents, split)
		} else {
			shards = append(shards, split)
		}
	}
	return slices.Concat(documents[:min(len(documents), MaxListedSplits)], shards[:min(len(shards), MaxListedSplits)])
}
