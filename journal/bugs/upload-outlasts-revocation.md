# A revoked user's upload was stored

## Who found it

An independent test.

## How it showed

A `StoreYjsUpdate` on a slow link was stored 20 s after its subject had been revoked.

## Cause

Only HTTP requests watched for a revocation. Native uploads, compactions and copies, the source of an HTTP copy, and admin calls were authorized once, at their start.

## Fix

All work that continues after its authorization runs under `Verifier.BindContext`, and no step starts once that has ended. An upload and the body of an admin call are also checked at their end.
A copy that has begun to write finishes, because its target serves nobody until then.

## Cost

One watch for each such request.

## Test

`TestUploadThatEndsAfterARevocationIsRefused` and `TestNoWriteFollowsARevocationDuringItsRead` in `internal/gateway`, and `TestAdminCallWhoseBodyEndsAfterARevocationIsRefused` in `internal/gateway/endtoend`.
