# A second tab deleted a closing tab's last edits

**Found by** a model acting as an independent tester, in Chromium.

**Symptom.** One tab opened a document while another unloaded with an unfinished write. The last edit was neither sent nor kept in 15 of 60 runs with 200 KB, and in 3 of 84 with 4 bytes (SAVED-7).

**Cause.** `localStorage` reaches another process late, and a Web Lock does not order it. The claim missed the copy, and the deletion of the whole queue then found it.

**Fix.** A sender deletes only up to the last edit of its claim. The next claim sends the rest.

**Cost.** Such an edit arrives a few seconds later, and may follow edits of the second tab, as it would if that had opened the document a second earlier.

**Test.** "keeps an edit that is stored after its claim" in `sdk/typescript/test/claimed-queues.test.ts`.
