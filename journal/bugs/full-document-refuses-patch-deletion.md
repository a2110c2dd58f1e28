# A full document refused a deletion by PATCH

A model acting as an independent tester found this.

**How it showed.** 500 bytes below 128 MiB, a `PATCH` that only deleted 100 words got 413, although the same update was accepted as a plain edit.

**Cause.** Scattered deletions divide a struct, which makes the compacted document larger. The gateway refused everything above the limit, without the owner's reserve for deletions.

**Fix.** The gateway leaves an update without insertions to the owner. The same code plans the changes that wait for a y-websocket client and the provider's uploads.

**Cost.** None is known. Nothing was measured.

**Test.** `TestYjsRequests/full_document`.
