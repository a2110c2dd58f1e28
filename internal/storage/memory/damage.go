package memory

import (
	"slices"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/host"
)

// device holds the damage of a store. It is independent of commits, as that of a disk is.
type device struct {
	// latent holds the ranges that no read has touched yet.
	latent []disk.KeyRange
	// found holds every other range, acknowledged or not, in the order of discovery.
	found []disk.KeyRange
}

func (d *device) clone() *device { return &device{slices.Clone(d.latent), slices.Clone(d.found)} }

// checkDamage finds the latent damage in the range of a read, and panics if the read needs a damaged key.
func (v view) checkDamage(read disk.KeyRange) {
	v.device.latent = slices.DeleteFunc(v.device.latent, func(damaged disk.KeyRange) bool {
		if damaged.Overlaps(read) {
			v.device.found = append(v.device.found, damaged)
		}
		return damaged.Overlaps(read)
	})
	host.CheckDamage(v.ListDamage(), read)
}

func (v view) hasDamage() bool { return len(v.device.latent)+len(v.ListDamage()) > 0 }

// ListDamage implements host.Quarantine.
func (v view) ListDamage() []disk.KeyRange { return v.device.found[v.acknowledgedCount:] }

// AcknowledgeDamage implements host.Quarantine.
func (s *Store) AcknowledgeDamage(count int) {
	s.acknowledgedCount += count
	s.isDirty = true
}

// DiscardDamagedFiles implements host.Quarantine. This store has no files.
func (s *Store) DiscardDamagedFiles() {}

// InjectDamage destroys the keys in damaged, as a damaged block does. The store notices at the first read
// in that range, or at Scrub.
func (s *Store) InjectDamage(damaged disk.KeyRange) {
	s.device.latent = append(s.device.latent, damaged)
	s.deleteKeys(damaged)
	s.synced.deleteKeys(damaged)
	for _, unsynced := range s.unsynced {
		unsynced.state.deleteKeys(damaged)
	}
}

// HasDamage reports whether any injected damage is still to be found or acknowledged.
func (s *Store) HasDamage() bool { return s.hasDamage() }

// Scrub finds all injected damage.
func (s *Store) Scrub() {
	s.device.found, s.device.latent = append(s.device.found, s.device.latent...), nil
}

// Inspect returns a reader of the current keys, for checks from outside the node. To that reader, damaged keys are absent.
func (s *Store) Inspect() host.Reader { return view{tree: s.tree, device: &device{}} }
