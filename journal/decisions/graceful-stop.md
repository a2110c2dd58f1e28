# What a stopping node hands over

## Problem

A rolling restart should show no client error and no ack above 1 s. The first SIGTERM handed over
ownership and exited 90 ms later. A log of slow acks showed where the time went: ranges line up between
sites, so the site's next node had neither a record of the stopped node's documents nor a connection to
their replicas. It paid a lookup and a dial of three RTTs before each first request.

## Options

`scenarios/faults/rolling-restart.toml --disk emulated`: 24 nodes, 1,000 edits/s. Its 12 sites are sparse:
São Paulo and Cape Town are about 110 ms from their nearest replica. The 32-core VM was overloaded by
other work to a varying degree, which the median excess shows. Every run acknowledged every edit
without a violation.

| variant | longest ack, ms | excess p99.9, ms | excess p50, ms |
|---|---|---|---|
| Ownership only | 1,489; 1,417 | 932; 912 | 6; 7 |
| + routes to the next node and back, 1 s of forwarding, and no routing through a recovering node | 1,208 | 736 | 37 |
| + 100 ms for the last routes to arrive (chosen) | 986 | 560 | 27 |
| + the new owner sends its record to the old one (04c61c0, reverted) | 1,010; 1,568 | 536; 1,148 | 15; 35 |

The three parts of the second row were not measured separately.

The last row was a wrong guess: slow acks just after the start looked like stale routes. A log of
redirects showed that the routes were current. The restarted replica makes its owner start a new term
(I8), and that election needs the third replica, here 200 ms away. That cost remains, so the bound is not
reliably met on this map. With four European sites, the end-to-end test's longest ack was 426 ms even
before these changes.
