package world

import (
	"time"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/storage/memory"
)

// Disk is a node's storage device. It outlives the node's boots.
type Disk struct {
	// SyncCount counts the syncs that all boots started.
	SyncCount int

	node *Node
	// Each stop and start replaces the store, so that a killed boot cannot write to it.
	store      *memory.Store
	extraDelay time.Duration
	isHung     bool
	// The last sync of the running boot whose time has elapsed.
	elapsedSyncID uint64
}

// Image is a crash-consistent copy of a disk.
type Image struct{ store *memory.Store }

// Contents returns what the copy holds.
func (i Image) Contents() host.Reader { return i.store.Inspect() }

// Synced returns what the disk would hold after a power loss now.
func (d *Disk) Synced() host.Reader { return d.CopyImage().store.Inspect() }

// CopyImage copies the synced contents of the disk.
func (d *Disk) CopyImage() Image { return Image{d.store.Clone(0, nil)} }

// RollBack crashes the node if it is running, and replaces the disk's contents with image.
func (d *Disk) RollBack(image Image) {
	d.node.Crash()
	d.store = image.store
}

// Wipe crashes the node if it is running, and empties the disk.
func (d *Disk) Wipe() { d.RollBack(Image{memory.New(nil)}) }

// InjectDamage destroys the keys in damaged, as a damaged block does. The node notices at its first read in
// that range, or at Scrub. The range must not overlap disk.NodeMetadata, which would keep a real node down.
func (d *Disk) InjectDamage(damaged disk.KeyRange) {
	if !d.node.IsRunning() {
		// The store may be an Image that is used again.
		d.closeStore(0)
	}
	d.store.InjectDamage(damaged)
}

// HasDamage reports whether the node has yet to handle any injected damage.
func (d *Disk) HasDamage() bool { return d.store.HasDamage() }

// Written returns the running boot's view of the disk. Reading it does not find damage.
func (d *Disk) Written() host.Reader { return d.store.Inspect() }

// Scrub makes the store find all its damage.
func (d *Disk) Scrub() {
	d.store.Scrub()
	d.node.Do(func() {})
}

// SetExtraDelay makes each later sync take delay longer.
func (d *Disk) SetExtraDelay(delay time.Duration) { d.extraDelay = delay }

// SetHung stops or continues the completion of syncs.
func (d *Disk) SetHung(isHung bool) {
	d.isHung = isHung
	if d.node.IsRunning() && d.elapsedSyncID != 0 {
		d.finishSync(d.elapsedSyncID)
	}
}

func (d *Disk) openStore(b *boot) host.Store {
	w := d.node.world
	d.elapsedSyncID = 0
	d.store = d.store.Clone(0, func(syncID uint64) {
		d.SyncCount++
		w.AfterFunc(w.config.SyncDuration+d.extraDelay, func() {
			if b.isAlive() {
				d.finishSync(syncID)
			}
		})
	})
	return d.store
}

// closeStore keeps the first keptCommitCount unsynced commits and discards the rest.
func (d *Disk) closeStore(keptCommitCount int) { d.store = d.store.Clone(keptCommitCount, nil) }

func (d *Disk) finishSync(syncID uint64) {
	d.elapsedSyncID = max(d.elapsedSyncID, syncID)
	if d.isHung {
		return
	}
	d.store.CompleteSync(syncID)
	b := d.node.boot
	b.environment.Disk.MarkSynced(syncID)
	b.environment.Disk.MarkSynced(d.elapsedSyncID)
	b.postAction(func() { b.environment.Disk.HandleSynced(syncID) })
}
