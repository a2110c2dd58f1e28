# Text inserted within a surrogate pair left the editor and the document different

## Who found it

A model acting as an independent tester.

## How it showed

Quill inserted a newline between the halves of a saved `😁`, and deleted it. Quill showed `😁`, but the saved document had two U+FFFD.

## Cause

Yjs overwrites both halves without telling the editor. The provider checks inserted halves and the boundaries of deletions, but not the neighbours of an insertion.

## The attempt

The provider also repaired the origin and right origin of each inserted item, if they had been a pair. The editor then showed the stored text, but the emoji
was still lost. Each U+FFFD also got a new ID, and two concurrent insertions within one pair then merged to wrong text, which they do not otherwise. It was dropped.

## Test

"an editor shows the stored text after a newline within a pair is deleted" in `sdk/typescript/test/yjs-undo.test.ts` is expected to fail.

## Outcome

Fixed by [the surrogate guard](../decisions/surrogate-guard.md), which prevents the split. The test passes.
