# Status called a node without any token key healthy

**Found by** a model.

**Symptom.** A node refused every client and [failed `/readyz`](ready-without-token-keys.md), while `status` listed it as `healthy`.

**Cause.** The state of a node did not consider its keys.

**Fix.** The state is `no_token_keys` if all its keys are revoked, or if it has no `token_key_files` while another node requires tokens. Its site is then `degraded`.

**Cost.** One more value of `nodes[].state`.

**Test.** `TestStatusNamesNodesWithoutTokenKeys` in `test/cluster`.
