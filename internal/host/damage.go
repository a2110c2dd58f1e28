package host

import (
	"fmt"

	"github.com/bivane/fabric/internal/format/disk"
)

// DamageError is the value with which a read panics if it needs a damaged key. The read never returns,
// so no caller mistakes a lost key for an absent one.
//
// A DamageError that reaches the host ends the boot. The host neither commits the turn's writes nor sends
// its messages, and starts a new boot on the same store.
type DamageError struct{ Range disk.KeyRange }

func (e *DamageError) Error() string {
	return fmt.Sprintf("the stored keys in %s are damaged", e.Range)
}

// CatchDamage runs operation, and returns the DamageError that interrupted it, or nil.
func CatchDamage(operation func()) (damage *DamageError) {
	defer func() {
		cause := recover()
		if damage, _ = cause.(*DamageError); damage == nil && cause != nil {
			panic(cause)
		}
	}()
	operation()
	return nil
}

// CheckDamage panics with a DamageError if one of damaged overlaps the range of a read.
func CheckDamage(damaged []disk.KeyRange, read disk.KeyRange) {
	for _, candidate := range damaged {
		if candidate.Overlaps(read) {
			panic(&DamageError{candidate})
		}
	}
}

// Quarantine is the part of a Store that reports lost data. When a read, a compaction or the scrub finds
// a damaged block, the store durably removes the block's key range from all its levels.
type Quarantine interface {
	// ListDamage returns the damaged ranges, oldest first. Reads in them panic, also after a restart.
	// The caller must not modify the result.
	ListDamage() []disk.KeyRange
	// AcknowledgeDamage is a write that removes the first count ranges from that list. Each of their keys
	// then has its newest value or is absent. None has an older value.
	AcknowledgeDamage(count int)
	// DiscardDamagedFiles deletes the copies that the store has kept of the acknowledged ranges.
	DiscardDamagedFiles()
}
