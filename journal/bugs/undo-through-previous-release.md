# An undo through a node of 0.4.0 took every document for ownerless

**Found by** an independent test of a rolling upgrade.

**Symptom.** `restore --at-time --add-prefix` with the admin URL of a node of 0.4.0 compared no document with the archive, and so succeeded without the edits that were not uploaded yet.

**Cause.** That node refuses to relay a read of the history, and the command took the refusal for an absent owner.

**Fix.** The command then reads the seq with a plain read, and fails for a document whose edits the archive lacks.

**Cost.** Such a node cannot have an owner upload, so repeat the command after `archive_interval` or through an upgraded node. A plain read does not show an unarchived snapshot, so the restore has the edits that it replaces.

**Test.** `TestUndoThroughANodeThatRefusesHistoryReadsOmitsNoEdit`.
