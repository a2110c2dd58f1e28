# The change feed discarded its progress during an outage

## Who found it

An independent test.

## How it showed

While another home shard was down, a change behind over 1,024 documents outside the consumer's prefix never arrived.

## Cause

A poll without a change returned the failed shard's error, and so no cursor. The same held for the reset of positions after a revival.

## Fix

A poll fails only if it has no change, no shard with a further page, and no position that a revival has reset.

## Test

`TestPollKeepsItsProgressWhileAnotherShardIsUnavailable`.
