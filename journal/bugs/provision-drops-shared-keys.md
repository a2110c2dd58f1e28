# `provision` dropped the shared keys

**Found by** an independent test.

**Symptom.** A run without `--settings` removed keys such as `allowed_origins` from every `node.toml`.

**Cause.** Each run wrote the files from its inputs alone.

**Fix.** Without `--settings`, a run is refused if it would change a key that is no column, other than `seeds` and `peer_advertise`, which it derives.

**Cost.** Dropping a column needs `--settings`, with an empty file if there is none.

**Test.** `TestProvisionWithoutSettingsDropsNoSharedKey`.
