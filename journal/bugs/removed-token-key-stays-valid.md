# A removed token key stayed valid if it was the only one in its file

**Found by** a model acting as an independent tester. 6312968 has it too.

**Symptom.** With two files in `token_key_files`, the operator emptied the old one. Its tokens still worked (SEC-6), and the node's next start failed.

**Cause.** A file without a key was invalid, so the reload logged an error and kept all previous keys (SEC-9).

**First attempt.** 8a90f0df took an empty file for one without keys. A second model tester showed that `fetch-key > token.pub` then revoked a key in use,
if the node read the file meanwhile. Every session ended for good, and only 33 of 338 keystrokes were stored. A node cannot tell the two cases apart, so that was undone.

**Fix.** The keys of an empty or missing file authorize nothing from the reload that finds it so. For one minute their tokens get the retryable `unavailable` instead of
`token_invalid`, so sessions continue if the key returns. If no key at all would remain, the previous keys stay in force until the third check, so a rewrite of a node's only
file has no effect. A node starts with an empty file if another has a key. It still refuses to start with a missing file, which is usually a misspelled path.
The second tester's script stored 327 of 327 keystrokes with all three kinds of client, and 640 of 640 when the only file was empty for 22 s.

**Cost.** If a check falls into a non-atomic rewrite of one of several files, that file's tokens get 503 until the next check, 5 s later. A node whose only key file disappears
refuses all tokens 10 to 15 s later, where it used to keep serving. A client that connects with a saved token of a revoked key retries for up to a minute before it fetches another.

**Tests.** `TestRemovingTheOnlyKeyOfOneFileRevokesIt`, `TestRewriteOfAKeyFileCausesOnlyRetryableRefusals`, `TestRemovingTheLastKeyRevokesItAfterAGracePeriod`, `TestStartNeedsEveryKeyFileAndOneKey`.
