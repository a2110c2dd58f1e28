# An unused claim made a token invalid

## Who found it

A model acting as an independent tester.

## How it showed

A valid token with a numeric `jti`, or a date string as `iat`, got `token_invalid`, although claims that the manual does not list
are ignored.

## Cause

The node decoded both claims into typed fields that it never used.

## Fix

It no longer decodes them.

## Cost

None is known. Nothing was measured.

## Test

`TestRestrictionsOfIssuerAreNotIgnored` in `internal/security/auth`.
