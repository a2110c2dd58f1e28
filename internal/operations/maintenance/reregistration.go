package maintenance

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/directory"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/overlay"
)

// The survivor of a home shard may have missed creations and moves. After its revival every node therefore
// registers its documents again, and until all have, a record in that shard does not prove where a document is (I9).

const (
	// reregisteredKeyPrefix and a node's name name the entry for the revivals after which it has registered its documents.
	reregisteredKeyPrefix = "reregistered/"
	// reregistrationDelay lets one scan of the store serve the home shards that a command revives together.
	reregistrationDelay = 500 * time.Millisecond
	// reregistrationTimeout is how long a command waits for the other nodes.
	reregistrationTimeout = 10 * time.Second
)

type reregistration struct {
	// startedVersions holds, for each revival entry, the version for which this boot has started a scan.
	startedVersions  map[string]uint64
	runningScanCount int
	// lastError is the last result of checkReregistration.
	lastError error
	// waiters share one check of the other nodes.
	waiters []func(error)
}

func (r *reregistration) needsScan(revival *wire.ClusterEntry) bool {
	startedVersion, found := r.startedVersions[revival.Key]
	return !found || revival.Version > startedVersion
}

// FollowShardRevivals registers this node's documents again after each revival of their home shard, also one
// that happened while the node was down. It also removes the shard replicas that a revival has superseded.
func (e *Executor) FollowShardRevivals() {
	e.reregistration.startedVersions = map[string]uint64{}
	e.Links.SubscribeState(e.removeSupersededShards)
	timer := e.Env.Clock.NewTimer(e.reregisterDocuments)
	e.Membership.Subscribe(directory.RevivalKeyPrefix, func(*wire.ClusterEntry) { timer.RunWithin(reregistrationDelay) })
	if revivals := e.Membership.ListEntries(directory.RevivalKeyPrefix); e.hasReregistered(e.Env.Self, digestRevivals(revivals)) {
		for _, entry := range revivals {
			e.reregistration.startedVersions[entry.Key] = entry.Version
		}
	} else if len(revivals) > 0 {
		timer.RunWithin(0)
	}
}

// AnnounceShardRevival does nothing for a home shard that has never been revived.
func (e *Executor) AnnounceShardRevival(shard *replication.Replica) {
	// A revival of disk format 2 started no generation, and left only a gap in the replica IDs.
	if configuration := shard.Configuration(); configuration.Generation > 0 || configuration.NextReplicaId > location.ReplicaIDGap {
		e.Membership.MergeEntries(&wire.ClusterEntry{Key: directory.RevivalKeyPrefix + shard.Key(), Version: configuration.Generation})
		e.announceRevivedRecord(shard)
	}
}

// IsListingIncomplete reports whether a node may still register documents that the revived shard lacks.
// If so, it starts a check of the nodes, which completes the revival once all have finished.
func (e *Executor) IsListingIncomplete(shardKey string) bool {
	if !directory.IsRevivalIncomplete(e.Membership.GetEntry(directory.RevivalKeyPrefix + shardKey)) {
		return false
	}
	if len(e.reregistration.waiters) == 0 {
		e.awaitReregistration(func(error) {})
	}
	return true
}

// CheckShardRequest refuses a request whose answer would take a name for free that a node may still register,
// or that starts a generation which the shard may have issued before its revival.
func (e *Executor) CheckShardRequest(shardKey string, shard *directory.Shard, request *wire.Request) *wire.Error {
	command := request.GetShardCommand()
	key := cmp.Or(command.GetCreate().GetKey(), command.GetAbort().GetKey(), request.GetShardRead().GetKey())
	revival := e.Membership.GetEntry(directory.RevivalKeyPrefix + shardKey)
	created := command.GetCreate().GetRecord().GetConfiguration()
	// registerSuccessor replaces a record too, but starts no generation.
	isReplacement := command.GetReplaced() != nil && (created.GetCreatedByRestore() || created.GetDeleted())
	if key == "" || revival == nil || !isReplacement && shard.FindRecord(key) != nil {
		return nil
	}
	if isReplacement || !e.IsListingIncomplete(shardKey) {
		return directory.CheckCreationGeneration(command.GetCreate(), revival)
	}
	return e.refuseUntilReregistered("whether the document exists")
}

// CheckReregisteredGroups returns an error if a group of records, the result of a wire.ShardBatchRead for the home shard of key,
// must not recover yet. Another group with its ID may serve on nodes that have not registered their documents again.
func (e *Executor) CheckReregisteredGroups(key string, records []*wire.KeyedRecord) *wire.Error {
	if !slices.ContainsFunc(records, (*wire.KeyedRecord).GetIsReregistered) || !e.IsListingIncomplete(location.HomeShardKey(key)) {
		return nil
	}
	return e.refuseUntilReregistered("whether another document has the same ID")
}

// refuseUntilReregistered returns a retryable error which says that question is open.
func (e *Executor) refuseUntilReregistered(question string) *wire.Error {
	return wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "%s is unknown, because %v", question,
		cmp.Or(e.reregistration.lastError, errors.New("its home shard has just been revived")))
}

