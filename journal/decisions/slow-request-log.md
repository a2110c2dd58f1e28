# The log of slow requests

**Problem.** An operator saw an ack of 1.4 s, and nothing said where the time had gone. Histograms give neither the document nor the node.

| option | why not |
|---|---|
| A trace ID in each request, and a line at each node | Every request pays for the ID, the lines are on several machines, and each node's rate limit drops other parts of one trace |
| Timestamps in the request | They compare clocks, and every request carries them |
| **Durations in the response, only from a node that has held the request for 50 ms** | Chosen |

Each node adds what it has measured, and takes the rest of its callee's time as the network's. A fast request costs three stored times and a comparison at each hop, and no allocation or byte.
The disk remembers only its last 512 completions that took 10 ms, so that an owner can tell its own sync from its quorum without a callback for each edit.

One rate limit for all lines would show mostly requests just above the threshold, so each doubling has its own.

**Limits.** An attempt that fails leaves only its duration, in `routing_ms`. The time that an answer takes to leave the gateway is not included. A Yjs request with several steps
logs each slow step, with the earlier ones in `entry_queue_ms`.
