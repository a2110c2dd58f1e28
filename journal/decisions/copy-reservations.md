# A copy reserves its target

**Problem.** A copy was a restore that a gateway ran. An independent test showed that it took effect after a terminal refusal, and that an interrupted one blocked its ID for ever.
A restore has an operator and an immutable source. A copy has neither.

**Options.** They were compared by argument, and only the last was built.

| option | outcome |
|---|---|
| A refusal waits until earlier attempts have expired | It depends on a bound of delays (I1), and makes each 404 slow |
| A refusal writes a fence into the target | Each mistyped source would register an ID |
| Resume an interrupted copy from the target's seq | It needs the source, which may be deleted, and cannot free the ID for a writer |
| Replace the target's group | The home shard allows that only for a lost group (I6) |
| Reserve, check the source, write; and let a first part discard an unfinished copy | Chosen |

**Rule.** An attempt writes its reservation and then reads the source. A refusal reads the source and then the target. Both are linearizable, so either the attempt sees the deletion, or the refusal sees the reservation and aborts it.
Each replacement names the run that wrote the latest part, so a delayed one has no effect. The timeout of 10 s only decides when someone tries. The rule has scripted tests of each order, and no model.

Attempts with equal content share their parts, as before. Otherwise the repetitions of a slow copy at several nodes would keep discarding each other.

Discarding needs no new history, because no client has read the content and no duty has exported it. It truncates the log. A transfer may delay that, so `content_start_index` hides the earlier entries.
The new fields are logged only from cluster version 6 on.
