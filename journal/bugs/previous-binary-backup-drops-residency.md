# An older binary's backup dropped labels

## Who found it

An independent test.

## How it showed

The binary of 0.3.0 backed up a finalized cluster, and printed "Verified". The file had no labels and no parked updates, so a restore stored the documents anywhere.

## Cause

The command compared only the wire format, which both releases share. A node did not know its caller's release.

## Fix

A command states the newest cluster version that it supports. A node whose cluster has a higher one answers with a wire format that matches no release, which every released command refuses.

The calls of 0.3.0 and 0.4.0 are identical. So a cluster of version 5 still serves both, because refusing them would stop the backups of 0.4.0 during a rollout, and version 6 refuses both.

## Test

`TestRollingUpgradeFromThePreviousRelease` and `TestRollingUpgradeFromClusterVersion5`, with the released binaries.
