# Google Cloud Storage, Object Lock and write-once buckets refused uploads

## Who found it

An independent test.

## How it showed

Nothing was archived in the first two, and in the third nothing after the second outage. All three were shown with a proxy or a mock that follows public reports, not with those services.

## Cause

The SDK signs `Accept-Encoding`, which Google's front end changes. Object Lock needs a checksum header. The probe after an outage replaced one fixed key.

## Fix

Requests have no `Accept-Encoding`, and each write has `Content-MD5`. A probe writes a new key, and tries to delete it.

## Test

`TestUploadsResumeInAWriteOnceBucket` and `TestBucketBehindAFaultyServer`, which puts a proxy before SeaweedFS.
