# Writing every stored document after a restart takes more than 10 s (open)

Recorded in [recovery-time.md](../decisions/recovery-time.md), and measured again by a model acting as an independent tester: `restart-stored` took 24 s, and
96,540 of its 200,000 documents missed P5.

The simulator shows the miss with a twentieth of the documents, the home shards and the processor speed. The restarted node's event loop is the
suspected limit: it surveys 10,000 replicas and holds an election for a third of them, beside the edits.

| build | last write after | late documents of 10,000 |
|---|---|---|
| Without the restart | 4.8 s | 0 |
| With it | 14.6 s | 1,721 |
| The other sweeps wait 10 s, as they do at full size | 14.5 s | 1,366 |
| The recovery's sweep waits as long as requests do | 12.1 s | 696 |
| No sweep at all, so only the replicas that requests need recover | 12.1 s | 691 |

The last row does no background recovery, and still misses the bound. Both of the last two leave documents with two working voters
for longer, so neither was adopted. What remains is one survey and one election for each document that the node owned. Skipping the survey would break I8, and
a shared election for many groups is a new protocol.

The other scenarios with recorded misses ran unchanged at 57600c33, on one host of 32 cores with `--disk emulated`. None had a violation or a false failover.

| scenario | longest recovery |
|---|---|
| `power-loss-stored` | 7.2 s |
| `destroy-and-restart`, whose `remove --lost` comes 7 s after the heal | 9.7 s |
| `stored-documents` | 6.9 s |
| `storm-collapse`, with its nodes on 3 cores | 4.7 and 5.1 s |

This does not refute the misses on slower hosts. Their nodes ran out of CPU, as in the test below.

[Mass opens](../decisions/mass-opens.md) has the later work, which brought `restart-stored` to 10.7 s, and the profile of what remains.
The simulated case now takes 9.6 s, unchanged, and `TestEveryStoredDocumentIsWritableSoonAfterARestart` is an ordinary test. The time grows with the number of replicas, so
`TestEveryDocumentOfALargerNodeIsWritableSoonAfterARestart`, which stands for 300,000, is expected to fail.
