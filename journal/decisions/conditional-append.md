# Fair conditional appends

## Problem

With plain compare-and-append, a distant editor succeeds only if nobody else writes during its whole round trip.

`TestDistantConditionalEditorIsNotStarved` runs one editor 200 ms from the owner against four 10 ms away, for two simulated
minutes. Each waits 100 ms on average between its edits, and retries a conflict at once.

| Near editors | Design | Distant: edits, p50, p99 | One near editor: edits, p50, p99 |
|---|---|---|---|
| conditional | plain | 0 | 763, 41 ms, 180 ms |
| conditional | reservation | 160, 641 ms, 746 ms | 543, 85 ms, 336 ms |
| unconditional | plain | 0 | 952, 21 ms, 31 ms |
| unconditional | reservation | 164, 631 ms, 648 ms | 810, 31 ms, 230 ms |

## Choice

A client that conflicts twice in a row gets the next append, and the owner holds the others until it arrives. The distant
editor then needs three round trips. The near ones pay up to one of them, and only while a distant editor contends.

- The owner does not know the client's RTT, and an HTTP client needs two round trips for each attempt. So a reservation lasts
  1.5 times the client's own last retry interval.
- The second attempt must show that the client caught up. A client that repeats a stale request blocks nobody.
- Held appends are delayed and not refused, so other clients need no new error.

Not built: a reservation after the first conflict would save one round trip, but every client that conflicts once and leaves would
stall the document, and there would be no interval to size it by. Rebasing at the owner is impossible for opaque edits.

## Many contenders

With 24 contenders on 12 sites, 9 to 15% of the edits needed a fourth attempt or more. All held appends were in one queue, so
consecutive reservations could hold a plain append until it timed out, and the owner avoided that by denying reservations after 3 s.

Now only the appends that need a reservation queue for it, by the time of their first conflict, and all others run between two
reservations. A client whose turn is too far away gets a retryable error and keeps its position. With 48 simulated contenders no
edit needs a fourth attempt. The table's first reservation row is now 161 edits, 641 and 703 ms against 550, 82 and 343 ms.

Two drafts failed. One ran the holder's attempt after the held appends, which starved everybody. The other sent a conflict with the
commit and so before the delivery of that commit's edits: clients retried from a stale seq, and the distant p99 rose to 1.7 s.
