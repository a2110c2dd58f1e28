# `--stored-before` admitted objects from after its limit

## Who found it

An independent test.

## How it showed

With a fraction of a second in the limit, a restore had an edit that the bucket had received up to a second later.

## Cause

S3 lists whole seconds, rounded down.

## Fix

A bucket reports the end of the listed second. The expiry uses the same time, and so is never early either.

## Test

`TestBucketBehindAFaultyServer`, which puts a proxy before SeaweedFS.
