# A repeated DELETE got 204, and the only PUT of a new ID got 200

## Who found it

A model acting as an independent tester.

## How it showed

A DELETE of a deleted document got 204 if its first attempt met a paused node. The only PUT of a new ID got 200 while other nodes
restarted.

## Cause

Both answers were guesses. A router took any tombstone for the success of a deletion that had an unanswered attempt. It remembered
only the last group that it had prepared for a creation, and a second router of the site knew of none.

## Fix

The gateway gives each creation and deletion a random `request_id`, which all attempts carry. The configuration stores that of the
request which created or deleted the document, and the answer compares the two. It costs 10 bytes in such a record. The simulator
now also checks that no deletion succeeds after the document was deleted.

## Test

`internal/node/fabric/request_identity_test.go`.
