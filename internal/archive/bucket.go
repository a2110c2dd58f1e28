package archive

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/bivane/fabric/internal/archive/object"
	"github.com/bivane/fabric/internal/host"
)

// A bucket is checked again after recheckInterval, or after retryInterval while it is unusable.
const recheckInterval, retryInterval = time.Minute, 2 * time.Second

// bucket is this archiver's store for one residency.
//
// A mark says what an archive has, so it names the archive's ID, and the bucket has an empty object with that ID: its marker.
// An archiver whose bucket lacks the marker refuses all calls, because it would split the archive or leave a gap in it. If all
// archivers do, the operator has replaced or emptied the bucket. The archive then gets a higher ID, and every document is uploaded again.
type bucket struct {
	archive   *Archive
	archivers *archiverSet
	store     host.ObjectStore
	timer     *host.Timer
	// The last result of a check sets one of these to the ID that it looked for, and the other to 0.
	verifiedID, missingID uint64
	// markerSuffix is the low half of the IDs that this boot chooses, so a repeated attempt writes the same marker.
	markerSuffix uint32
	// hasFailed is set while the store answers the checks with errors.
	isChecking, hasFailed bool
}

func newBucket(a *Archive, residency string, store host.ObjectStore) *bucket {
	b := &bucket{archive: a, archivers: a.dependencies.Registry.getSet(residency), store: store, markerSuffix: a.dependencies.Env.Random.Uint32()}
	b.timer = a.dependencies.Env.Clock.NewTimer(b.checkMarker)
	return b
}

// handleClusterState follows a change of the archivers or of the ID.
func (b *bucket) handleClusterState() {
	if archiveID := b.archivers.getArchiveID(); archiveID != b.verifiedID && (archiveID != b.missingID || b.isAbandoned()) {
		b.timer.RunWithin(0)
	}
}

// isAbandoned reports whether every archiver's bucket lacks the marker.
func (b *bucket) isAbandoned() bool {
	return !slices.ContainsFunc(b.archivers.archivers, func(other *archiver) bool { return other.missingID != b.archivers.getArchiveID() })
}

func (b *bucket) checkMarker() {
	d, archiveID := b.archive.dependencies, b.archivers.getArchiveID()
	if b.isChecking {
		return
	} else if archiveID == 0 || !d.Membership.HasClusterState() {
		b.timer.Reset(retryInterval)
		return
	}
	prefix := object.FormatMarkerPrefix(d.Membership.ClusterID(), b.archivers.residency)
	mayReplace, nextID := archiveID == pendingArchiveID || b.isAbandoned(), (archiveID>>32+1)<<32|uint64(b.markerSuffix)
	foundID, err := archiveID, error(nil)
	b.isChecking = true
	d.Env.RunBlocking(func() {
		if _, err = b.store.GetObjects([]string{formatMarkerKey(prefix, archiveID)}); errors.Is(err, host.ErrNoObject) && mayReplace {
			foundID, err = createMarker(b.store, prefix, nextID)
		}
		if err == nil {
			err = checkListed(b.store, formatMarkerKey(prefix, foundID))
		}
	}, func() {
		b.isChecking = false
		b.handleCheck(archiveID, foundID, err)
	})
}

func (b *bucket) handleCheck(archiveID, foundID uint64, err error) {
	d, residency := b.archive.dependencies, b.archivers.residency
	hadFailed := b.hasFailed
	b.hasFailed = false
	switch {
	case err == nil:
		if foundID != archiveID && archiveID != pendingArchiveID {
			d.Env.Logger.Warn("the archive has a new bucket, so every document is uploaded again; earlier versions stay in the former one", "residency", residency)
		}
		b.verifiedID, b.missingID = foundID, 0
		d.Registry.publishID(residency, foundID)
	case errors.Is(err, host.ErrNoObject):
		if b.missingID != archiveID {
			d.Env.Logger.Error("this node's bucket is not the one that has the archive, and is not used until all archivers have it", "residency", residency)
		}
		b.verifiedID, b.missingID = 0, archiveID
	default:
		if b.hasFailed = true; !hadFailed {
			d.Env.Logger.Error("this node cannot use its bucket of the archive", "residency", residency, "error", err)
		}
		b.archive.statistics.StoreErrorCount++
		b.timer.Reset(retryInterval)
		return
	}
	if b.timer.Reset(recheckInterval); b.verifiedID == 0 {
		b.timer.Reset(retryInterval)
	}
	b.archive.ReviewClusterState()
}

// checkListed finds a store that accepts objects which no restore could list, as one does whose endpoint already names the bucket.
func checkListed(store host.ObjectStore, key string) error {
	isListed := false
	err := store.ScanKeys(key, "", func(listed string, _ host.StoredAtFunc) bool {
		isListed = listed == key
		return false
	})
	if err == nil && !isListed {
		return fmt.Errorf("the bucket's listing omits the object %s: check that the endpoint does not name the bucket", key)
	}
	return err
}

func formatMarkerKey(prefix string, archiveID uint64) string {
	return fmt.Sprintf("%s%016x", prefix, archiveID)
}

// createMarker returns the ID of a marker that another archiver has just written for the same change, and otherwise writes one for archiveID.
func createMarker(store host.ObjectStore, prefix string, archiveID uint64) (uint64, error) {
	var existingID uint64
	// A directory cannot be listed before its first object, and an unneeded marker is harmless.
	_ = store.ScanKeys(fmt.Sprintf("%s%08x", prefix, archiveID>>32), "", func(key string, _ host.StoredAtFunc) bool {
		if parsed, err := strconv.ParseUint(strings.TrimPrefix(key, prefix), 16, 64); err == nil {
			existingID = parsed
		}
		return true
	})
	if existingID != 0 {
		return existingID, nil
	}
	return archiveID, store.PutObject(formatMarkerKey(prefix, archiveID), nil)
}
