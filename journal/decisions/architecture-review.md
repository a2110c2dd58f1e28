# Following the code from the architecture page

## Problem

`docs/architecture.md` is the first page that an engineer reads, but only the authors of the code had read it. The test was whether
a reader who has written none of the code can follow an edit, a cold open, a move and a failover from that page alone.

## Method

The reader, a model, read the page at 962074a before any code or other page. It wrote down the steps of each of the four flows and
where it expected their code. It then looked up each step in the code, and compared the page's timeouts and counts with the constants.

## Findings

The order of the steps was predicted correctly for all four flows, although the cold open had to be assembled from three sections. The
page named packages but only three files, and `consensus/replication` alone had 37.

| flow | where the page misled or gave no answer | what the code does |
|---|---|---|
| All | Key, ring, boot, turn, client window, route token, learner and "closed" were used without a definition. The invariants skipped I10. | I10 is the rule that slowness creates no work, which the page described without its number. |
| Edit | Nothing led from the router to the split, or from the split to the fan-out tree, whose package was not named. | Both calls go through `node/fabric`. The tree is `serving/session/feed.go`. |
| Edit | "An edit costs four messages between sites" read as the total. | That is replication alone. A remote entry site and each subscribed site add theirs. |
| Cold open | There was no such section. The reader expected a read and then a separate subscription. | An open is one read that also subscribes. |
| Cold open | "All that it knows" suggested that a search asks every cached site, and "its nearest 8" that a site is not its own hint holder. | A search asks the nearest sites and those with an open link. The local site is a candidate. |
| Move | "Adds the three as learners" suggested that every replica is copied. | A node that already has a replica keeps it. |
| Move | The registration in the home shard read as parallel work. Retired voters, which the recovery rules mention, did not appear. | The joint configuration waits for the registration (`promoteLearners`). The old voters stay as retired members until the new owner removes them. |
| Failover | "Overdue", "suspects", "rank order" and "distant" were undefined, and no step named its package. | They are two phases of the link's detector, the order of the configuration, and an RTT of 100 ms or more. |
| Failover | The paragraph on fence counts did not say what a fence prevents, or why an accepted append needs none. | The comment at the top of `document/fence.go` explains both. |

## Decision

The page now defines its terms first, has a section for each flow, and names the file of each step. That took it from 2,300 to 3,400 words.

| option | result |
|---|---|
| Name only packages | This was the old page. It left the reader to search packages of up to 37 files. |
| Name files | Chosen. A file has one job, so its name is enough to find the step. |
| Name functions | Not tried. They are renamed more often than files, and nothing checks the page against them. |

## Second walk

The same reader repeated the four walks after the rules of Raft had moved to `consensus/raft` (cefded3). Every step was still in the file
that the page names. Only the paragraph on Raft's rules and the table of packages had to change. That reader knew the code by then, so
the rewritten page has not been tested on another newcomer.
