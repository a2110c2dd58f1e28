package catalog

// maxScannedCount entries take about 50 microseconds to skip.
const maxScannedCount = 4096

// Selection names the active replicas that a sweep is about: those that any of its fields includes.
type Selection struct {
	// IncludesPlacement selects the replicas of every group with the given members. It may be nil.
	IncludesPlacement func(*Placement) bool
	// IncludesKey may be nil. It is called for every replica, so it must be cheap.
	IncludesKey func(key string) bool
	// IncludesClass is IncludesKey with the Class of the replica, which may be the zero one. It is called at most once for each replica.
	IncludesClass func(key string, class Class) bool
	// IncludesPending and IncludesDisplaced select the replicas for which HasPendingWork and MayBeDisplaced hold.
	IncludesPending, IncludesDisplaced bool
}

// KeySource supplies the keys of one pass of a Sweep.
type KeySource interface {
	// TakeKeys returns up to limit further keys, and what follows them.
	TakeKeys(limit int) ([]string, SourceStatus)
}

// SourceStatus says whether a KeySource has further keys.
type SourceStatus uint8

const (
	// SourceReady may have more keys now.
	SourceReady SourceStatus = iota
	// SourceWaiting calls Sweep.Resume when it has more keys, or has ended.
	SourceWaiting
	// SourceEnded has no more keys in this pass.
	SourceEnded
)

// selectionSource scans the resident entries in the order of their ring positions.
type selectionSource struct {
	Selection
	catalog *Catalog
	cursor  Cursor
}

// TakeKeys implements KeySource.
func (s *selectionSource) TakeKeys(limit int) (keys []string, status SourceStatus) {
	isIncluded, scannedCount := map[*Placement]bool{}, 0
	includesPlacement := func(placement *Placement) bool {
		result, isKnown := isIncluded[placement]
		if !isKnown {
			result = s.IncludesPlacement(placement)
			isIncluded[placement] = result
		}
		return result
	}
	var selectedFlags entryFlags
	if s.IncludesPending {
		selectedFlags |= flagPending
	}
	if s.IncludesDisplaced {
		selectedFlags |= flagDisplaced
	}
	if s.catalog.entries.scanEntries(&s.cursor, func(e *entry) bool {
		if s.catalog.getCurrentFlags(e)&selectedFlags != 0 || s.IncludesPlacement != nil && includesPlacement(e.placement) ||
			s.IncludesKey != nil && s.IncludesKey(e.getKey()) || s.IncludesClass != nil && s.IncludesClass(e.getKey(), e.getClass()) {
			keys = append(keys, e.getKey())
		}
		scannedCount++
		return len(keys) < limit && scannedCount < maxScannedCount
	}) {
		return keys, SourceEnded
	}
	return keys, SourceReady
}

// getCurrentFlags reads the state of a loaded replica only if the stored flags may be wrong. The commit index is the only
// input of computeFlags that changes without a write, and it only clears flagMayHaveMissedRemoval.
func (c *Catalog) getCurrentFlags(e *entry) entryFlags {
	if e.hasFlag(flagPinned) && e.hasFlag(flagDirty|flagMayHaveMissedRemoval) {
		return computeFlags(e.state) | flagPinned
	}
	return e.flags
}
