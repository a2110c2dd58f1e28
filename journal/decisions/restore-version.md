# What restoreVersion reverts, and how two restores exclude each other

**Problem.** [Three bugs](../bugs/restore-version-is-not-tied-to-its-call.md) showed that a restore needs a base, the state that it reverts, and a rule for a second restore. The options below were compared by reasoning, not by measurement.

| base | result |
|---|---|
| The `Y.Doc` when the version has arrived | Deletes text that was saved after the call. |
| The `Y.Doc` at the call | Misses an acknowledged edit that is still downloading. |
| The document at the call's first read | Deletes later text if that read is delayed. |
| Refuse if the `Y.Doc` lacked any edit | Fails about every second call beside a typist. |
| **The `Y.Doc` at the call, and the edits that were ordered before the call** | Chosen. |

A browser's clock can be minutes off, so a `Locate` response now has the node's time. The best of three samples gives a time that is early by one response's delay, so a doubtful edit stays.
It assumes that the nodes' clocks agree. A node of 0.4.0 sends no time, and the library then uses its own.

| exclusion | result |
|---|---|
| A Yjs client ID that is derived from the revert | Merges only equal reverts. A third user's keystroke makes them differ. |
| One Yjs client ID for the document's next restore | The check for `yjs_id_conflict` is not atomic, and a miss corrupts the document. |
| Apply both, and let the later one repair | Shows the content twice, and for good if that client crashes. |
| A conditional edit, whose client ID starts with `restore-` | Built first. It starves beside busy writers, and a compaction causes a false conflict. A large revert is an upload, so an empty edit announced it, which a restore that was called in between did not see. |
| Upload the insertions as pending structs, and release them with a conditional edit | A conflict or a crash leaves megabytes pending for ever, and the document must hold both contents. |
| **A counter in the document, and one client ID for each of its values** | Chosen. |

Each revert adds one deleted element of a reserved Yjs client, so the base's state vector counts the restores, also after a compaction. The node refuses a revert whose element the document has.
That check is not atomic, so it also derives the edit's client ID from the counter, and the owner's client window stores only the first of two concurrent edits. A node of 0.4.0 refuses the request's unknown field, and stores nothing. A fallback without the field would double the content again.
