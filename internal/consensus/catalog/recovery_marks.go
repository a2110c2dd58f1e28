package catalog

import (
	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/wire"
)

// A recovery by fingerprint changes two fields of a state: the boot ID, and the vote, which is now spent. Instead of the
// state, the catalog stores a mark of 16 bytes, and sets those fields whenever it decodes the state. The next boot reads the
// marks, because a replica resumes by a stop token only if it had recovered (rule 7), and then deletes them.

type recoveryMarks struct {
	// earlierBootID is the boot whose marks were stored at the start of this one.
	earlierBootID uint64
	unwritten     *wire.RecoveryMarks
	writeCount    uint64
}

// loadMarks follows the loading of the entries.
func (c *Catalog) loadMarks() {
	start, end := disk.TableRecoveryMarks.Bounds()
	c.env.Disk.Scan(start, end, func(_, value []byte) bool {
		marks := disk.Decode[wire.RecoveryMarks](value)
		c.marks.earlierBootID = marks.BootId
		for index, position := range marks.Positions {
			if marked := c.findClosedEntry(Fingerprint{position, marks.Hashes[index]}); marked != nil {
				marked.flags |= flagMarkedEarlier
			}
		}
		return true
	})
	if c.marks.earlierBootID != 0 {
		c.deleteMarks()
	}
}

// deleteMarks costs the marked replicas only their resumption by a stop token.
func (c *Catalog) deleteMarks() {
	c.marks.unwritten = nil
	c.env.Disk.DeleteRange(disk.TableRecoveryMarks.Bounds())
}

// applyMark sets the fields of state that the mark of its entry e stands for.
func (c *Catalog) applyMark(e *entry, state *wire.ReplicaState) {
	switch {
	case e.hasFlag(flagMarked):
		state.RecoveredBootId, state.Vote = c.env.BootID, state.ReplicaId
	case e.hasFlag(flagMarkedEarlier):
		state.RecoveredBootId, state.Vote = c.marks.earlierBootID, state.ReplicaId
	}
}

// MarkRecoveredByFingerprint lets the replica with fingerprint take part in its group, with its vote in its term spent. The
// caller has established that the other voters have that fingerprint. It reports false if the replica has been loaded, changed
// or deleted since.
func (c *Catalog) MarkRecoveredByFingerprint(fingerprint Fingerprint) bool {
	found := c.findClosedEntry(fingerprint)
	if found == nil || !found.hasFlag(flagRecovering) {
		return found != nil
	}
	found.flags = found.flags&^flagRecovering | flagMarked
	c.counts.Recovering--
	if found.state != nil {
		c.applyMark(found, found.state)
	}
	if c.marks.unwritten == nil {
		c.marks.unwritten = &wire.RecoveryMarks{BootId: c.env.BootID}
	}
	marks := c.marks.unwritten
	marks.Positions, marks.Hashes = append(marks.Positions, fingerprint.Position), append(marks.Hashes, fingerprint.Hash)
	return true
}

// Flush stores the marks of this turn.
func (c *Catalog) Flush() {
	if c.marks.unwritten != nil {
		c.marks.writeCount++
		c.env.Disk.Set(disk.TableRecoveryMarks.NumericKey(c.marks.writeCount), disk.Encode(c.marks.unwritten))
		c.marks.unwritten = nil
	}
}
