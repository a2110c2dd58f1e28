# A provider applies half of a change that the document already stores (open)

## Who found it

The model that fixed [stored updates without their dependency](stored-yjs-updates-without-dependency.md), by reading. A test then showed it.

## How it shows

The document has an edit that replaces content, and lacks something that the replacement depends on. Every reader applies the deletion, and keeps the
insertion pending. An editor may then delete a parent that it finds empty.

## Cause

Yjs applies a delete set at once. Such an edit comes from a released library after a restore, or from an application that appends Yjs updates to a plain
session. The owner does not parse edits.

## The attempt

A trial version of the provider held back each received edit that deletes something and lacks a dependency. Against a real cluster it showed the old
paragraph, took typing into it, and reported that as saved. After a compaction the paragraph and the typing were gone: the deletion has an ack, so nodes
discard the content, and a snapshot no longer says which deletion belonged to which insertion. The trial thus lost confirmed text in addition, and disagreed
with y-websocket clients meanwhile. It was dropped.

## Test

The expected failure is "the document stores a replacement without its dependency" in `sdk/typescript/test/yjs-known-issues.test.ts`.

## Outcome in 0.4.0

The owner now [refuses such an edit](../decisions/parking.md) on every interface, and the test above is an ordinary one. What an earlier release has stored remains: its deletion has an ack and may be
compacted, so hiding it loses text as the attempt did. `TestReplacementThatAnEarlierReleaseStoredWithoutItsBaseIsNotServedInPart` is expected to fail.
