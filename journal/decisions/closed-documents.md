# Closed documents through months of outages

## Problem

A closed document is repaired 25 s into an outage, and nothing moved it back. Each repair chose the site nearest to the remaining voters, so the documents
drifted to the central sites, and each outage copied all the bytes of a site. Only an open brought a document back, and that open was slow.

## Options

`bivane-bench simulate ageing` runs 16 European sites for 30 days with 160 closed documents of 1 to 250 KB. Each hour 5% of the sites fail, and one outage
in 100 also destroys the disks without anybody declaring it. An open is *fast* if it takes at most 20% and 2 ms more than on the first day. Each cell has the seeds 2 and 3,
with 584 outages each. Times are summed over the documents.

| option | fast opens of 160 | MB transferred | seconds without a quorum | seconds with a voter's disk lost |
|---|---|---|---|---|
| Repair after 25 s, as before | 8, 35 | 1,243, 1,350 | 0, 0 | 1,250, 1,494 |
| Repair after 5 minutes | 7, 23 | 460, 407 | 7,523, 34,550 | 7,500, 23,100 |
| Repair after 65 minutes | 130, 120 | 3, 5 | 65,280, 268,523 | 9,420, 143,910 |
| Return the quorum | 160, 160 | 2,985, 3,048 | 0, 0 | 1,730, 3,270 |
| Return all voters, and retain copies | 160, 160 | 140, 202 | 0, 0 | 1,460, 3,272 |
| **Return the quorum, and retain copies** | 160, 160 | 122, 157 | 0, 20,412 | 1,680, 2,750 |

A later repair saves bytes at the cost of availability and durability, and lost disks still displace documents for good. A return alone more than doubles the bytes.

Those runs preceded the compaction of configuration entries. With it:

| seeds 3 and 5 | fast opens of 160 | MB transferred | MB of all messages for groups | stored bytes, against the first day | seconds without a quorum |
|---|---|---|---|---|---|
| Repair only | 12, 10 | 616, 557 | 1,315, 1,165 | 1.4, 1.5 | 0, 0 |
| Returns and copies | 160, 150 | 76, 94 | 1,097, 1,090 | 1.9, 2.0 | 20,418, 1,780 |

No run lost an edit. Transfers fall to a sixth or less, but with documents this small all messages fall by only 6 to 17%. The 10 slow opens of seed 5 miss the goal
of 95%, and have not been explained. With 3 nodes at each of 8 sites, the fullest node had 1.14 and 1.15 times its share after 5 days.

The time without a quorum is higher. In each of the three cases that were examined, two of a document's sites failed within 25 s of each other, before any repair. Documents that
have drifted to a few sites meet such a pair less often, and then all at once. The expected time should be the same, but these runs are too few to show it.

## Design

[Transfers](../../docs/reference/placement-rules.md#after-an-outage) has the rules.

- **The last owner starts the return.** The returning node could claim its documents more simply, but it knows none of them if it has lost its disk.
- **A copy has no replica ID, term or vote.** Adding the old replica again would reopen every rule about old disks. A copy is only the start of an ordinary
  transfer to a new replica, and committed entries of one history never change. `model/retained_copy.pml` checks this with rollbacks, damage and revivals.
- **Copies survive restarts**, because the node that needs one most has just crashed.

The first version reused a copy's storage ID while the engine still cached the old replica's last entries under it. A fixed seed found that.

A node that crashes while a document is loaded retains it only up to its stored commit index, so up to 1 MiB is sent again.