// GetDeletionGeneration returns the generation for the tombstone of an owned document. It supersedes every generation that
// the home shard has missed, but none that was issued since its revival, because the shard does not arbitrate this deletion.
func (e *Executor) GetDeletionGeneration(replica *replication.Replica) (uint64, *wire.Error) {
	generation, minGeneration := replica.Configuration().Generation, e.Directory.GetMinGeneration(replica.Key())
	if generation >= minGeneration {
		return generation, nil
	}
	// Until the scan has finished, replica may belong to a group that the registered one has superseded.
	revival := e.Membership.GetEntry(directory.RevivalKeyPrefix + location.HomeShardKey(replica.Key()))
	if state := &e.reregistration; state.runningScanCount > 0 || state.needsScan(revival) {
		return 0, wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"node %q has not registered its documents since a home shard was revived", e.Env.Self.Name)
	}
	return minGeneration - 1, nil
}

func digestRevivals(revivals []*wire.ClusterEntry) string {
	digest := xxhash.New()
	for _, entry := range revivals {
		_, _ = fmt.Fprintln(digest, entry.Key, entry.Version) // A hash does not fail.
	}
	return string(binary.BigEndian.AppendUint64(nil, digest.Sum64()))
}

func (e *Executor) hasReregistered(node *wire.Node, digest string) bool {
	return string(e.Membership.GetEntry(reregisteredKeyPrefix+node.Name).GetValue()) == digest
}

func (e *Executor) reregisterDocuments() {
	state, hasShardKey := &e.reregistration, map[string]bool{}
	for _, entry := range e.Membership.ListEntries(directory.RevivalKeyPrefix) {
		if state.needsScan(entry) {
			state.startedVersions[entry.Key] = entry.Version
			// A complete revival counts too, because this node may have run on another disk meanwhile.
			hasShardKey[strings.TrimPrefix(entry.Key, directory.RevivalKeyPrefix)] = true
		}
	}
	if len(hasShardKey) == 0 {
		e.announceReregistration()
		return
	}
	state.runningScanCount++
	e.Directory.RepublishStoredRecords(hasShardKey, func() {
		state.runningScanCount--
		e.announceReregistration()
	})
}

func (e *Executor) announceReregistration() {
	state, revivals := &e.reregistration, e.Membership.ListEntries(directory.RevivalKeyPrefix)
	finished := &wire.ClusterEntry{Key: reregisteredKeyPrefix + e.Env.Self.Name, Value: []byte(digestRevivals(revivals))}
	for _, entry := range revivals {
		if state.runningScanCount > 0 || state.needsScan(entry) {
			return
		}
		finished.Version += entry.Version + 1
	}
	e.Membership.MergeEntries(finished)
}

// awaitReregistration reports an error unless, within reregistrationTimeout, every node that is not removed
// has registered its documents since the last revival of a home shard.
func (e *Executor) awaitReregistration(done func(error)) {
	state := &e.reregistration
	if !slices.ContainsFunc(e.Membership.ListEntries(directory.RevivalKeyPrefix), directory.IsRevivalIncomplete) {
		done(nil)
		return
	}
	if !e.Overlay.IsJoined() {
		done(errors.New("this node is still joining, so it may not know every node that must register its documents"))
		return
	}
	if state.waiters = append(state.waiters, done); len(state.waiters) > 1 {
		return
	}
	e.Overlay.CrawlSites(func(reached, unreachable []*overlay.Site) {
		e.pollReregistration(append(reached, unreachable...), e.Env.Clock.Now()+reregistrationTimeout)
	})
}

func (e *Executor) pollReregistration(sites []*overlay.Site, deadline time.Duration) {
	state, revivals := &e.reregistration, e.Membership.ListEntries(directory.RevivalKeyPrefix)
	err := e.checkReregistration(sites, revivals)
	if state.lastError = err; err != nil && e.Env.Clock.Now() < deadline {
		e.Env.Clock.AfterFunc(pollInterval, func() { e.pollReregistration(sites, deadline) })
		return
	}
	if err == nil {
		var completed []*wire.ClusterEntry
		for _, entry := range revivals {
			completed = append(completed, &wire.ClusterEntry{Key: entry.Key, Version: entry.Version, Value: []byte(directory.ReregistrationComplete)})
		}
		e.Membership.MergeEntries(completed...)
	}
	waiters := state.waiters
	state.waiters = nil
	for _, done := range waiters {
		done(err)
	}
}

func (e *Executor) checkReregistration(sites []*overlay.Site, revivals []*wire.ClusterEntry) error {
	if !slices.ContainsFunc(revivals, directory.IsRevivalIncomplete) {
		return nil
	}
	digest := digestRevivals(revivals)
	for _, site := range sites {
		for _, node := range site.Nodes() {
			if !e.hasReregistered(node.Node, digest) && !e.Membership.IsLost(node.Node) {
				return fmt.Errorf("node %q has not registered its documents since a home shard was revived: start it, or declare it lost", node.Node.Name)
			}
		}
	}
	return nil
}
