# The bench's users were a handful of tenants

## Who found it

An independent review of the full-size runs.

## How it showed

It did not show in any report. The manual gave each user its own subject, but every document's first editor was `user-0-0`. A node therefore limited thousands of typists as one tenant.
The slow-request lines had that wait in `entry_queue_ms` and `owner_queue_ms`, where it looked like a busy event loop.

## Cause

The subject had the user's number within its document, and not the document.

## Fix

The subject names the group and the document too. Slow-request lines have `share_queue_ms`. The writes that judge P5 are still one tenant's, and `--probe-tenant document` measures the other case.
Earlier figures of scenarios with `token_lifetime` are not comparable with later ones, and the difference is no gain of the product.

## Test

`TestEachUserHasItsOwnSubject` in `internal/harness/bench/workload`, `TestCallsCarryTheirWaitForTheShare` in `internal/serving/mailbox`, and `TestSlowRequestLogHasTheShareWaitAtTheOwner` in the simulator.
