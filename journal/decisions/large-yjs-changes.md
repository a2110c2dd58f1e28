# Large Yjs changes and full documents

## Problem

Each insertion of a Yjs client depends on its earlier ones. When the fabric refused one change, for the 4 MiB edit limit or
the 128 MiB document limit, everything that the user typed afterwards was lost. A full document also refused the deletion that
would have shrunk it.

## A change above the edit limit

| Option | Result |
|---|---|
| Cut the update into valid smaller ones | The first release did so between structs. A single binary or string value cannot be cut, each library needs the cutting code, and readers see half a change. y-prosemirror deletes a node whose required children are missing, so half a change can destroy content. |
| Store fragments as edits, and join them in readers | Not built. Released providers and HTTP readers would skip them. |
| Merge the change into a snapshot | Not built. Current subscribers never receive a snapshot, and every one would download the whole document. |
| One edit, which the owner writes in parts | Chosen. It reuses the staging of large snapshots, and readers see an ordinary edit. |

The log entry holds a digest in place of the data, so followers and client windows never read the parts. The state lists the
large edits after the snapshot, because a truncation must keep their parts, which precede other edits.

Three `PATCH` requests with one random value of 100 MB took 3.2, 2.4 and 2.7 s on `bivane dev --sites 4`. Another document's
longest ack was 232, 53 and 44 ms. The machine had a load of 45 on 32 cores, so the figures are noisy.

## A full document

| Option | Result |
|---|---|
| Only a reserve for deletions | Kept for clients that append directly, but an editor's "select all and delete" also inserts a paragraph. |
| Store the deletions, compact, then store the insertions | Not built. It is not atomic, and a replacement that does not fit would leave the document empty. |
| Judge a change by the compacted size | Chosen. The gateway computes that size at some seq, and the owner adds the edits since. The stored size can reach 260 MiB until the compaction. |

For a change that does not fit, a terminal close code stops y-websocket 3.1 and strands the undo that would have helped. Holding the
change for good would hide the failure from the application. So the node holds it for 10 s and then closes with a code that
lets the client return. The price is that the client uploads the change again each time.

## What the tests found

- The session layer rebuilds a subscribing read field by field, and dropped `keep_deleted`. The in-memory service hid that, and
  the simulated cluster showed it.
- The test that loses every hundredth ack stalled in 2 of about 280 runs, when exactly 100 edits were in flight: the first one's ack was lost
  in every round. An ack for a later edit now counts for the earlier ones.
