# A deletion waited for the uploads of all other documents

**Found by** the workday at full size, while the archive had a backlog. Of 3,769 deletions, a tenth took over 28 s, and the slowest 157 s.

**Cause.** A deletion waits until the archive has the document's last changes. That upload joined the end of the owner's queue, ran at the pace of background work, and was refused by a busy archiver like any other.
A read of the history waited in the same way.

**Fix.** A duty's task knows when a request waits for it (`Task.IsAwaited`). Its upload then leaves the queue for 32 slots of its own, ranks as a read on the event loop and the link, and may use 128 more slots at the archiver.
An archiver of 0.4.0 ignores the new flag.

**Cost.** A bulk deletion can double a node's concurrent uploads.

**Test.** `TestDeletionDoesNotWaitForTheUploadsOfOtherDocuments`.
