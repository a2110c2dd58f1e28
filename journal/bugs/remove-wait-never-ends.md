# `remove --wait` never ended at a node of the removed site

**Found by** a model acting as an independent tester.

**Symptom.** After the removal, the command printed for ever that 1,024 splits had no quorum, while the cluster was healthy.

**Cause.** The removed node reaches no peer, and still answered status requests with what it saw.

**Fix.** A node that the cluster refuses gives that reason instead of a status, so the command ends, after "Removed", with status 1 and the advice to ask another node.
The wait also never ended if only splits without a quorum were left. If every node answers, it now ends after 30 s and names `bivane revive`.

**Cost.** The operator must ask another node for the progress.

**Tests.** `TestRemovedNodeEndsTheWaitAndGivesNoStatus`, `TestWaitEndsOnlyWithProofOrANamedCause`.
