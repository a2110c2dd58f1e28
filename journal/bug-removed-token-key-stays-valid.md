# A removed token key stays valid if it was the only one in its file (open)

**Found by** a model acting as an independent tester. 6312968 has it too.

**Symptom.** With two files in `token_key_files`, the operator emptied the old one. Its tokens still worked (SEC-6), and the node's next start failed.

**Cause.** A file without a key is invalid, so the reload logs an error and keeps all previous keys (SEC-9).

**Attempt.** 8a90f0df took an empty file for one without keys. A second model tester showed that `fetch-key > token.pub` then revoked a key in use,
if the node read the file meanwhile. Every session ended for good, and only 33 of 338 keystrokes were stored. A node cannot tell the two cases apart, so that was undone.

**Test.** `TestRemovingTheOnlyKeyOfOneFileRevokesIt` is expected to fail.
