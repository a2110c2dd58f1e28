# A fenced or older snapshot changed a Yjs document

A model acting as an independent tester found this.

**How it showed.** A snapshot with an outdated `fence_count` got 503, and one below the stored snapshot got 200. Both replaced "agreed text" with "stale text".

**Cause.** The gateway appended what the snapshot added, and only then did the owner check the snapshot's fence, seq and size.

**Fix.** That append carries a `SnapshotGuard`, and the owner orders the edit only if it would accept the snapshot at that moment. A check at the
gateway would not do: a retry can raise the fence and get its final answer between that check and the append.

**Cost.** One new field between nodes. A snapshot that is fenced or overtaken just after its edit has still added that edit. Its answer is then retryable or 200,
so it claims nothing else.

**Tests.** `TestYjsRequests/late_snapshots` and `TestEditOfASnapshotIsRefusedWithThatSnapshot`.
