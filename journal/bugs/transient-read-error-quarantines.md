# A block that failed one read was quarantined

Found by a model acting as an independent tester.

## Symptom

With `EIO` injected into every 30th read, a node quarantined up to 49 intact replicas. No client saw an error.

## Cause

Only the first failed block was read again. The copy of the span around it listed every further block as lost at its first failure.

## Fix

`checksumFile.ReadAt`, which every read of a table passes, reads a block again after an error or a wrong checksum. The first failure still counts in
`bivane_disk_read_errors_total`. The tester's script quarantined nothing in two runs.

Reads of the manifest and the log are not repeated, and no promise requires it. Only a start reads them. It then fails with "check the disk, and start the node again",
and the next start has all data (`TestTransientReadErrorAtAStartLosesNothing`).

## Cost

A block that is really unreadable is read twice as often before its quarantine.

## Test

`TestBlocksThatEachFailOneReadAreNotQuarantined` in `internal/storage`.
