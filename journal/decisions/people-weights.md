# Weighing people instead of connections

## Problem

Each session that could write had weight 1 until others had typed for 15 minutes. The bench's users closed their sessions, so
that passed. Real users do not: a tab left open in Paris kept a colleague in Tokyo at 175 ms for 15.6 minutes, and ten tabs of one
person took a document from three typists. Any shorter timeout pulls against the other goal, because a region that waits for
its turn is silent too.

## Decisions

**Sites report people, and the owner keeps the times.** A subscription lists 32-bit hashes of the subjects or clients with visible
and with hidden tabs. Each append carries its hash. Gateways could have reported each session's silence instead, which would survive a
failover. But a site subscribes at a new owner without asking its gateways, so those figures would be stale.

**Alternation is the overlap of two typing intervals.** The design described regions and a flag for the document. Regions need
a radius, and coordinates misplace nearby sites by more than any useful one: a team in Tokyo and Osaka would have alternated with
itself, and kept an old tab in Paris alive. Instead each site has the times of its first and last edit, and 30 minutes of silence start
a new interval. That is pairwise, and two numbers for each site carry it through a move.

**No compromise while a handoff is undecided.** When B starts after A has stopped, a site between them is right only if A returns.
Without this rule a plain handoff takes 2 moves instead of 1, and turns of 50 s had not settled after two rounds.

**People who open a document together count one by one.** If sessions that never typed always counted as one person, a 3:2
document would start as 1:1, move to the middle, and move again once everybody had typed. This was reasoned, not measured. The price:
ten tabs without a subject that open in the same 3 s as three distant typists hold the document until the 45 s rule applies.

**A hidden tab that comes back gets a timeout.** Two users who hide their tabs between turns of 10 s caused 11 moves in 12
turns without it, and at most 4 with it.

**Bots never have weight,** also when they are alone, because the claim promises that their edits do not affect placement.

## Measurements

All are replays. `ping-pong.toml` has 400 documents for 150 s, and `ping-pong-long.toml` 200 for three hours, both with seed 1.

| rule | `ping-pong`: moves, most for one | `ping-pong-long`, short turns: moves, most | long turns: moves, most | its mean excess |
|---|---|---|---|---|
| connections, 15 minutes | 123, 1 | 38, 1 | 28, 1 | 4.3 ms |
| people; a pause counts for up to 15 s of the 45 | 131, 2 | 77, 4 | 205, 4 | 3.8 ms |
| **people; up to 5 s, and [settled documents](impairments.md)** | | 58, 3 | 151, 4 | 3.9 ms |

In the second row every move fell in the first 20 minutes. The limit on pauses applies only among people who opened the document
together. A newcomer's 45 s are real time, because that is the handoff that users wait for.

Documents with a burst every few minutes are unchanged: 2,600 of them on 83 sites had a mean ack of 50.4 ms before and 50.3 after,
and the same p99. In `follow-the-sun-open.toml` each of 105 handoffs took one move, and the slowest 297 ms.

## Wrong guesses

- A subject that types at a second site supersedes its first session. Applications that give all users one subject then moved the document
  in every turn, so a superseded session that types again now shares the weight. That flag at first did not survive a move, which gave 11 moves in 12 turns.
- A site that was cut off delivers old edits when it returns. They superseded the live session of the same person at the neighbouring site.
- A person who reappeared at another site at first did not count as an arrival. A traveller then waited 5 s for anybody who had just closed a
  session, and the p99 of `travel.toml` rose to 5.1 s. It is 1.1 s again. Replays did not show this, because their loader has no session.
- After a failure, every session that closed was awaited for 2 minutes, also one that had written once. That kept documents from following travellers.
- Comparing each person with each pair of sites was cubic. The relations are now computed once for each weighing, which takes 0.7 µs
  for 4 people, 72 µs for 200 at 50 sites, and 1.7 ms for 4,096.

## Limits

A failover restores only what the last move recorded. A document that has never moved therefore forgets who alternated, and can take
two extra moves. A move carries the 12 people who were active last.
