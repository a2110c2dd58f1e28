# `provision` trusted a retired authority again

**Found by** an independent test.

**Symptom.** After the replacement of the authority, a run without `--ca-dir` put the old one back into every `ca.crt`, and signed added nodes with its key.

**Cause.** `certs/ca.crt` had both authorities since the first step, so it verified the nodes' certificates. Nothing checked the signing authority.

**Fix.** A run is refused if the signing authority is missing from a node's present `ca.crt`. The procedure ends by replacing `certs`. A run that omits an earlier `--token-public-key` still copies `token.pub`, which looks like a rotation of that file.

**Cost.** None.

**Test.** `TestProvisionRefusesARetiredAuthority`.
