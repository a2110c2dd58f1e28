# A `DELETE` with another `history_id` deleted a lost document

## Who found it

An independent test.

## How it showed

The request got 204, and the document's restore was then refused for good.

## Cause

Only an owner compared `history_id` and the residency, and a lost document has none.

## Fix

The deletion of a lost document makes both checks against its newest record. If one fails, the request has no effect, and gets `history_changed` or `residency_conflict`.

A first fix answered with the retryable error of any other request to a lost document. A second independent test found that clients then repeat the request, and that the error also failed a correct deletion which waited at the same node.
The router now refuses only that request, and only if it is older than the read of the home shard, because a later one may name the history of a restore that the read has missed.

## Test

`TestDeletionOfALostDocumentHeedsItsConditions` and `TestRefusedDeletionOfALostDocumentFailsNoConcurrentRequest`.
