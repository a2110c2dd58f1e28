package archive

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/link"
	"github.com/bivane/fabric/internal/network/membership"
	"github.com/bivane/fabric/internal/network/overlay"
)

const (
	// An entry of the cluster state with archiverKeyPrefix and a node's name is a wire.Archiver, or empty once that node has no bucket.
	archiverKeyPrefix = "archiver/"
	// One with idKeyPrefix and a residency has the archive's ID. Its version is the ID's high half, so the entry that wins has the higher ID.
	idKeyPrefix = "archive-id/"
	// pendingArchiveID stands for the ID until an archiver has reached its bucket. Every real ID is higher.
	pendingArchiveID = 1
)

// Registry has the cluster's archives: one for the documents without a residency, and one for each label. Any may be missing.
// It keeps host.Environment.ArchiveIDs current.
type Registry struct {
	env        *host.Environment
	links      *link.Manager
	overlay    *overlay.Overlay
	membership *membership.Membership
	sets       map[string]*archiverSet
}

// NewRegistry must precede the load of the catalog.
func NewRegistry(env *host.Environment, links *link.Manager, ring *overlay.Overlay, members *membership.Membership) *Registry {
	r := &Registry{env: env, links: links, overlay: ring, membership: members, sets: map[string]*archiverSet{}}
	r.readClusterState()
	return r
}

// getSet never returns nil. residency must be that of a document or a bucket, which bounds the number of sets.
func (r *Registry) getSet(residency string) *archiverSet {
	set := r.sets[residency]
	if set == nil {
		set = &archiverSet{env: r.env, links: r.links, overlay: r.overlay, residency: residency}
		r.sets[residency] = set
	}
	return set
}

func (r *Registry) readClusterState() {
	previous := map[string][]*archiver{}
	for residency, set := range r.sets {
		previous[residency], set.archivers, set.interval, set.nearest = set.archivers, nil, 0, nil
	}
	r.env.ArchiveIDs = map[string]uint64{}
	for _, entry := range r.membership.ListEntries(archiverKeyPrefix) {
		published := &wire.Archiver{}
		if published.UnmarshalVT(entry.Value) != nil || published.Node == nil || published.IntervalMs <= 0 || r.membership.IsLost(published.Node) {
			continue
		}
		for _, bucket := range published.Buckets {
			r.getSet(bucket.Residency).addArchiver(published, bucket.MissingId, previous[bucket.Residency])
			r.env.ArchiveIDs[bucket.Residency] = r.readID(bucket.Residency)
		}
	}
}

func (r *Registry) readID(residency string) uint64 {
	if value := r.membership.GetEntry(idKeyPrefix + residency).GetValue(); len(value) == 8 {
		return max(binary.BigEndian.Uint64(value), pendingArchiveID)
	}
	return pendingArchiveID
}

func (r *Registry) publishID(residency string, archiveID uint64) {
	r.membership.MergeEntries(&wire.ClusterEntry{Key: idKeyPrefix + residency, Version: archiveID >> 32, Value: binary.BigEndian.AppendUint64(nil, archiveID)})
}

func listResidencies[Value any](byResidency map[string]Value) []string {
	return slices.Sorted(maps.Keys(byResidency))
}
