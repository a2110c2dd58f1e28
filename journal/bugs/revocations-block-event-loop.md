# Many revocations of one subject froze a node

## Who found it

An independent test.

## How it showed

2,000 revocations of a subject with 2,000 sessions on other documents stopped the event loop for 35 s.

## Cause

Each revocation started a timer that checked each session against each revocation, under a mutex that `AddRevocation` took on the event loop.

## Fix

A document's check looks up the prefixes of its ID. The revocations of one second share a timer, which checks each session once, outside that mutex. The event loop no longer takes it.

## Cost

None. `BenchmarkScalingOfRevocations` takes 1.3 ms for 2,000 revocations and sessions, and 17 ms for 20,000. The check of a listing still scans its subject's revocations.

## Test

`TestRevocationsDoNotWaitForTheChecksOfWatches` in `internal/security/auth`.
