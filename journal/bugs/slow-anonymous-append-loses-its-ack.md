# A slow append without `client_id` was stored, but got an error

**Found by** an independent test, before the release. The [entries of unanswered appends](anonymous-append-stored-at-each-node.md) had caused it.

**Symptom.** With 1.5 s for each sync, 8 of 8 appends of 70 KiB were stored and got `unavailable`. Release 0.4.0 acknowledged all of them within 3.2 s. With other delays, a stored append got `overloaded`.

**Cause.** Every append that took over 1.5 s needed a claim, whose commit did not fit into the rest of the deadline. The estimate of that commit was the duration of a command that commits nothing.
A claim also had the age of the HTTP request, and a node refuses to start a request that is 3 s old.

**Fix.** The publication starts after 3 s. The commands that follow the edit have their own age. A request leaves the claim to its repetition unless twice the wait for the edit still fits.

**Cost.** An append that takes over 3 s gets `in_progress` once. A publication has 1.75 s, and otherwise the request gets `unavailable`. With 1.5 s for each sync, that still hit the 4 of 8 appends that took over 3 s.

A trace of each step later showed two causes of the remaining errors. A published edit whose commit outlasted its own deadline got `unavailable`, and now gets `in_progress`.
The others came while a suddenly slow disk had left the document without an owner, or a commit took over 4.5 s. Appends with a `client_id` and release 0.4.0 got `unavailable` then too: with 3.2 s for each sync, 20 and 21 of 24.

**Tests.** `TestAnonymousAppendIsAcknowledgedWhenEachCommitIsSlow` and `TestPublishedAppendWhoseCommitOutlastsTheDeadlineIsInProgress`.
