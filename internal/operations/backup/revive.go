package backup

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/gateway/problem"
	"github.com/bivane/fabric/internal/network/signing"
)

// The values of Finding.Condition.
const (
	ConditionUndecided = "undecided"
	ConditionRevivable = "revivable"
	ConditionRevived   = "revived"
	ConditionDestroyed = "destroyed"
)

// Finding describes a split or home shard that has no quorum, or had none until it was revived.
type Finding struct {
	// Group is "document ID" or "home shard N".
	Group      string   `json:"group"`
	DocumentID string   `json:"document_id,omitempty"`
	Condition  string   `json:"condition"`
	Reason     string   `json:"reason,omitempty"`
	Survivor   string   `json:"survivor,omitempty"`
	LostNodes  []string `json:"lost_nodes,omitempty"`
	// Seq is the last seq that a revived document kept. Later acknowledged edits are lost.
	Seq *uint64 `json:"seq,omitempty"`
	// CommittedSeq is at most Seq. The edits between them may have replaced acknowledged ones.
	CommittedSeq *uint64 `json:"committed_seq,omitempty"`
}

// ReviveOptions selects what FindLostQuorums examines and does.
type ReviveOptions struct {
	// DocumentIDs restricts the search. Without any, it covers every home shard and document.
	DocumentIDs []string
	Revive      bool
	// SignOrder signs the order for one revival, if the node asks for that. It is called concurrently.
	SignOrder func(clusterID uint64, order *wire.ClusterEntry) (*wire.ClusterEntry, error)
	// OnFinding runs for one Finding at a time.
	OnFinding func(Finding)
}

// FindLostQuorums reports the groups that have lost their quorum, and revives them if asked to.
func (c *Cluster) FindLostQuorums(ctx context.Context, options ReviveOptions) error {
	var reportMutex sync.Mutex
	inspectGroup := func(ctx context.Context, group *wire.KeyedRecord) error {
		result, err := c.sendInspection(ctx, group, options)
		if err != nil {
			return err
		}
		if failure := result.Response.GetError(); failure != nil {
			return fmt.Errorf("%s: %w", describeKey(group.Key), problem.FromWire(failure))
		}
		if !location.IsShardKey(group.Key) {
			c.Progress.DocumentCount.Add(1)
		}
		if result.GetDiagnosis().GetCondition() != wire.Condition_CONDITION_INTACT {
			reportMutex.Lock()
			defer reportMutex.Unlock()
			options.OnFinding(newFinding(group.Key, result.Diagnosis))
		}
		return nil
	}
	inspectKeys := func(keys []string) error {
		var inspections errgroup.Group
		inspections.SetLimit(c.Concurrency)
		slices.Sort(keys)
		for _, key := range slices.Compact(keys) {
			inspections.Go(func() error { return inspectGroup(ctx, &wire.KeyedRecord{Key: key}) })
		}
		return inspections.Wait()
	}
	// Home shards go first, because they hold the documents' records.
	shardKeys, documentKeys := listKeys(options.DocumentIDs)
	if err := inspectKeys(shardKeys); err != nil {
		return err
	}
	if len(documentKeys) > 0 {
		return inspectKeys(documentKeys)
	}
	// The node answers when the revived home shards have their documents again, or says why they may not.
	listed, err := c.listSites(ctx)
	if err != nil {
		return err
	}
	c.reportListingGap(listed.ListingGap)
	return c.visitDocuments(ctx, Partition{Count: 1}, inspectGroup)
}

// sendInspection repeats the call with a signature if a revival needs one. If the group changes meanwhile, it is reported as revivable.
func (c *Cluster) sendInspection(ctx context.Context, group *wire.KeyedRecord, options ReviveOptions) (*wire.MaintenanceResult, error) {
	inspection := &wire.Inspection{Record: group.Record, Revive: options.Revive}
	call := &wire.MaintenanceCall{Key: group.Key, Operation: &wire.MaintenanceCall_Inspection{Inspection: inspection}}
	result, err := c.Call(ctx, call)
	order := result.GetDiagnosis().GetUnsignedOrder()
	if err != nil || !options.Revive || order.GetKey() != signing.RevivalOrderPrefix+group.Key {
		return result, err
	}
	if inspection.Order, err = options.SignOrder(result.Diagnosis.ClusterId, order); err != nil {
		return nil, err
	}
	return c.Call(ctx, call)
}

// listKeys returns the keys of documentIDs and of their home shards, or of all home shards without any.
func listKeys(documentIDs []string) (shardKeys, documentKeys []string) {
	for _, documentID := range documentIDs {
		key := location.DocumentKey(documentID)
		shardKeys = append(shardKeys, location.HomeShardKey(key))
		documentKeys = append(documentKeys, key)
	}
	for index := 0; len(documentIDs) == 0 && index < location.ShardCount; index++ {
		shardKeys = append(shardKeys, location.ShardKey(index))
	}
	return shardKeys, documentKeys
}

func newFinding(key string, diagnosis *wire.Diagnosis) Finding {
	finding := Finding{
		Group: describeKey(key), Condition: strings.ToLower(strings.TrimPrefix(diagnosis.Condition.String(), "CONDITION_")),
		Reason: diagnosis.Reason, Survivor: diagnosis.Survivor, LostNodes: diagnosis.LostNodes,
	}
	if !location.IsShardKey(key) {
		finding.DocumentID = location.DocumentID(key)
		if diagnosis.Condition == wire.Condition_CONDITION_REVIVED {
			finding.Seq, finding.CommittedSeq = &diagnosis.Seq, &diagnosis.CommittedSeq
		}
	}
	return finding
}
