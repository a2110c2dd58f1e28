package backup

import (
	"errors"
	"fmt"
	"slices"

	"github.com/bivane/fabric/internal/archive/history"
)

// chooseClusters selects the sources: the target itself, and at most one other cluster. Without ClusterID, that is the only one that
// does not descend from the target, as a drill does. It fails unless the archive shows that this one precedes the target.
func (r *archiveRestore) chooseClusters(targetID uint64) error {
	clusterIDs, err := history.ListClusters(r.Store)
	if err != nil {
		return fmt.Errorf("list the archive: %w", err)
	}
	if r.target, err = history.ReadCluster(r.Store, targetID); err != nil {
		return fmt.Errorf("list the archive: %w", err)
	}
	hasOwnDocuments := slices.Contains(clusterIDs, targetID)
	if !hasOwnDocuments && r.readsLiveDocuments() {
		clusterIDs = append(clusterIDs, targetID)
	}
	others, successorIDs, err := r.listOtherClusters(clusterIDs)
	if err != nil {
		return fmt.Errorf("list the archive: %w", err)
	}
	if r.ClusterID != 0 {
		others = slices.DeleteFunc(others, func(other *history.Cluster) bool { return other.ID != r.ClusterID })
	} else {
		others = slices.DeleteFunc(others, func(other *history.Cluster) bool { return slices.Contains(successorIDs, other.ID) })
	}
	if slices.Contains(clusterIDs, targetID) && (r.ClusterID == 0 || r.ClusterID == targetID) {
		r.ownID, r.outcome.ClusterIDs = targetID, []uint64{targetID}
	}
	switch {
	case len(clusterIDs) == 0:
		return errors.New("the archive is empty: check its URL")
	case len(others) == 0 && r.ownID == 0, len(others) > 1, len(others) == 1 && r.ClusterID == 0 && hasOwnDocuments && !r.mayPrecedeTarget(others[0]):
		return fmt.Errorf("the archive has the clusters %016x, and the target is %016x: choose the source with --cluster-id", clusterIDs, targetID)
	case len(others) == 1:
		r.otherID, r.outcome.ClusterIDs = others[0].ID, append(r.outcome.ClusterIDs, others[0].ID)
		r.replacesOther = r.options.AddedPrefix == "" && !slices.Contains(successorIDs, r.otherID)
	}
	return nil
}

// listOtherClusters also returns the target's ID and those of the clusters that were restored from it, directly or not.
func (r *archiveRestore) listOtherClusters(clusterIDs []uint64) (others []*history.Cluster, successorIDs []uint64, err error) {
	for _, clusterID := range clusterIDs {
		if clusterID != r.target.ID {
			other, err := history.ReadCluster(r.Store, clusterID)
			if err != nil {
				return nil, nil, err
			}
			others = append(others, other)
		}
	}
	successorIDs = []uint64{r.target.ID}
	for index := 0; index < len(successorIDs); index++ {
		for _, other := range others {
			if slices.Contains(other.SourceIDs, successorIDs[index]) && !slices.Contains(successorIDs, other.ID) {
				successorIDs = append(successorIDs, other.ID)
			}
		}
	}
	return others, successorIDs, nil
}

func (r *archiveRestore) mayPrecedeTarget(other *history.Cluster) bool {
	if len(r.target.SourceIDs) > 0 {
		return slices.Contains(r.target.SourceIDs, other.ID)
	}
	return !other.StartedAt.After(r.target.StartedAt)
}

// recordSource ignores a failure, because the credentials may be read-only. A later restore then asks for --cluster-id.
func (r *archiveRestore) recordSource() {
	if !r.replacesOther {
		return
	}
	// A new cluster may have written its marker since the last call.
	if target, err := history.ReadCluster(r.Store, r.target.ID); err == nil {
		_ = target.RecordSource(r.Store, r.otherID)
	}
}
