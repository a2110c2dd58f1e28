# A subscriber heard nothing while a slow link delayed its edits (partly open)

## Who found it

The simulator, in seeds 11011657 and 6300292 of 6312968. A model acting as an independent tester confirmed that both still failed.

## How it showed

A subscriber lacked a committed edit for over 15 s, and had no error.

## Cause

The two seeds have different causes.

- In 11011657 the owner's uplink carried 88 KB/s. Pushes of 143 KB waited on the bulk connection, and the later pushes of the document
  behind them. The control connection still worked, so the site stayed subscribed and took the document for idle.
- In 6300292 the subscriber's own node was 75 times slower than a core, and resumed after a pause of 200 s. The handshakes of the dials
  that had queued up took its CPU: the event loop got 20 ms in 13.5 s, so no timer ran.

A scripted test of the first cause found two more. A session that read an announced edit had no timer. And at 40 KB/s that read never
ended: its response missed the deadline behind the chunks, and the response to each retry waited behind those of the abandoned stream.

## Fix

- When a push has been in transit for 4.5 s, its sender sends a notice without a key, which overtakes it. The sessions get `unavailable`.
  Announcing the seq instead would make them read the edit, which doubles the traffic on a saturated link.
- Each read of a session has the timer of an open.
- After a slow refusal of a chunk, the sender's window restarts from one chunk.

Seed 6300292 now passes, which shows little, because the simulator's random choices have changed. A script tried its cause: a slow node gets dials, and 10 s later an edit.
A second build refused every handshake that would take such a node over 10 ms. It changed no result, and was dropped.

| slowdown | dials | the subscriber hears within 15 s, in both builds |
|---|---|---|
| 75, as in the seed | 0, 300 or 3,000 | yes |
| 300 | 30 | yes |
| 1,000 | 0 or 30 | no |
| 3,000 | 30 | no |

At a thousandth of a core the subscriber is silent without any handshake, so no rule for handshakes can fix it, and a timer outside the event loop would wait for the same CPU.
`TestStarvedNodeTellsItsSubscriber` is the last row, and is expected to fail.

A starved node also silences the subscribers at the other nodes of its site, for the documents in its range. Its busy notices prevent a suspicion, while pushes wait in its queue.
One of 1,000 seeds found that, at a slowdown of 1,092, in a build that forced handovers of home shards. `TestSubscriberBehindAStarvedRouterIsTold` is expected to fail.
The gateway could send `unavailable` to its sessions while that node reports a delay of 4.5 s. That was not built: it would reach every listener of an overloaded site at once, and the reconnections that follow were not measured (I10).

## Cost

One more message for each push that takes 4.5 s, and a timer for each read of a session. Neither was measured.

## Test

`TestSubscriberIsToldOfAnEditThatASlowLinkDelays` in `internal/harness/simulation`. The simulator's check was off for every client while any node had
less than 1% of a core. It is now off only for the clients of a node whose own events have waited for 5 s.
