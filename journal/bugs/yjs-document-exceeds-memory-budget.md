# A node refuses a provider of a Yjs document that it cannot decode

**Found by** a review of [the provider's sync](../decisions/provider-sync.md).

**Symptom.** If the decoded document needs more than about 75% of `memory_mb`, and edits follow its snapshot, a `YjsProvider` gets `overloaded`. The node cannot compact the document either, so its deleted content stays.
0.3.0 served such a provider beside a connected editor.

**Cause.** Both the difference for a provider and a compaction decode the whole document.

**Not fixed.** Passing the stored edits on, as 0.3.0 did, would give a later reader deleted text. A merge in bounded memory needs random access to the structs of all edits, which the decoder does not have. It was not attempted.
The error names the memory that the document needs, and a node with a higher `memory_mb` serves and compacts it.

**Test.** `TestProviderSyncsADocumentThatTheNodeCannotDecode` is expected to fail.
