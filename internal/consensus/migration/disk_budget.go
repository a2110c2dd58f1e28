package migration

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
)

const (
	// spaceAmplification allows for the copies of an import in the store's log and in its compactions.
	spaceAmplification = 2
	// Between two measurements, states of one chunk may take 1/smallStateDivisor of the spare space, whatever other imports reserve.
	smallStateDivisor = 32
	// sizeRefusalLifetime is how long a node is not chosen for a group whose state it had no space for.
	sizeRefusalLifetime = 30 * time.Second
	maxSizeRefusalCount = 16384
	// refusalReportLifetime exceeds the interval at which an owner repeats a refused repair.
	refusalReportLifetime = 4 * sizeRefusalLifetime
)

var errNoDiskSpace = errors.New("its disk has too little free space")

// diskBudget keeps the imports of a node from making its disk low.
type diskBudget struct {
	// spareBytes is the free space above the low-disk threshold at the last measurement.
	spareBytes int64
	// reservedBytes is the size of the unfinished imports, and unmeasuredBytes that of those that have ended since the measurement.
	reservedBytes, unmeasuredBytes int64
	// largestBytes is the size of the largest of those imports.
	largestBytes int64
	// smallStateBytes is the size of the states of one chunk that have arrived since the measurement.
	smallStateBytes int64
}

// SetSpareDiskBytes records a measurement of the free space above the low-disk threshold.
func (m *Migrator) SetSpareDiskBytes(spareBytes int64) {
	m.disk = diskBudget{spareBytes: spareBytes, reservedBytes: m.disk.reservedBytes}
	for _, key := range slices.Sorted(maps.Keys(m.inboundByKey)) {
		m.disk.largestBytes = max(m.disk.largestBytes, m.inboundByKey[key].reservedBytes)
	}
}

// HasRefusedSize reports whether node has refused this node's reservation of key for lack of disk space within sizeRefusalLifetime.
func (m *Migrator) HasRefusedSize(key string, node *wire.Node) bool {
	expiresAt, found := m.sizeRefusals.Peek(reservationID{key, node.Name})
	return found && m.env.Clock.Now() < expiresAt
}

// refusedRepair is the last repair for which this node had no disk space.
type refusedRepair struct {
	sizeBytes uint64
	expiresAt time.Duration
}

// GetRefusedRepairBytes returns the size of a replica whose repair this node has recently refused for lack of disk space, or 0.
func (m *Migrator) GetRefusedRepairBytes() uint64 {
	if m.env.Clock.Now() >= m.refusedRepair.expiresAt {
		return 0
	}
	return m.refusedRepair.sizeBytes
}

// countNewBytes returns how much a state of stateBytes adds to the disk. It either continues the retained copy of key, or replaces it.
func (m *Migrator) countNewBytes(key string, stateBytes uint64) uint64 {
	if stateBytes <= chunkBytes {
		return stateBytes
	}
	var copyBytes uint64
	if unfinished := m.inboundByKey[key]; unfinished != nil {
		copyBytes = unfinished.copyBytes
	} else {
		copyBytes = m.handler.GetCopyBytes(key)
	}
	return stateBytes - min(stateBytes, copyBytes)
}

// admitStateSize returns errNoDiskSpace unless stateBytes of key fit beside the other imports.
func (m *Migrator) admitStateSize(key string, stateBytes uint64) error {
	stateBytes = m.countNewBytes(key, stateBytes)
	addedBytes := int64(stateBytes)
	if unfinished := m.inboundByKey[key]; unfinished != nil {
		addedBytes -= unfinished.reservedBytes
	}
	// The store reuses its log during a large import, so the largest counts only one and a half times.
	requiredBytes := spaceAmplification*(m.disk.reservedBytes+m.disk.unmeasuredBytes+addedBytes) - max(m.disk.largestBytes, int64(stateBytes))/2
	fitsAsSmallState := stateBytes <= chunkBytes && m.disk.smallStateBytes+addedBytes <= m.disk.spareBytes/smallStateDivisor
	if addedBytes <= 0 || requiredBytes <= m.disk.spareBytes || fitsAsSmallState {
		return nil
	}
	return errNoDiskSpace
}

// reserveSpace raises the reservation of transfer to stateBytes.
func (d *diskBudget) reserveSpace(transfer *receiver, stateBytes uint64) {
	addedBytes := max(0, int64(stateBytes)-transfer.reservedBytes)
	transfer.reservedBytes += addedBytes
	d.reservedBytes += addedBytes
	d.largestBytes = max(d.largestBytes, transfer.reservedBytes)
	if stateBytes <= chunkBytes {
		d.smallStateBytes += addedBytes
	}
}

// releaseSpace ends the reservation of transfer at the next measurement.
func (d *diskBudget) releaseSpace(transfer *receiver) {
	d.reservedBytes -= transfer.reservedBytes
	d.unmeasuredBytes += transfer.reservedBytes
	transfer.reservedBytes = 0
}
