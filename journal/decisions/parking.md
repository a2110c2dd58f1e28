# The document checks the base of a Yjs change, and parks updates

## The problem

Yjs applies deletions at once and keeps insertions pending. Only `PATCH` checked for that, so a session could [store half of a change](../bugs/stored-half-of-yjs-change.md).
And a y-websocket update whose dependency was late [waited at one node](../bugs/yjs-dependency-waits-at-another-node.md), which polled the document and gave up after 24 hours.
Both need someone who sees every edit, and who knows which Yjs IDs the document has. That is the owner.

## Where the state vector comes from

Only the last option was built. The others were rejected by reasoning.

| option | outcome |
|---|---|
| Every replica updates it when it applies an entry | Three parses for each edit. The owner needs a second copy for its pipeline, and old documents and restores still need a reading of the log, as a second mechanism. |
| The gateway computes it after a refusal, and sends it to the owner | A release would depend on a gateway that may have stopped, and the simulator has none. |
| The owner reads the whole log in each epoch | No stored state, but the first replacement after each move or reopening reads up to 128 MiB. |
| The owner derives it, and logs checkpoints | Chosen. An old or restored document is one without a checkpoint, so there is no migration. |

The set of IDs only grows, and its union does not depend on order. So every partial result is a lower bound, which is enough to accept. Only a refusal has to wait, and a lost or old checkpoint only costs time.

A state vector alone is not enough, because insertions may arrive in any order. The frontier keeps the pending ones as runs with their dependencies on other clients. A run ends only where a struct
needs more of another client than its predecessors did, so one author's snapshot is a single run.

## What is refused

Refusing every missing dependency would be wrong for a client that syncs by state vector: its difference repeats the stored pending structs, and has all deletions that it ever saw. So only new insertions
count. A deletion of missing content harms no reader, because the change is whole as soon as that content arrives.

The first version checked only documents with the Yjs flag. That missed the reported case, whose document only plain sessions had written. Such a document is now checked while all its data parses as Yjs.
One edit that does not parse ends the parsing for that epoch.

A `PATCH` adds the deletions that Yjs derives, such as that of a losing map value. They would have turned an early insertion into a refused replacement, so the gateway leaves them out in that case.

## Parking

Parking is an option of an append, which gives it routing, fences, creation and retries without new code. The client ID is a hash of the subject and the update, so any node may repeat it.
The owner releases it as an ordinary edit under that ID and the subject that the gateway verified. An envelope in the log was rejected, because any writer could append one with another's name.

The updates are values of the split. As log entries they would have held back the truncation of the log, and with it the erasure of deleted text. No state says that a release is due: the next owner finds that out.

Two merged updates can each need a part of the other. They are released together, as consecutive edits, once the document has everything else.

## Cost

`BenchmarkAppend` runs one edit from the request to its application, without network or disk. Three runs each, on a loaded machine:

| edit | unchecked, µs | checked, µs | more allocations |
|---|---|---|---|
| Not Yjs | 3.0 to 3.6 | 2.9 to 3.1 | 0 |
| Keystroke | 3.0 to 3.2 | 3.7 to 4.0 | 3 |
| Replacement | 2.6 to 2.8 | 4.0 to 4.7 | 6 |

Without a checkpoint, a snapshot of a million structs and 29 MB takes 156 to 189 ms, in 93 turns. The owner holds one copy of it meanwhile, outside the memory budget.
The frontier takes an update's runs in one turn, so a snapshot with millions of runs would delay the node. That was not measured.

## Divided downloads

Parts relied on Yjs 13, which keeps everything after a gap in a client's clocks pending. Yjs 14 and yrs wait only for origins and parents. A node cannot tell them apart, and a probe would leave a struct in the client's
document. So the last part now has every element that needs no other part. Text still divides, because it hangs on its first character. The first values of a root map do not, so such a
document must arrive within the client's timeout, also with `single_provider`.

## Imports with deleted content

The state of a `gc: false` document cannot be told from that of one with an undo history. Keeping its deleted content would leak text for ever, and discarding it breaks versions, so the request must choose.
A `Y.Doc` divides structs where it deletes. A body with a partly deleted struct is therefore a merge of updates, and is accepted as before. So is an import into a document that has content.
