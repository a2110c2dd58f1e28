# A revived open document was listed as empty

## Who found it

An independent test.

## How it showed

After a revival from its owner, a document with content had seq 0 and size 0 in listings and in the feed, until its next change.

## Cause

The revival wrote its checkpoint while the replica still had the former history's ID. The state machine found its duties done, and that was stored for the new history.

## Fix

The replica takes the new history before the checkpoint.

## Test

`TestRevivedOpenDocumentIsListedWithItsSeq`.
