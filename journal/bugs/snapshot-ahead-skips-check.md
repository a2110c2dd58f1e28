# A Yjs snapshot ahead of the document erased an acknowledged edit

A model acting as an independent tester found this.

**How it showed.** A job wrote snapshots with a `seq` that was one too high while somebody typed. Within 26 requests one got 200, and replaced a keystroke that it
lacked. All later typing of that author stayed pending for new readers.

**Cause.** The gateway skipped its check for a seq beyond the last one, and left the refusal to the owner. An edit that arrived in between made the seq valid.

**Fix.** The gateway answers `snapshot_beyond_end` itself, for every kind of document. A terminal answer to a retry must exclude the earlier attempts, which the
owner's refusal did and the gateway's refusals did not. So the gateway now raises the fence count before any of them. A restore between the check and the write had the same effect, so the write now names the history that was checked.

**Cost.** The refusal of a retried snapshot needs a request to the owner.

**Tests.** `TestSnapshotBeyondTheEndIsRefusedAlthoughAnEditArrivesMeanwhile` and `TestYjsRequests/late_snapshots`.
