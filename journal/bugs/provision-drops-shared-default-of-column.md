# `provision` dropped shared `seeds`, and the shared default of a column

**Found by** an independent test of [an earlier fix](provision-drops-shared-keys.md). Release 0.4.0 has it too.

**Symptom.** With `labels` in the settings and as a column, a run without `--settings` removed the labels of the nodes with an empty cell.

**Cause.** The nodes' files do not show whether such a value was shared, or in a cell that was cleared since.

**Fix.** Each run lists its shared keys in `.shared-keys` in the output directory, and the check covers those too. It applies after one run of this release.

**Cost.** One file.

**Test.** `TestProvisionWithoutSettingsDropsNoSharedKeyThatHasAColumnOrIsDerived`.
