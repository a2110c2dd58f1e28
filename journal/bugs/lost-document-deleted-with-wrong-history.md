# A `DELETE` with another `history_id` deleted a lost document

## Who found it

An independent test.

## How it showed

The request got 204, and the document's restore was then refused for good.

## Cause

Only an owner compared `history_id` and the residency, and a lost document has none.

## Fix

The deletion of a lost document makes both checks against its newest record. If one fails, the request has no effect, and gets the retryable error of any other request to a lost document.

## Test

`TestDeletionOfALostDocumentHeedsItsConditions`.
