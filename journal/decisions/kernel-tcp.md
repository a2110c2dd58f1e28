# Slow start and lost packets

All figures are from `bivane-bench tcp` on one 8-core host, with an RTT of 165 ms.

## Large documents

Linux shrinks the window of an idle CUBIC connection, so each transfer repeats slow start: 8 RTTs for 2 MB. The setting that prevents this
applies to the whole machine, whereas a process can choose the algorithm of each socket.

| Bulk connection | Open of 50 KB, ms | 300 KB | 2 MB |
|---|---|---|---|
| BBR | 260 | 266 | 276 |
| BBR, started again before each transfer | 198 | 199 | 202 |

BBR keeps the window, but paces a transfer at the rate of the last one. Starting it again restores the higher gain of its first phase.
The first transfer of a connection still takes 0.8, 1.3 and 2.1 s. Control connections keep the system's algorithm.

## Lost packets

A typist's append is the last packet on its connection, so TCP resends it only after 200 ms. Sending each edit to both followers
at once hides that loss, but costs CPU time on every edit. An owner therefore does so only while the kernel reports retransmissions on
the link to its nearest follower. With 1% loss, the ack p99 was then 10.1 ms.
