# Links: failure detection without heartbeats

## Problem

Failover must take under a second when a site pauses, is cut off or has a hung disk. A node may have 600 peers,
so fast heartbeats are too expensive. A loaded machine delays any process by 100 ms or more, so a plain short
timeout suspects healthy peers.

## Choices

**Acknowledge frame numbers, not timestamps.** The sender keeps the send times, and the receiver echoes a number
and its hold time. The number is needed for gap detection anyway, and two timestamps would add about 12 bytes to
each frame. Only a completed round trip counts as progress, because incoming frames also pass a one-way partition.

**Probe late.** Ordinary traffic has RTT + 75 ms to acknowledge, so a forwarded edit causes no extra frame.

**Five short timers instead of one deadline.** Checking whether a timer ran late misses a pause that ends just before
the deadline, with the answer still in the socket buffer. A chain of timers loses one step to any pause.

**Probe before replacing a boot.** A second process with a running node's name would otherwise supersede it for
good. Its connection is held while the old one is probed. After a crash the old connection is already closed, and
after a power loss the probe gets a reset, so a real restart waits one RTT at most.

**Write from the event loop.** Loopback round trip of a 150-byte frame, with only the dialler's end varied, three runs each:

| writer | µs |
|---|---|
| a goroutine started for each frame | 104, 99, 102 |
| non-blocking write in the event loop | 96, 94, 86 |

A handshake took 1.8 to 2.1 ms for both ends, and an idle connection holds 10 to 12 KB.

## Result

32 nodes on a 32-core machine at a load average of 140, seed 21, before the changes in [overload.md](overload.md):

| fault | longest ack wait of each injection, ms | false failovers |
|---|---|---|
| pause | 788, 807 | 0, and only the paused nodes were suspected for silence |
| hung disk | 333, 308 | 0 |
| isolation | 1085, 863, 1079 | 0 |

Isolation missed the goal. A node waited until peers in five failure domains were all suspected, and on a sparse map
the fifth is far away. It now decides with the first suspicion if the other four are overdue. That was not enough: a
later run of `scenarios/faults/isolate.toml`, with 48 nodes on 8 cores, had p99 963, 1,064 and 1,715 ms.

## What failed

`FuzzFaults` found two faults that no scripted test did, the second after about 30,000 seeds:

- A bulk dial that revealed a restart closed the control connection, and nothing redialled it.
- After a simultaneous dial, one end kept a dead connection, because the other end's keepalives used the live one.

Scripted tests found that a local pause expired a dial, and that a bulk hello timed out behind the first large message.
