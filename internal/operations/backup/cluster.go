// Package backup implements the backup, restore, revive and salvage commands. They run in the command's own
// process, and send one step at a time to a node's admin port.
package backup

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/version"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/gateway/problem"
	"github.com/bivane/fabric/internal/host/timeouts"
)

const (
	// retryTimeout is how long a step is repeated after retryable errors. It covers a failover and P5.
	retryTimeout = 15 * time.Second
	// overloadTimeout replaces retryTimeout while the errors say that a node is overloaded.
	overloadTimeout = 5 * time.Minute
	retryDelay      = 250 * time.Millisecond
	// maxListedFailures bounds the errors that are kept; all are counted.
	maxListedFailures = 1000
	shardConcurrency  = 128
	// maxPendingBytes bounds the documents that are in progress, in the command and so in the nodes. A larger one runs alone.
	maxPendingBytes = 32 << 20
)

var (
	errLost = errors.New("it is lost, because the nodes of all its replicas were removed")
	// A node ignores the fields that it does not know, and so does the command.
	errOtherRelease = errors.New("the node runs a release with another wire format, so a part of each document " +
		"would be omitted: run the command with that node's own binary")
)

// Cluster is the target of one command.
type Cluster struct {
	// Call reaches the node that the operator has named. Its error ends the command.
	Call CallFunc
	// Connect, unless it is nil, lets a restore use the other nodes too.
	Connect func(ctx context.Context, adminURL string) (CallFunc, error)
	// Concurrency is the number of documents in progress at a time.
	Concurrency int
	Progress    Progress

	entryNodes entryNodes
	mutex      sync.Mutex
	failures   []string
	// hasListingGap is set once a failure says that documents may be missing.
	hasListingGap atomic.Bool
}

// Progress counts the finished work. It may be read at any time.
type Progress struct {
	ShardCount, DocumentCount, ByteCount, FailureCount atomic.Uint64
}

// callError says that the node cannot be used, and ends the command.
type callError struct{ error }

func (e callError) Unwrap() error { return e.error }

// sizeError refuses a document of sizeBytes, which is above the request's limit.
type sizeError struct {
	error
	sizeBytes uint64
}

// listSites returns the sites that can take documents, and the node's wire format.
func (c *Cluster) listSites(ctx context.Context) (*wire.MaintenanceResult, error) {
	return c.Call(ctx, &wire.MaintenanceCall{Operation: &wire.MaintenanceCall_ListSites{ListSites: true}, MaxClusterVersion: uint32(version.MaxCluster)})
}

// submitRequest runs request at the owner of key. A refusal is a *protocol.Error.
func (c *Cluster) submitRequest(ctx context.Context, entrySite, key string, request *wire.Request) (*wire.Response, error) {
	call := &wire.MaintenanceCall{Key: key, EntrySite: entrySite, Operation: &wire.MaintenanceCall_Request{Request: request}}
	overloadDeadline := time.Now().Add(overloadTimeout)
	for deadline := time.Now().Add(retryTimeout); ; {
		startedAt := time.Now()
		result, err := c.sendCall(ctx, call)
		if err != nil {
			return nil, callError{err}
		}
		// A request outlasts its timeout only while its transfer makes progress, and that time is no outage.
		if transferDuration := time.Since(startedAt) - timeouts.Request; transferDuration > 0 {
			deadline, overloadDeadline = deadline.Add(transferDuration), overloadDeadline.Add(transferDuration)
		}
		failure := result.Response.GetError()
		if failure == nil {
			return result.Response, nil
		}
		if failure.IsDocumentLost {
			return nil, errLost
		}
		if failure.SizeBytes > 0 {
			return nil, sizeError{problem.FromWire(failure), failure.SizeBytes}
		}
		if failure.Code == wire.ErrorCode_ERROR_CODE_OVERLOADED && failure.RetryAfterMs > 0 {
			deadline = time.Now().Add(retryTimeout)
		}
		if !failure.IsRetryable() || time.Now().After(deadline) || time.Now().After(overloadDeadline) {
			return nil, problem.FromWire(failure)
		}
		select {
		case <-time.After(max(retryDelay, time.Duration(failure.RetryAfterMs)*time.Millisecond)):
		case <-ctx.Done():
		}
	}
}

