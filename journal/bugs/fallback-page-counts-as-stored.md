# Any reply counted as a stored object

## Who found it

An independent test.

## How it showed

While a web server answered in place of the bucket, an edit was marked as archived and never uploaded.

## Cause

An archiver reads a key before it writes it, and took any successful read for the object. The SDK also takes any 200 for the acknowledgement of a write.

## Fix

An existing object counts only if it decodes. Otherwise it is replaced and read again, which also repairs a damaged one. A successful write or deletion must have an empty body.
The content type is no evidence, because a real store may label an empty response as HTML.

## Test

`TestFallbackPageDoesNotCountAsAStoredObject` and `TestBucketBehindAFaultyServer`, which puts a proxy before SeaweedFS.
