# An emulated isolation that began during a join never ended

**Found by** the audit, with `--seed 306 --overload`: one node never rejoined, and 87 edits that went only to it missed P5.

**Symptom.** The node was not ready for the rest of the run, and answered `reload-faults` with 503, "the node has not joined the other nodes".

**Cause.** A wiped node learns its cluster's ID one round trip before the cluster state, and refuses every admin request in between. That included the
request to read the faults file again. An isolation that began in that interval kept the state away, and the node then refused the request that would have ended it.
Only the emulation is affected, because a real partition ends without the node's help.

**Fix.** The emulation's endpoint checks the token, and nothing else. Release 0.3.0 has the same refusal, so an audit with `--upgrade-from` can still meet it.

**Test.** `TestNodeWithoutClusterStateReloadsItsFaults` widens the interval with a slow link.
