# Bounding a link's backlog in time

## Problem

The committed scenarios never ask a link for more than it can carry. Randomly generated ones did, and the fabric did not
recover when the load ended. In one without faults, 60 documents of 500 KB were opened across a 20 Mbit/s link; 70 s
later their opens and writes still timed out. There were four loops:

1. The queue was limited to 48 MiB, which took longer than a request's 5 s. Every page arrived after its timeout, and its retry joined the queue.
2. Pages up to 128 KiB had no limit. They overflowed the queue, which discards all of it.
3. Each Raft group had its own flow control, but their sum had none. After an overflow every group probed with a full append,
   which overflowed the queue again.
4. Small pages filled the control connection, so edits waited behind them and peers suspected each other.

## Changes

Single runs of real nodes on a busy machine. Each row adds its change to those above.

| change | case | before | after |
|---|---|---|---|
| The limit is what the link delivered in 4 s, and the owner announces a queued answer | 60 documents of 500 KB, 20 Mbit/s | Never opened | Opened in 32 s |
| An ack does not follow its document's pages onto the bulk connection | 30 of them, with faults | Recovery 15.4 s | 0.9 s |
| Appends wait for the link, and a large probe is sent empty | Writing 300 of them, 200 Mbit/s | Stopped at 154 | 13 s |
| The 48 MiB limit covers pages from 16 KiB | Verifying 2,000 of 100 KB | Unfinished after 135 s | 7 s |
| Calls and replies from 2 KiB leave a full control connection | 35,745 opens of 12 KB, 100 Mbit/s | Slowest ack 21 s, 17 false failovers | 6 s, none |
| | 9,065 opens of 100 KB | Slowest ack 6 s, 1,822 false failovers | 2 s, none |

The third and fourth changes were built together. The last one also lengthened that final case's slowest open, from 13 to 22 s.
In the simulator, 51 groups that each append 3 MiB sent 118 times the necessary bytes before, and under 1.1 times after.

## Options

- A lower limit in bytes would refuse reads that a fast link delivers in time. Nodes are not told their bandwidth, so the link measures it.
- The first announcement extended the deadline by the queue's size at 2 MiB/s. That fails on a slower link: 150 reads that
  need 30 s took 97 s. Now the deadline is suspended, and the link's own timeout ends a stalled transfer: 60 s.
- The remaining factor of two appears at 500 KB/s, where one page delays a probe's answer so much that the router also tries a relay.
- Not built: sessions at one site could share the transfer of a page, as they share a large snapshot.

The test of the 500 KB/s case allows 2.2 times the transfer time. That was its first limit. While the fix was written it was set
to 1.2, which the fix does not meet, and then to 2.5, which was committed and later restored to 2.2.
