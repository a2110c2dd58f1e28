# Why two-region documents had a slower tail than their replay

## Problem

In the workday on 303 sites, documents with editors in two regions had an ack p99 of 295 ms. A replay of the same score gave 199.

## The cause

The first guess was packet loss, which the replay lacks. On 60 real sites with 400 such documents, p99 was 311 ms without loss and 310 with 0.1%, and the replay gave 222.
But the real run had 140 moves in its measured minute, and the replay 38. So documents moved at their first burst, and not when they were opened.

The bench writes a document's initial content through a session, and the replay did not. A site remembered that somebody had typed there even after that person
had left, and placement counts expected edits only while nobody near the owner has typed. Any document that is opened soon after an earlier editor has the same delay.
With a session in its loader, the replay gave 310 on the 60 sites, and 297 on the 303.

## Changes

Replays of the workday's 240 two-region documents on 303 sites, with seed 1. Each row includes those above it.

| change | ack mean | p99 | p99.9 |
|---|---|---|---|
| none | 81.8 | 297 | 384 |
| Only a typist who is still connected holds a document | 84.9 | 206 | 299 |
| The first edit of a distant editor counts as that editor's expected edits, and among people who opened together it is no handoff | 84.9 | 200 | 299 |
| The penalty is the square of the excess over 120 ms, divided by 25 ms, where it had 100 and 100 | 85.9 | 187 | 316 |

The second change left the p99 of seeds 2 and 3 at 214 and 208. It first took a sixth move in `ping-pong-long.toml` with three regions and turns of 5 minutes, because
each change of turn went through the middle. A site that has typed for 45 s is therefore taken for a handoff again.

The steeper penalty has a price. The mean excess of `distant-teams.toml` is 11.8 ms against its bound of 13, and that of `ping-pong.toml` 4.5.
All changes together raise the moves of `ping-pong-long.toml --scale 0.2` from 50 to 64 in three hours.

## Other penalties

A static model puts the same documents at their best sites. With 8% of all edits, their p88.5 is about the overall p99. Each cell has the mean excess, p88.5 and p99 in ms.

| penalty: threshold, divisor | seed 1 | seed 2 | seed 4 | `distant-teams`: mean excess, seeds 1 and 4 |
|---|---|---|---|---|
| 100, 100 | 8.4, 161, 200 | 8.9, 138, 195 | 9.6, 139, 194 | 9.0, 11.5 |
| 100, 50 | 9.1, 161, 189 | 9.6, 138, 195 | 11.2, 139, 185 | 11.8, 12.7 |
| 100, 25 | 9.9, 161, 180 | 10.3, 138, 195 | 13.6, 134, 178 | 13.4, 14.6 |
| **120, 25** | 9.1, 161, 181 | 9.6, 140, 195 | 10.5, 140, 178 | 11.3, 12.8 |
| 130, 12.5 | 9.1, 161, 180 | 9.8, 145, 195 | 10.7, 141, 177 | 11.0, 12.9 |
| minimax | 15.6, 161, 176 | 15.5, 145, 182 | 19.5, 137, 181 | 27.8, 29.0 |

With seed 1 no score gets the p88.5 below 161 ms, minimax included. That figure is the floor of a few busy documents, so an overall p99 of 145 ms depends on the seed.
