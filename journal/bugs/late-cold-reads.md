# A burst of cold reads got its first bytes after 8 to 14 s

## Who found it

A model acting as an independent tester.

## How it showed

150 documents of 66,000 edits each were read at once at one node. Over half of the reads got their first byte after 8 s or more.

## Cause

A read whose transfer had started had no deadline, and all transfers share the node's CPU.

## Fix

The [deadline of a read](restarted-deadline.md) now covers its transfer. On a host with a load average near 90, all 150 reads got their refusal after 5 s, rounded.
With a retry after 1 s, the last had its page after 40 to 45 s, and after 35 to 40 s without the deadline (one run each).

A follower still fetches from the owner what its own replica has. That costs time, and breaks no bound.

## Test

`TestRetriesOfAReadShareOneSlowTransfer` in `internal/harness/simulation`.
