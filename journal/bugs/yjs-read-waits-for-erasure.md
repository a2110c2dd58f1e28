# A read of a large Yjs document was silent for over 5 s

A model acting as an independent tester found this.

**How it showed.** With 6 million map entries and no editor, a read took up to 12 s without a byte, and three readers overloaded the owner.

**Cause.** A reader's node must discard deleted content first, which reads the whole document. That had no deadline, every node repeated it if there was nothing to
discard, and the memory for the snapshot was taken without admission.

**Fix.** After 4 s the reader gets `unavailable`, and the erasure continues. A document that needs over 64 MiB of memory gets a snapshot even without deleted content, so
later reads at any node need no check. The snapshot's memory is admitted.

**Cost.** The first readers of such a document retry until the erasure has ended. Answering at once would hand them deleted text. Such a document is also
written again after each writer that leaves, which before happened only after a deletion.

**Test.** `TestReadIsRefusedWhileAnErasureDoesNotEnd`.
