# One client's refusals starve other HTTP writers

## How it showed

In an audit of an overloaded cluster, about 200 appends a second got "the request may be an earlier attempt of a refused append" while a backlog of
out-of-order appends was refused. In another audit, 30 such answers went to ordinary writers and probes whose edit had not been refused.

On three healthy nodes, 16 threads then sent about 175 appends a second with a gap, each under a new `client_id`. A correct writer at another node sent
one append a second. It got 503 in 12 of 12 attempts. With 0.3.0 it got 200 in 12 of 12.

## Cause

The [fence of refused appends](../decisions/late-attempts.md) lists 64 refusals, and refuses every HTTP append with a `client_id` whose count is below that of the last evicted one.
The 503 brings the current count to the writer's gateway. If 64 more refusals arrive before the next append through that gateway, that count is too low again.
Sessions and appends without `client_id` do not pass this check. No edit is lost, and the error is retryable.

## Options

| option | objection |
|---|---|
| The gateway repeats an attempt that only the evicted count excludes | Breaks I11 for an attempt that waits during 64 other refusals |
| A longer list, or one evicted count for each bucket of hashes | Only raises the rate that starves a writer, and each refusal logs the whole list |
| Evict no entry younger than a few seconds, and answer further refusals with a retryable error | Safe, but it limits each document's rate of terminal refusals, so the faulty client delays those of other clients |
| The owner remembers, for each excluded client, the count that its 503 carried, until that client is refused (chosen) | No refusal of that client exceeds the count, so the check is as strict as an unbounded list. It needs no log entry, because losing it costs one more 503. It holds 4,096 clients |

## Test

`TestWriterProceedsWhileOtherClientsAreRefusedContinuously` in `internal/harness/simulation` fails without the remembered count, and the test after it fails if a refusal does not remove that count.

## Outcome in 0.4.1

An independent test inferred that more than 4,096 excluded clients would starve again, because each evicts another's remembered count. Once that table is full, the owner also keeps one evicted count for each of 4,096 remainders
of the edits' hashes (32 KiB). An attempt is then excluded only if a refusal with its remainder was evicted since its gateway's count: at 175 refusals a second, 4% of the retries after 1 s, however many clients write.
`TestManyWritersProceedWhileOtherClientsAreRefusedContinuously` in `internal/document` fails without it.
