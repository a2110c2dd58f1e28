# A restore from the archive gave another state, and said that it was right

**Found by** an independent test.

**Symptom.** "Restored and verified", with exit status 0:

- with 1 of 4 edits, if a segment was missing;
- without the edits of the last five minutes, which no owner had uploaded yet;
- with the content of the history before a revival or a copy, or of the cluster before a restore;
- with an empty document for one that was created later and began with a large edit;
- with nothing, because a client had created the ID as a copy or as an empty document.

Other restores refused a copy's early states, and its list of versions omitted readable ones.

**Cause.** Each path decided by itself what the objects cover. `Latest` skipped the check for a gap. A history was chosen by the date of its base, which was that of its upload, and
every error fell through to an older history or cluster. Nothing asked the document's owner.

**Fix.** [One resolution](../decisions/archive-coverage.md), which falls back only on proof that the newer history had not started. A restore under new IDs compares the archive with each owner's last change.
A restored snapshot keeps the log before it, and the log says whether a restore is a copy.

**Cost.** A restore decodes each command twice. With `--add-prefix` it lists the selected IDs in the home shards, and sends one or two requests to each live owner. A copy that 0.4.0 made still counts as a restore.

**Tests.** `internal/node/fabric/archive_coverage_test.go`, `TestArchiveMatchesItsModel`, and `TestBucketOfRelease040GivesEveryState`.
