# A copy's subdocuments are empty

**Found by** an independent test.

**Symptom.** `client.copy` succeeded, and each Yjs subdocument of the copy was empty and looked synced.

**Cause.** A subdocument is the separate document `ID/GUID`, and the copy took only the root.

**Fix.** The gateway lists the GUIDs in the content that it has read, and copies those documents first, at any depth and 16 at a time. It skips those that are deleted or not stored.
Listing the prefix instead would take unrelated documents and deleted pages, and would need every home shard. A token that does not cover a stored subdocument is refused, because the copy could only leak or omit it.

**Cost.** One scan of the content, and a merge only if that has ever had a subdocument.

**Tests.** `TestCopyHasItsSubdocumentsBeforeItsRoot`, `TestVersionsAndCopiesRequireTheirPermissions`.
