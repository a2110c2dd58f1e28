package maintenance

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/directory"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/overlay"
)

// After a revival of a home shard every node registers its documents again, and until all have, a record in that shard
// does not prove where a document is (I9). Package directory does each node's part. This file finds out that all are done.

// reregistrationTimeout is how long a command waits for the other nodes.
const reregistrationTimeout = 10 * time.Second

type reregistration struct {
	// lastError is the last result of checkReregistration.
	lastError error
	// waiters share one check of the other nodes.
	waiters []func(error)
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
	if refusal := e.Directory.RegisterUnconfirmed(shard); refusal != nil {
		return refusal
	}
	command := request.GetShardCommand()
	key := cmp.Or(command.GetCreate().GetKey(), command.GetAbort().GetKey(), request.GetShardRead().GetKey())
	revival := e.Membership.GetEntry(directory.RevivalKeyPrefix + shardKey)
	isReplacement := command.GetReplaced() != nil
	if key == "" || revival == nil || !isReplacement && shard.FindRecord(key) != nil {
		return nil
	}
	if e.IsListingIncomplete(shardKey) {
		return e.refuseUntilReregistered("whether the document exists")
	}
	return e.Directory.CheckIssuer(command.GetCreate())
}

// CheckRecovery returns an error while no replica may recover with the help of the home shard with shardKey. A later
// history of its ID may serve on nodes that have not registered their documents again.
func (e *Executor) CheckRecovery(shardKey string) *wire.Error {
	if !e.IsListingIncomplete(shardKey) {
		return nil
	}
	return e.refuseUntilReregistered("whether another document has the same ID")
}

// CheckListing returns an error while the home shard with shardKey may lack the records of some documents.
func (e *Executor) CheckListing(shardKey string) *wire.Error {
	if !e.IsListingIncomplete(shardKey) {
		return nil
	}
	return e.refuseUntilReregistered("which documents exist")
}

// refuseUntilReregistered returns a retryable error which says that question is open.
func (e *Executor) refuseUntilReregistered(question string) *wire.Error {
	return wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "%s is unknown, because %v", question,
		cmp.Or(e.reregistration.lastError, errors.New("its home shard has just been revived")))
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
	if unreported := e.Directory.ListUnreported(e.listRemainingNodes(sites)); len(unreported) > 0 {
		return fmt.Errorf("node %q has not registered its documents since a home shard was revived: start it, or declare it lost", unreported[0].Name)
	}
	return nil
}
