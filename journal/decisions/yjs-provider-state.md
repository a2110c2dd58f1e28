# What "saved" means in the Yjs provider

## Problem

The first provider sent each `update` event that had another origin than its own, and was saved when all
had acks. That counts events, and was wrong in four ways. After a restore it kept sending updates whose
dependencies the document had lost. An update from a second provider that waited for a dependency was
integrated inside this provider's own transaction, and so was never sent. Subdocuments have their own
events. And one refused update ended the session, although an undo would have made everything fit.

## How to compare

A Yjs document is a set of inserted IDs and a set of deleted IDs, so "saved" is the inclusion of two pairs of
sets. Times are for a document of 100,000 structs and 50,000 deleted ranges, in Node, in three alternating
runs on a heavily loaded machine.

| Option | Median keystroke | Open | Result |
|---|---|---|---|
| Count events | 20, 22, 17 µs | 508, 544, 408 ms | Wrong, as above |
| Compare state vectors | | | Not built: a deletion does not change them |
| `Y.encodeStateAsUpdate` against the stored state vector | 7 to 11 ms | | Each call rebuilds the whole delete set |
| A second `Y.Doc` with the stored state | | | Not built: it doubles the memory and the work of every edit |
| Ranges of IDs, updated from each transaction, page and ack | 36, 32, 40 µs | 862, 548, 772 ms | Chosen |

The open is slower because every struct is also added to the ranges. A shortcut for ranges that arrive in
order, and a cheaper search for surrogates, each changed nothing that could be measured, and were removed.

Yjs deletes some things by itself: the loser of two concurrent map values, and the content of a deleted type.
No update need contain those deletions. Counting them would leave every viewer unsaved and make every editor
send the same edit. Ignoring all deletions in the provider's own transactions would bring back the fault with a
second provider. So the provider recognises them by their position in the `Y.Doc`.

## Refusals

The queue of updates belongs to the provider, not to its session. After any refused edit the session takes a new
client ID, and the provider uploads what the document lacks, encoded again from the `Y.Doc` without deleted content.
A paste that was undone then costs nothing. The first version did this only for a list of error codes, and missed
a value that nodes cannot parse.

Dividing a large update into edits of 4 MiB was rejected without a trial. Other editors would see half-built
nodes, which y-prosemirror deletes. The node stores one upload as one edit instead.

A cache's content is not copied to the local store when it loads, or every page load would write the whole
document. It is copied when the user types before the first sync, since that typing depends on it.

## Surrogate pairs

CodeMirror compares code units, so a step from 😀 to 😁 replaces only the second half. Yjs then turns both old
halves into U+FFFD without an event, and UTF-8 does the same to the new one. The sets of IDs are equal, and the
texts are not.

| Option | Result |
|---|---|
| A CodeMirror filter that widens each change | Not built. Every application would have to add it, for every editor |
| Show U+FFFD in the editor too | Honest, but the emoji is still destroyed. Used only for a half without a partner |
| Remember the inserted surrogates by ID, and insert a divided pair again as a whole | Chosen. It needs no change to an application |

An undo first brought back two U+FFFD, because it copies the deleted halves. The provider now restores their content.

## The randomized test

`examples/tiptap` checks each page that says "Saved" against a new client. With the reset after a restore removed,
both of its default seeds fail. It has found these faults:

- With tokens of 3 s on a slow link, an edit just below 4 MiB was sent again without end. The next token waited
  behind it, the session expired, and the next `Open` waited behind the discarded copy. An update above 256 KiB is
  now an upload, whose token is checked once, and a session sends a backlog of that size only after `Opened`.
- An editor and a new client had the same IDs in another order. The cause is in Yjs 13.6: in a nested text "XYZ", delete
  "YZ", undo, insert "abc" before "Z", delete the text, and undo. The author sees "XYabcZ" and every peer "XZYabc",
  because a restored item's right origin lies left of its origin. That happened in 130 of 20,000 random sequences
  of 14 steps. The provider now gives such items their real neighbours as origins before anything encodes them, and
  none diverges. Dividing the struct in the encoding was tried first, but the author's `y-indexeddb` cache would still
  have had the other text. The node's compaction also changed the order where plain Yjs did not, by joining two
  structs at such a right origin, and no longer does.
- StarterKit appends an empty paragraph after a remote change while the binding ignores transactions, so the
  editor had a paragraph that its `Y.Doc` lacked. The example turns `trailingNode` off.
- The test itself placed the cursor between two blocks, where Tiptap throws at the next Enter.
