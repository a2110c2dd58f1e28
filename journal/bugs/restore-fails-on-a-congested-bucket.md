# A restore failed on a throttled or slow bucket

## Who found it

An independent test.

## How it showed

At 200 requests a second, 344 of 2,000 documents were restored, and at 25 Mbit/s none. One reset during a download failed its document.

## Cause

The SDK has a quota of retries and three attempts, and does not repeat a request whose body fails. All 1,024 downloads had 20 s each, including the body.

## Fix

`transport` reads the body inside the attempt, and ends an attempt only after 20 s without a byte. A throttled or stalled request is repeated for as long as any other succeeds, up to 10 minutes.
Otherwise it has five attempts, so an outage is still noticed. The cost is one more copy of each downloaded object.
On shared cores, the two cases finished with every document, the slow link in 48 s where the bytes need 29 s.

## Test

`TestBucketBehindAFaultyServer`, which puts a proxy before SeaweedFS.
