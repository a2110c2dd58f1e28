package backup

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/operations/backup/archive"
)

// The values of Salvaged.Outcome.
const (
	// OutcomeListed is the outcome before WriteSalvage.
	OutcomeListed = "listed"
	OutcomeSaved  = "saved"
	// OutcomeDeleted says that the history ends with its deletion, so the file omits it.
	OutcomeDeleted = "deleted"
	// OutcomeSkipped says that the file has another history with the same document ID.
	OutcomeSkipped = "skipped"
	OutcomeFailed  = "failed"
)

// Salvaged is one history of a document of which nodes have set replicas aside.
type Salvaged struct {
	DocumentID string   `json:"document_id"`
	HistoryID  uint64   `json:"history_id"`
	Nodes      []string `json:"nodes"`
	Outcome    string   `json:"outcome"`
	// Seq is the last seq that was saved.
	Seq         uint64 `json:"seq,omitempty"`
	IsDiscarded bool   `json:"discarded,omitempty"`
	// replicas starts with the one that has the most recent log.
	replicas []heldReplica
}

type heldReplica struct {
	*wire.UnregisteredReplica
	node *wire.Node
}

func (r heldReplica) getConfiguration() *wire.Configuration { return r.State.Record.Configuration }

// runSalvageStep returns a callError if the command's own node cannot be used.
func (c *Cluster) runSalvageStep(ctx context.Context, key string, step *wire.Salvage) (*wire.SalvageResult, error) {
	result, err := c.Call(ctx, &wire.MaintenanceCall{Key: key, Operation: &wire.MaintenanceCall_Salvage{Salvage: step}})
	switch {
	case err != nil:
		return nil, callError{err}
	case result.Salvage == nil:
		return nil, callError{errors.New("the node runs a release without `bivane salvage`")}
	case result.Salvage.Failure != "":
		return nil, errors.New(result.Salvage.Failure)
	default:
		return result.Salvage, nil
	}
}

// ListUnregistered returns the histories that nodes have set aside, of documentIDs or else of all documents. They are ordered
// by ID, and then by falling generation. A node that does not answer is a failure, because it may have the most recent log.
func (c *Cluster) ListUnregistered(ctx context.Context, documentIDs []string) ([]*Salvaged, error) {
	cluster, err := c.runSalvageStep(ctx, "", &wire.Salvage{})
	if err != nil {
		return nil, err
	}
	type historyKey struct {
		documentID string
		historyID  uint64
	}
	histories := map[historyKey]*Salvaged{}
	for _, node := range cluster.Nodes {
		err := c.listNodeReplicas(ctx, node, func(replica heldReplica) {
			key := historyKey{location.DocumentID(replica.Key), location.GetHistoryID(replica.getConfiguration())}
			if len(documentIDs) == 0 || slices.Contains(documentIDs, key.documentID) {
				history := cmp.Or(histories[key], &Salvaged{DocumentID: key.documentID, HistoryID: key.historyID, Outcome: OutcomeListed})
				histories[key], history.Nodes, history.replicas = history, append(history.Nodes, node.Name), append(history.replicas, replica)
			}
		})
		if _, isFatal := errors.AsType[callError](err); isFatal {
			return nil, err
		} else if err != nil {
			c.addFailure("replicas may be missing, because " + err.Error())
		}
	}
	for _, history := range histories {
		slices.Sort(history.Nodes)
		slices.SortFunc(history.replicas, func(a, b heldReplica) int {
			return cmp.Or(cmp.Compare(b.LastTerm, a.LastTerm), cmp.Compare(b.LastIndex, a.LastIndex))
		})
	}
	return slices.SortedFunc(maps.Values(histories), func(a, b *Salvaged) int {
		return cmp.Or(cmp.Compare(a.DocumentID, b.DocumentID),
			cmp.Compare(b.replicas[0].getConfiguration().Generation, a.replicas[0].getConfiguration().Generation), cmp.Compare(a.HistoryID, b.HistoryID))
	}), nil
}

func (c *Cluster) listNodeReplicas(ctx context.Context, node *wire.Node, visit func(heldReplica)) error {
	for afterKey, hasMore := "", true; hasMore; {
		result, err := c.runSalvageStep(ctx, afterKey, &wire.Salvage{Node: node})
		if err != nil {
			return err
		}
		for _, replica := range result.Replicas {
			afterKey = replica.Key
			visit(heldReplica{replica, node})
		}
		hasMore = result.More
	}
	return nil
}

// WriteSalvage writes histories, a result of ListUnregistered, as a backup, and sets their outcomes. A backup has each ID once.
func (c *Cluster) WriteSalvage(ctx context.Context, output *archive.Writer, histories []*Salvaged) error {
	summary, lastSavedID := &archive.Summary{StartedAt: time.Now().UTC().Format(time.RFC3339), PartitionCount: 1}, ""
	for _, history := range histories {
		if history.DocumentID == lastSavedID {
			history.Outcome = OutcomeSkipped
			continue
		}
		document, err := c.salvageReplica(ctx, history.replicas[0])
		switch {
		case err != nil:
			history.Outcome = OutcomeFailed
			err = c.recordFailure(history.replicas[0].Key, err)
		case document == nil:
			// A restore of the deletion would apply to the document that has the ID now.
			history.Outcome = OutcomeDeleted
		default:
			history.Outcome, history.Seq, lastSavedID = OutcomeSaved, document.Seq, history.DocumentID
			c.Progress.DocumentCount.Add(1)
			err = output.WriteDocument(document)
		}
		if err != nil {
			return err
		}
	}
	summary.DocumentCount = c.Progress.DocumentCount.Load()
	summary.FailureCount, summary.Failures = c.Progress.FailureCount.Load(), c.ListFailures()
	return output.Finish(summary)
}

// salvageReplica returns nil if the replica's document was deleted.
func (c *Cluster) salvageReplica(ctx context.Context, replica heldReplica) (*archive.Document, error) {
	detached := newDetachedDocument()
	for step := (&wire.Salvage{Node: replica.node, StorageId: replica.State.StorageId}); ; {
		result, err := c.runSalvageStep(ctx, replica.Key, step)
		if err != nil {
			return nil, err
		}
		for _, stored := range result.Values {
			detached.store.Set(stored.Key, stored.Value)
			step.AfterStoreKey = stored.Key
		}
		if !result.More {
			break
		}
	}
	if isDeleted := detached.openReplica(replica.State); isDeleted {
		return nil, nil
	}
	// The copy is a cluster of one document, which is read as in any backup.
	source := &Cluster{Call: detached.answerRead}
	document, err := source.copyDocument(ctx, &wire.KeyedRecord{Key: replica.Key, Record: replica.State.Record}, semaphore.NewWeighted(maxPendingBytes))
	c.Progress.ByteCount.Add(source.Progress.ByteCount.Load())
	return document, err
}

// DiscardUnregistered erases the replicas of history for good.
func (c *Cluster) DiscardUnregistered(ctx context.Context, history *Salvaged) error {
	for _, replica := range history.replicas {
		if _, err := c.runSalvageStep(ctx, replica.Key, &wire.Salvage{Node: replica.node, StorageId: replica.State.StorageId, Discard: true}); err != nil {
			return c.recordFailure(replica.Key, err)
		}
	}
	history.IsDiscarded = true
	return nil
}