// recordFailure notes that one document or home shard has failed, so that the command continues with
// the others. It returns err if that must end the command instead.
func (c *Cluster) recordFailure(key string, err error) error {
	if _, isFatal := errors.AsType[callError](err); err == nil || isFatal {
		return err
	}
	c.addFailure(fmt.Sprintf("%s: %v", describeKey(key), err))
	return nil
}

func (c *Cluster) addFailure(description string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.Progress.FailureCount.Add(1) <= maxListedFailures {
		c.failures = append(c.failures, description)
	}
}

// ListFailures returns the first errors of the documents and home shards that have failed.
func (c *Cluster) ListFailures() []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.failures
}

func describeKey(key string) string {
	if location.IsShardKey(key) {
		return "home shard " + key[1:]
	}
	return fmt.Sprintf("document %q", location.DocumentID(key))
}

// Partition selects the home shards whose index modulo Count is Index. Count is at least 1.
type Partition struct {
	Index, Count int
}

// CountShards returns the number of home shards in p.
func (p Partition) CountShards() int { return (location.ShardCount-p.Index-1)/p.Count + 1 }

// visitDocuments runs visit, concurrently, for each document that is registered when its shard is read.
func (c *Cluster) visitDocuments(ctx context.Context, partition Partition, visit func(context.Context, *wire.KeyedRecord) error) error {
	visits, ctx := errgroup.WithContext(ctx)
	visits.SetLimit(c.Concurrency)
	var listings errgroup.Group
	listings.SetLimit(shardConcurrency)
	for index := partition.Index; index < location.ShardCount; index += partition.Count {
		listings.Go(func() error {
			defer c.Progress.ShardCount.Add(1)
			return c.recordFailure(location.ShardKey(index), c.listShard(ctx, index, func(listed *wire.KeyedRecord) {
				visits.Go(func() error { return visit(ctx, listed) })
			}))
		})
	}
	listingErr := listings.Wait()
	if err := visits.Wait(); err != nil {
		return err
	}
	return listingErr
}

func (c *Cluster) listShard(ctx context.Context, index int, visit func(*wire.KeyedRecord)) error {
	for afterKey, hasMore := "", true; hasMore; {
		listing, err := c.readListing(ctx, index, afterKey)
		if err != nil {
			return err
		}
		for _, listed := range listing.GetRecords() {
			afterKey = listed.Key
			visit(listed)
		}
		hasMore = listing.GetMore()
	}
	return nil
}

// readListing waits up to retryTimeout for a revived shard to regain its documents, and then reports a gap.
func (c *Cluster) readListing(ctx context.Context, index int, afterKey string) (*wire.ShardListing, error) {
	request := &wire.Request{Operation: &wire.Request_ShardList{ShardList: &wire.ShardList{AfterKey: afterKey}}}
	for waitDuration := time.Duration(0); ; waitDuration += retryDelay {
		response, err := c.submitRequest(ctx, "", location.ShardKey(index), request)
		if err != nil || !response.Listing.GetIsIncomplete() || c.hasListingGap.Load() {
			return response.GetListing(), err
		}
		if waitDuration >= retryTimeout {
			c.reportListingGap("some node has not registered its documents since a home shard was revived")
			return response.Listing, nil
		}
		select {
		case <-time.After(retryDelay):
		case <-ctx.Done():
		}
	}
}

// reportListingGap adds a failure for the first reason that is not empty.
func (c *Cluster) reportListingGap(reason string) {
	if reason != "" && !c.hasListingGap.Swap(true) {
		c.addFailure("documents may be missing, because " + reason)
	}
}
