# A restore took a truncated listing for the whole bucket

## Who found it

An independent test.

## How it showed

A server without ListObjectsV2 answered `IsTruncated` without a token. `bivane restore` exited 0 with the documents of the first 1,000 keys.

## Cause

The SDK's paginator ends at any page without a token. It also parses an HTML page or an empty body as an empty listing.

## Fix

`checkPage` refuses a page that lacks `IsTruncated`, is truncated without a token, or has a key out of order, outside the prefix or without a time. Such a server is now an error.
Continuing with `start-after` was rejected, because the same servers ignore it.

## Test

`TestBucketBehindAFaultyServer`, which puts a proxy before SeaweedFS.
