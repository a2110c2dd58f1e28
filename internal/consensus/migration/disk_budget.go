package migration

import (
	"errors"
	"time"
)

const (
	// spaceAmplification allows for the copies of an import in the store's log and in its compactions.
	spaceAmplification = 2
	// diskShortageDuration is how long a node is full after a state did not fit, so that its owner chooses another node.
	diskShortageDuration = 15 * time.Second
)

var errNoDiskSpace = errors.New("its disk has too little free space")

// diskBudget keeps the imports of a node from making its disk low.
type diskBudget struct {
	// spareBytes is the free space above the low-disk threshold at the last measurement.
	spareBytes int64
	// reservedBytes is the size of the unfinished imports, and unmeasuredBytes that of those that have ended since the measurement.
	reservedBytes, unmeasuredBytes int64
	shortageEndsAt                 time.Duration
}

// SetSpareDiskBytes records a measurement of the free space above the low-disk threshold.
func (m *Migrator) SetSpareDiskBytes(spareBytes int64) {
	m.disk.spareBytes, m.disk.unmeasuredBytes = spareBytes, 0
}

// HasDiskShortage reports whether the node has refused a replica for its size within diskShortageDuration.
func (m *Migrator) HasDiskShortage() bool {
	return m.disk.shortageEndsAt != 0 && m.env.Clock.Now() < m.disk.shortageEndsAt
}

// admitStateSize returns errNoDiskSpace, and starts a shortage, unless stateBytes of key fit beside the other imports.
func (m *Migrator) admitStateSize(key string, stateBytes uint64) error {
	addedBytes := int64(stateBytes)
	if unfinished := m.inboundByKey[key]; unfinished != nil {
		addedBytes -= unfinished.reservedBytes
	}
	if addedBytes <= 0 || m.disk.reservedBytes+m.disk.unmeasuredBytes+addedBytes <= m.disk.spareBytes/spaceAmplification {
		return nil
	}
	m.disk.shortageEndsAt = m.env.Clock.Now() + diskShortageDuration
	return errNoDiskSpace
}

// reserveSpace raises the reservation of transfer to stateBytes.
func (d *diskBudget) reserveSpace(transfer *receiver, stateBytes uint64) {
	addedBytes := max(0, int64(stateBytes)-transfer.reservedBytes)
	transfer.reservedBytes += addedBytes
	d.reservedBytes += addedBytes
}

// releaseSpace ends the reservation of transfer at the next measurement.
func (d *diskBudget) releaseSpace(transfer *receiver) {
	d.reservedBytes -= transfer.reservedBytes
	d.unmeasuredBytes += transfer.reservedBytes
	transfer.reservedBytes = 0
}
