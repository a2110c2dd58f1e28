# The baseline

The tag `baseline` is commit `f4515d317c5971e6b7a614db4651b26661beeae0`, the first that passed
`scenarios/baseline.toml`. Later versions are measured against it, for example by giving its build to
`--node-binary`.

## Method

The scenario has 63 sites of 2 nodes, 20,000 open documents, about 34,400 sessions with a connection
each, 550 moves of users in its 60 s, and a 10 s crash, pause and isolation of one site each. Its
nominal rate is 10,000 skewed edits/s; with seed 1 the bursts come to 593,327 edits, or 9,889 a second.
The sites were sampled from a map of 300 Cloudflare points of presence, which is not in this repository.

Each run used 10 virtual machines of 8 cores, with the regional host layout and a least RTT of 0.9 to
1.0 ms between them:

```sh
bivane-bench run scenarios/baseline.toml --sites-file sites.csv --disk emulated \
  --hosts "$HOSTS" --host-index "$INDEX" --out "out/host-$INDEX"
bivane-bench report out/host-* --out out/baseline
```

## Figures

One run each. Every edit was acknowledged and there was no violation in any of them.

| | follow | follow, `--disk real` | `--placement central` | central, `--rate-scale 0.3` |
|---|---|---|---|---|
| ack p50 (floor 15.1 ms) | **18.7 ms** | 19.6 ms | 508 ms | **142 ms** |
| ack p90 (floor 25.2 ms) | 33.9 ms | 44.4 ms | 956 ms | 256 ms |
| ack p99 (floor 194 ms) | 215 ms | 220 ms | 1,252 ms | 314 ms |
| ack p99.9 | 540 ms | 568 ms | 1,488 ms | 425 ms |
| excess p50, p99 | 3.0, 121 ms | 3.3, 145 ms | | |
| moves a minute | 1,862 | 1,836 | 0 | 0 |
| follow p90, p99 | 244, 1,068 ms | 271, 954 ms | | |
| failover p99: crash, pause, isolation | 159, 454, 1,680 ms | 209, 430, 1,672 ms | | |
| recovery, maximum | 489 ms | 667 ms | | |
| false failovers | 1 | 1 | 0 | 0 |
| node CPU per edit | 1,602 µs | 1,538 µs | 875 µs | |
| syncs per edit | 2.25 | 2.20 | 0.09 | |

At the full rate the two nodes of the central site are saturated, so the ratio of 27 mostly measures
their queues. The last column (commit `1c3460c`, 4 machines) is the fair comparison: the median is
**7.6 times** lower and p99 1.5 times lower.

## What failed on the way

- **One shared machine.** The scenario needs about 15 cores for the nodes and 3 for the generators. It
  never passed on the 32-core virtual machine, where other work took 6 to 20 cores and the hypervisor up
  to a third. The best of six attempts (`cd1fa6c`) acknowledged every edit, but with a median of 79 ms,
  1,087 false failovers, and 435 documents that needed up to 12.2 s after a heal. It has not been run on
  one idle machine.
- **CPU shortage was read as failure.** Clients left nodes that were only slow and raced three dials
  each, and nodes suspected busy peers and their own disks. Each reaction added load: with no edit
  offered at all, opening the last 700 documents did not finish in a minute. The client's bounded dials
  and the tagged commit's slack under CPU shortage came from this.
- **Isolation misses the 1 s failover bound.** See [routing-in-partitions.md](routing-in-partitions.md).
- **The longest delivery is 10 s**, the length of a fault. A client that only listens checks its
  connection every 10 s, and at this commit an isolated site did not tell it to leave.
