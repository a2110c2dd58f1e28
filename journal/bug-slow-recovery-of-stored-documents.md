# Writing every stored document after a restart takes more than 10 s (open)

Recorded in [recovery-time.md](recovery-time.md), and measured again by a model acting as an independent tester: `restart-stored` took 24 s, and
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
a shared election for many groups is a new protocol. The misses of `power-loss-stored`, `stored-documents`, `destroy-and-restart` and `storm-collapse`
were not examined again.

`TestEveryStoredDocumentIsWritableSoonAfterARestart` in `harness/simulation` is expected to fail.
