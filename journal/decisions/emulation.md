# Injecting wide-area delays into real processes

## Problem

Hundreds of processes on one machine need an RTT for each pair, never early and under 0.3 ms late at
the median, without root. Nearby sites are 1 to 3 ms apart, and the fabric's whole budget is 5 ms.

## Timer

`BenchmarkDelay` with `GOMAXPROCS=1`, 200 echoes, three alternating runs on a busy 32-core VM (load
average about 60). Median lateness of one direction, loopback included:

| timer | RTT 1 ms | RTT 7.3 ms |
|---|---|---|
| Go timers | 659, 655, 647 µs | 738, 697, 712 µs |
| timerfd in the network poller (chosen) | 93, 89, 89 µs | 200, 201, 216 µs |

An idle Go runtime sleeps in `epoll_wait`, whose timeout is in whole milliseconds. A timerfd wakes the
same call precisely and needs no thread. No sample was early. The p99 was 0.2 to 2.6 ms with timerfd
and 0.8 to 3.7 ms with Go timers. Spinning was not tried, because it costs a core for each process.

## Which end delays

Both choices cost two wake-ups for a message. A queue at the sender is wrong under faults: SIGKILL
would destroy bytes in flight, SIGSTOP would hold them, and the reset would arrive with no delay and
flatter failover. So the receiver delays. It needs no goroutine, because the caller of `Read` records
arrivals while it waits and a timer interrupts it through the read deadline.

`tc netem` would add loss and congestion control, but needs root and a class for each pair of nodes.

## When a delay starts

The delay first started when the receiver read the bytes, so a busy receiver's wait counted twice. It now starts at the
kernel's receive timestamp. In three alternating runs of a shortened `steady`, excess p50 was 3.0, 2.4 and 2.3 ms before,
and 2.5, 2.5 and 1.7 ms after; p99 was 33, 15 and 12 against 17, 17 and 3.1 ms. The host was quiet only in the last run, so this shows
no gain by itself. The change stays because it is the correct model.

## Hosts

With whole sites on a host, the busiest site of the peak put 5.7% of the load on one of 128 hosts, and its failure moved that to
one or two others. The layout `ranges` divides a region over four hosts by key, as real sites divide it over machines.

## Isolation

Releasing held bytes at the heal would hide a real hazard: after 20 s of silence TCP's next
retransmission can be many seconds away. Blocked segments are therefore retried with Linux's doubling
timeout, and a node that does not redial fails the recovery bound.

## Bandwidth

With one FIFO token bucket a small message would wait behind every transfer's reservation. Instead a
connection's bytes cost their size times the number of busy connections. In the unit test three flows
with different segment sizes each get a third within 1%.

## Power loss

Buffering writes in the process until a sync would make every crash a power loss. Instead writes reach
the file, a shared mapping holds each file's synced length, and the launcher truncates after SIGKILL.
A crash and a power loss then differ as they do in reality, at no system call for each sync.
