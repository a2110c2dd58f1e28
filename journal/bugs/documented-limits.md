# Limits that were documented after a failing run (open)

A model acting as an independent tester listed these limits. Each argument was checked once more, and none gave a safe fix. Tests in bold are expected to fail.

| limit | why it stays | test |
|---|---|---|
| A copy of a cleanly stopped disk resumes with a removed holder of its token that still runs, and the document has two owners | For those two nodes, this equals a planned restart while the third voter is down, which must not wait (rule 7). A read of the home shard would tell them apart, but a region that is cut off from that shard could then not restart a node without blocking its documents. | **`TestStoppedCopyDoesNotResumeWithARemovedHolder`** |
| At the upgrade from the first release, voters that no started node knows are not waited for, and old disks of the former voters then give the document two owners | No started disk differs from that of a cluster without those voters. | **`TestUpgradeWaitsForVotersThatNoStartedNodeKnows`** |
| An HTTP attempt takes effect after its repetition was refused | The repetition may arrive at any node before the attempt leaves its own, and nothing in it says that it repeats one. Refusing its `client_seq` for good would also refuse the client's next edit. | **`TestStartedAttemptHasNoEffectAfterItsRepetitionIsRefused`** |
| One bit in the index of a table that spans the node's metadata keeps the node down | Without the index, the lengths of the blocks are unknown. A table of its own for the metadata would let the node start, but with the catalog's range lost. | **`TestDamagedIndexDoesNotKeepTheNodeDown`** |
| One absent node blocks every document after that upgrade | It may be the only node that knows of a move. [Waiting for fewer](../decisions/upgrade-barrier.md) gave two owners in the model. | `TestUpgradeWaitsForStoppedNode` |
| A crash beside a down replica, or a power loss with one site staying down, blocks documents | The down replica may have the only other copy of an edit that an old disk has forgotten. | `TestBlockedDocumentNamesTheNodeToBringBack` |
| Damage on two nodes, a joint configuration that loses two voters, or the loss of all replicas of a home shard | Each loses disks of one group in two or more failure domains, which is beyond the fault model. | None |
| A site that joins after `init` takes its first node's `failure_domain`, and a configured value can replace the default | The other order could hide that two sites share a failure domain (I2). | `TestConfiguredFailureDomainWinsWhenASiteJoinsInAPartition` |
| A node of a new cluster that lists a seed of an existing one joins that | With a certificate of the same authority, this is exactly how a node is added. | `TestNewAndWipedNodesAdoptClusterID` |

## Outcome

The first three tests now pass. A [stop token](../decisions/stop-token-confirmation.md) needs the home shard while a member is silent, the upgrade from the first release takes its list of nodes from the operator,
and a [refused HTTP append](../decisions/late-attempts.md) is fenced. That fence needs a log, so a missing document has [another rule](refusal-by-missing-document.md).
