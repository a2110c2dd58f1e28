# A snapshot ignored the residency of its token

## Who found it

An independent test.

## How it showed

A token with `residency: asia` wrote a snapshot, and with it an edit, to a document with the label `europe`.

## Cause

The gateway resolved a residency only for endpoints that need `write`.

## Fix

`Target.ApplyGrant` sets the subject, the tenant and the residency for HTTP requests and native Yjs requests, and does so for each permission that stores content.

## Cost

None.

## Test

`TestEveryWriteHasTheResidencyOfItsToken` in `internal/gateway`.
