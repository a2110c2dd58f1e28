package history

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/bivane/fabric/internal/archive/object"
	"github.com/bivane/fabric/internal/host"
)

// sourcePrefix follows a cluster's prefix in the key of an empty object, which ends with the ID of a cluster that it was restored from.
const sourcePrefix = "source."

// Cluster describes a cluster by the objects beside its documents.
type Cluster struct {
	ID uint64
	// Residencies has those whose archive is, or has been, in this store. The first of them started at StartedAt.
	Residencies []string
	StartedAt   time.Time
	SourceIDs   []uint64
}

// ReadCluster returns a cluster without residencies if that has never used store.
func ReadCluster(store host.ObjectStore, clusterID uint64) (*Cluster, error) {
	cluster, prefix := &Cluster{ID: clusterID}, object.FormatClusterPrefix(clusterID)
	err := store.ScanKeys(prefix+object.MarkerPrefix, "", func(key string, getStoredAt host.StoredAtFunc) bool {
		if residency, isMarker := object.ParseMarkerKey(key); isMarker {
			if storedAt := getStoredAt(); len(cluster.Residencies) == 0 || storedAt.Before(cluster.StartedAt) {
				cluster.StartedAt = storedAt
			}
			cluster.Residencies = append(cluster.Residencies, residency)
		}
		return true
	})
	if err != nil {
		return nil, err
	}
	return cluster, store.ScanKeys(prefix+sourcePrefix, "", func(key string, _ host.StoredAtFunc) bool {
		if sourceID, err := strconv.ParseUint(strings.TrimPrefix(key, prefix+sourcePrefix), 16, 64); err == nil {
			cluster.SourceIDs = append(cluster.SourceIDs, sourceID)
		}
		return true
	})
}

// RecordSource notes in store that c is restored from the cluster sourceID, unless c does not use store.
func (c *Cluster) RecordSource(store host.ObjectStore, sourceID uint64) error {
	if len(c.Residencies) == 0 || slices.Contains(c.SourceIDs, sourceID) {
		return nil
	}
	return store.PutObject(fmt.Sprintf("%s%s%016x", object.FormatClusterPrefix(c.ID), sourcePrefix, sourceID), nil)
}

// IsLive reports whether store shows new objects, which a result of HideLaterObjects does not.
func IsLive(store host.ObjectStore) bool {
	_, isEarlier := store.(earlierStore)
	return !isEarlier
}
