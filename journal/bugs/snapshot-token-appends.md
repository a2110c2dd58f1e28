# A token with only `snapshot` appended edits

A model acting as an independent tester found this.

**How it showed.** A token that got 403 for an append wrote a Yjs snapshot with new text. The document got an edit with that token's subject.

**Cause.** The gateway appends what a snapshot adds, so that connected clients receive it. It did not check the permission for that.

**Fix.** Without `write`, a snapshot that changes the content gets 403. Storing it without the edit would leave connected clients behind.
A `Y.Doc` derives some deletions by itself, of losing map values and inside deleted types. The node derives the same, so a job that only
compacts is not refused for them. The deletion of redundant formatting does count as a change, because the node cannot tell it from a real one.

**Cost.** A snapshot that changes the content needs the `write` permission.

**Test.** `TestSnapshotWithoutThePermissionWriteChangesNoContent`.
