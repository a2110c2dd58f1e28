# TCP in the emulation

## Problem

The emulation delivered any number of bytes in half an RTT and lost none. On separate machines 165 ms apart, a 300 KB document took 890 ms to open, so
the bench hid the largest part of a distant open.

## Options

1. **Kernel TCP for every run.** The kernel has no netem, so a relay must copy each packet between TUN devices. That needs root, and costs four system calls
   and two wake-ups for each packet and its ack. It was built as the reference (`emulation/kernel`), but not as the default.
2. **A packet simulation with timers.** Not built, because its wake-ups would count as the node's CPU time.
3. **A sender that is computed at the receiver (chosen).** The outcome of a packet is known one RTT after it leaves, so the window and the pacing give each packet's time of departure
   at once. Only a lost last packet depends on the future, and the next write corrects its time.

## Comparison

Median milliseconds from a one-byte request to the end of its response, at an RTT of 165 ms, over 15 connections of Linux 7.3 on a busy machine.
"After idle" is the third to fifth response, 4 s apart.

| transfer | kernel | model |
|---|---|---|
| CUBIC, 50 KB / 300 KB / 2 MB after idle | 499 / 835 / 1,336 | 495 / 825 / 1,320 |
| BBR, the first response of these sizes | 515 / 946 / 1,412 | 516 / 948 / 1,410 |
| BBR, the same after idle | 250 / 257 / 258 | 221 / 222 / 222 |
| CUBIC, 300 KB with 1% loss | 2,170 | 1,685 |
| BBR, 300 KB / 2 MB with 1% loss | 375 / 438 | 380 / 533 |
| BBR, p99 of 100 bytes at 8 ms with 1% loss | 224 | 216 |
| BBR, p95 of 10 KB at 8 ms with 1% loss | 30 | 16 |

An earlier run with only three connections gave 889 for BBR's 2 MB with loss, so that median is noisy.

The last row is a miss, and is not among the test's cases. The probable cause, not confirmed, is that a connection with continuous small responses leaves BBR's startup and is then paced at the
rate of its application, which the model omits.

BBR does not help the first transfer on a connection, nor one that is much larger than any before it.
