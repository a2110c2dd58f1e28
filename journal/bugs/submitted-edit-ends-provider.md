# An offline edit through `provider.session` ended the session

**Found by** an independent test of the change that merges a provider's offline edits, which had caused it. No release has it.

**Symptom.** After `provider.session.submit(update)` without a connection, the reconnect ended the session with a `TypeError`.

**Cause.** `withdrawDeletedContent` assumed that the provider had submitted each unsent edit.

**Fix.** It withdraws nothing if one of them is the application's.

**Cost.** In that case, content that was inserted and deleted offline is sent, as in 0.4.0.

**Test.** "an update that is submitted to the provider's session offline is saved with the provider's".
