# Refilling an emptied disk in batches

## The problem

After a restart with an empty disk, each comparison woke its document, and a loaded owner replaced the voter. [Batches](repair-batches.md) served only voters that were down. In the busiest region, a node with 800,000 replicas had
42,000 of them again after 33 s.

## The design

A comparison now only records the *missing* voter (`recovery/missing_voters.go`). The finding holds for one boot of that node, which can never create the replica (I7), so no pass repeats its survey.
The sweep of closed documents treats it as a removed voter, with the same ranks and the same fallback to a loaded owner. No message and no rule of consensus changed: the staying voters are a quorum before and after the move.
A quarantined replica, a home shard and a second lost voter keep the old path.

| further change | why |
|---|---|
| The sweep closes an owner without subscribers that has been idle for 3 s, and the next pass batches it | Owners that waited for the archive stayed loaded. In the simulator, at the slowest pace, under half of 1,000 idle owners now repair alone, instead of all |
| Idle owners start 16 repairs for each 64 steps of the sweep | It was 16 for each step, so the cheaper path starved |
| The next pass waits 4 µs for each replica and 100 µs for each visit without work | It was 100 µs for each replica, or 80 s on the largest node, for documents that closed behind the sweep |

Rejected: to run the batch from the comparison's own slot. It would need a second copy of the ranks, and would hold the slots that recoveries use.

## Measurements

`BenchmarkEmptiedRepair`, six nodes on four cores of a machine with a load of 100 to 180 on 32. Each figure is one run, and they alternated. CPU time is that of all nodes, and includes their idle work.

| lost replicas | CPU for a repair, µs: before; after | repairs a second | a typist's p99, ms (idle: 11 to 17) |
|---|---|---|---|
| 15,000 to 18,000 | 1,549 and 1,694; 1,270 and 1,389 | 1,250 and 1,120; 1,230 and 1,520 | 59 and 51; 40 and 59 |
| 41,000; 49,000 | 2,226; 1,321 | 680; 1,930 | 76; 53 |

The nodes load a few hundred documents instead of thousands. A small run gains little, because its batches have few documents for each home shard. The second of those ended its measurement at a pause of 4 s, after 88% of the repairs.

With 400,000 documents on one owner, of which 313,000 lost a voter while each got an edit, every edit was acknowledged. The peak RSS was 937 of 1,024 MiB. Only 18,000 repairs ended during the 226 s of edits, and the rest at 980 a second.
That rate is no better than before on a quieter machine: the owner paced them by its loop delay.

## Wrong guesses

- **A batch would take a quarter of the CPU time.** Woken documents already moved in lockstep, so it takes 60% to 80%.
- **An open owner needs no sweep.** The sweep was what started the growth of an open document when a failure domain returned. It now prompts that owner.
- **Any idle owner may close.** One whose record is unpublished is how a node knows that the home shard is out of reach.

## What stands in the way

The typist's p99 is not flat, for the reasons in [the batches' entry](repair-batches.md#the-typist-on-one-processor). A leader charges 100 µs for a repair, so with edits it starts at most 5,000 a second, and 900 at a loop delay of 5 ms.
The emptied node receives 16 MiB a second by default, so 800,000 documents of 4 KiB need at least 195 s. Documents above 16 KiB are still loaded. None of this was measured with 800,000 replicas.
