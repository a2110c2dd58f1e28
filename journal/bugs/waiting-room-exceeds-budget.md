# A room that waits for a dependency keeps its node over budget

**Found by** a model that tested the [reload queue](held-yjs-updates-of-large-documents.md). Starting an update's minute at the load caused it. That stays, because updates were lost without it.

**Symptom.** With `memory_mb = 256`, clients of four documents of 76 MB each sent a keystroke without its dependency, and left. The idle node refused most opens for 255 s (LOAD-1).

**Cause.** An overdue reload may exceed the budget, and its room then stays for the whole minute.

**Fix.** A reloaded room without headroom waits for about a second. Its updates are then [retained](yjs-dependency-waits-at-another-node.md), and the document is loaded again only if it changes.

**Cost.** A dependency that arrives later needs another load, which may again wait a minute before it exceeds the budget. The node refuses opens during such a load.

**Test.** `TestRoomDoesNotWaitForADependencyBeyondTheBudget`.
