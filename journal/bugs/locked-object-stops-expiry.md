# One locked object stopped the expiry

## Who found it

An independent test.

## How it showed

After one refused deletion, no later document was ever erased.

## Cause

The pass ended at the first error, and started again at the same key.

## Fix

The pass reports the error and continues. The next pass tries that document again.

## Test

`TestLockedObjectDoesNotStopTheExpiryOfOtherDocuments`.
