# Three collapses at full size

Small tests and the simulator, where CPU is free, showed none of these. Each was a loop in which slowness caused
more work, and none ended by itself.

## 1. Starting 2,400 nodes

On 24 hosts the start never finished. Single nodes had suspected 600 to 770 peers, and a host with 58 nodes made about
20,000 dials a second. A slow peer was suspected, its whole site was probed, the next site replaced it, and every
suspected peer was redialled each second because rebuilding the table asked about it.

Now a suspected peer that nothing waits for is redialled at 5 a second for the whole node, the overlay skips optional
contacts while the node is congested, and the launcher waits for joins. On 40 hosts the cluster then started and
loaded 100,000 documents in about a minute. The host count changed too, so this is not a clean comparison.

## 2. 80,000 cold opens at once

The final verification dialled a new pair of nodes for most requests. Lookups failed, and each failed lookup
asked all 303 sites, the step that lets a cut-off region find its documents. After 150 s one host had verified a
third of its documents.

First dials now share a window that halves when one is too slow, and wide searches have a budget. The bench also
verifies at most 16,384 documents at a time.

## 3. A failure in a region that is short of CPU

The peak on 80 hosts (75 to 80% busy before any fault) had 89,621 false failovers and an ack p99 of 15 s.
`scenarios/overload.toml` reproduces it on one 8-core machine. One run for each seed:

| version | excess p99 in ms, seeds 1, 2, 3 | false failovers |
|---|---|---|
| before | 423, 15488, 456 | 0, 15147, 1 |
| turns of 4 ms, peer frames before client events | 396, 26048, 684 | 0, 37491, 1776 |
| and timeouts that follow a peer's lateness, a grace period before stepping down, admission that follows timer lag | 1312, 6928, 530 | 3065, 18368, 1621 |
| and paced elections, heartbeats and reattachments, lag in the election and disk timeouts | 780, 1612, 408 | 113, 243, 220 |

The first guess, that keepalives waited behind client requests, was wrong, and that change alone made things worse. The long
turns came from single events: a returning node was sent a heartbeat for every group, asked to recover them all
at once, and each answer started an election (I8). A starved committer then looked like a hung disk, which handed over
every group. Pacing that work was the fix that mattered.

On 128 hosts the peak then had 291 false failovers and a p99 of 290 ms. The host count changed too. The crash of the busiest
site still kept its region saturated for a minute. `crash-and-return.md` continues from
two later changes: only a replica that a quorum needs is recovered ahead of the paced batches, and an idle document does not follow
displaced editors. With both, seed 2 above had an excess p99 of 1,648 ms and 83 false failovers, and its recovery fell from 10.1 to 6.9 s.
