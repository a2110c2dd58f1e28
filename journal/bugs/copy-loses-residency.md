# A copy loses its source's residency

**Found by** an independent test.

**Symptom.** The copy of a labelled Yjs document with deleted text had no label, and was stored at any site and in the common archive.

**Cause.** A read of such a document builds a new page without the deleted text. `Page.CopyHeader` omitted `residency`, from which the copy takes its label.

**Fix.** It keeps the label. `wiretest.RequireCopiedFields` sets each field of a message in turn, and fails unless a function copies it or the test lists it as omitted. It covers `Page.CopyHeader`,
`Chunk.CopyWithPairs`, `Edit.CopyWithData` (which replaces two functions), `routing.CopyRequest`, `newNodeQuery` and `copyWithoutPart`. Within minutes it found a new field of `Chunk`. There is no cost.

**Test.** `TestCopiesOfMessagesKeepEveryField`.
