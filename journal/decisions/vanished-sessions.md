# A traveller whose old session has vanished

## Problem

A laptop that sleeps leaves its session open for 2 minutes. That session kept its weight until the person's first edit elsewhere, so the whole first burst was slow.
After a link failure or a failover it kept its weight until it ended, and the document stayed between the two sites.

## Decision

An open supersedes the person's other sessions, and so does every edit, not only the first. A session that a second device has superseded without typing takes its weight back at its next edit.

A site that returns from an outage reports stale sessions and delivers their edits. The old rule therefore superseded nothing for 2 minutes. Only a neighbour can be the site to which such a person
has failed over, and the stale edits come at once. So the exception now covers only neighbouring sites, in the first second of a session.

## Measurement

A replay of 500 travellers on 43 sites, with 200 edits/s over 600 documents:

| | `follow_ms` p50 | p90 | p99 | longest | moves |
|---|---|---|---|---|---|
| before | 560 | 1,048 | 1,452 | never | 463 |
| after | 0 | 0 | 668 | 980 | 500 |

With the four busiest sites isolated for 8 s, over 10% never followed before, and the p90 is now 152 ms. Its p99 is still 54 s: those travellers arrive at a site that has
published an [impairment](impairments.md), and their documents wait at its neighbour until that is withdrawn.

## Rejected

- **A flag for new sessions in a site's report.** It would tell a stale session exactly, but changes the messages between nodes for a rare case.
- **Sharing the weight whenever a superseded session types.** A look at the document on a phone would then stop the laptop from ever being superseded again.

## A mistake

The first version also superseded a session that had already ended. A person who came back to that site then had no weight until the next edit, and a document whose other editors were on another
continent went there after each failover. `faults/flapping-links.toml` on real nodes showed it, with up to 7 moves for one document. Only a session that exists is superseded now.
