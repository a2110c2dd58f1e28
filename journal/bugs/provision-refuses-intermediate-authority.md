# `provision` refused an intermediate authority

**Found by** an independent test of [the check for a retired authority](provision-trusts-retired-authority.md), which had caused it. No release has it.

**Symptom.** If another authority had signed `ca.crt`, each run after the first called it retired, also with `--renew`.

**Cause.** The check verified the authority's certificate with the node's `ca.crt`, which needs a self-signed one.

**Fix.** It compares the public keys.

**Cost.** None.

**Test.** `TestProvisionRenewsWithAnAuthorityThatIsNotSelfSigned`.
