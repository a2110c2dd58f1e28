# A stolen machine

**Problem.** Any node could remove every other site for good, with one entry of the cluster state, and its certificate could not be revoked. Other entries were as permanent: a boot with the
highest start counter fences a node for ever, and a malformed one crashed every node at each start. The goal is that revoking the machine ends the harm to the cluster itself. Documents are out of scope, because
a gateway acts for any user, and the archive is their remedy.

## Which key signs a command

| option | verdict |
|---|---|
| The admin's bearer token travels with the entry | Every node, the thief's too, could replay it for another target |
| A token that names a short-lived key | A node that joins next year must verify today's removal, so it cannot enforce the expiry, and the key is permanent after all |
| The token key | The application's backend holds it, and a cluster without tokens has none |
| Certificates for operators | They need their own revocation, with the same problem of old entries |
| **Any authority in `ca_file`** | Chosen. Every cluster has one. An operator who keeps that key offline adds a second authority, which needs no code |

The node answers a command with the entries that it would write. The command compares them with what the operator typed, signs, and repeats the request. Signing up front would need the cluster's ID and the
next version anyway, and would fail against 0.3.0 and against `bivane dev`, whose nodes sign by themselves.

## Entries that cannot be verified

Those of 0.3.0 have no signature, and those of a replaced authority have one that new nodes do not trust.

| option | verdict |
|---|---|
| A joining node trusts its first peer | Does not help an old disk that lacks a removal |
| Accept an entry once two sites have sent it | Messages would wait for an unbounded time, because delivery is causal |
| Nodes keep former authorities | Defeats replacing a leaked one |
| **The operator signs the whole state again** | Chosen. `upgrade finalize` does it, and `cert endorse`. A revision in the signature makes the new copy spread, and subscribers do not see it as a change |

A node that ignored an unverifiable removal would still handle messages that depend on it, so it ends the connection instead.

## The cost of signed boots

A signature with its certificate has 520 bytes, against about 50 for the entry, and takes 166 µs to verify. Every node merges every boot. The first design signed them all, and skipped only the verification of
a key's first content. The guess was that the bytes would add a few percent. They added a third, because a connection whose digests differ gets whole buckets, and most differ while a cluster forms.

CPU seconds and anonymous memory for each node when `bivane dev` is ready, on four cores of a busy machine, in three alternating runs:

| case | without signed boots | with |
|---|---|---|
| Forming 200 nodes, every boot signed | 0.75, 0.68, 0.72 s; 17 MB | 0.92, 0.95, 0.93 s; 25 to 27 MB |
| Forming 150 nodes, first boots unsigned | 0.58, 0.60, 0.64 s; 19 MB | 0.55, 0.58, 0.56 s; 18 MB |
| Restarting all 150 | 0.43, 0.50, 0.52 s; 19 MB | 0.52, 0.54, 0.57 s; 19 MB |

So a disk's first boot has no signature. A thief can forge one, which makes its node start again, once. A restart of all N nodes still costs each N verifications, which is 0.4 s at 2,460. A cache of
verified certificates would halve that from the third start on, and was not built.

## What went wrong

- A test that forged each kind of entry found that the victim stopped serving although no other node had merged the entry. The thief had refused its connection, and a node believed any refusal that had an entry. It now verifies that entry, and that it applies.
- The overlay's descriptors are not in the cluster state, and one with the highest version marked a node as draining for ever. Signing them would cost more than boots do. Their versions have a rising limit instead, so a node can always refute one.
- The simulator found that a node which had no cluster yet took a forced removal, which it could not sign, so all others refused it, a hundred times a second. It now refuses the command, and a refused peer backs off.
- An intermediate version signed the first boot only at a node that joined later. A wiped founder then could not verify its own earlier boot, and was refused for ever, in 2 of about 1,000 seeds.

With the final rules, 750 seeds of the simulator had no refused or ignored entry.

## Revoking a certificate

A removal already refuses a name, but cannot be undone, and three mistaken ones can destroy a quorum. A list of keys misses the machine's earlier certificates, and a cutoff time misses one from an issuer that does not
backdate. So a revocation covers the name, except for one certificate and those issued after it. The link checks it, and not TLS, so that the simulator covers it and the node learns why it is refused.

## The remedy was open to the thief

The archive is the remedy for damaged documents, but any node uploads to it, and an object's name has the times by which it expires. `TestForgedUploadsSpareWhatTheArchiveHadBefore` showed that an upload could replace an object, that
a backdated base or tombstone had the next sweep delete everything before it, and that a restore to a time before the theft would take the forged objects.

| option | verdict |
|---|---|
| Accept uploads only from a document's members | A read of the home shard for each of 2,000 objects a second, and the thief can move a document to itself |
| Ask operators to turn on the bucket's versioning | Complete, but not a default, and a directory has none. It remains the remedy for a stolen archiver |
| A hash of the content in each name | Nothing is replaced, but uploading the same bytes again renews an object's time |
| `If-None-Match` on each write | Costs nothing, but some compatible servers refuse it and others ignore it |
| **Read before each write, and expire by the bucket's own times** | Chosen. It adds one request that finds nothing to each upload. `restore --stored-before` uses the same times. A directory reads a time only on demand, because reading all took a version of a document with 24,000 objects from 85 to 160 ms |

## Shard commands and relayed transfers

A home shard takes a stop only from its node, and a live record only from one of its members. Forwarding loses the sender, so the first receiver checks, and a node takes a forwarded command only from a member of the shard.
A former member's forward gets a redirect, which costs a round trip once after the shard has moved. A replica takes a relayed state only from a node that it knows as a member.

Requiring a member of the *registered* record was rejected. It would hold by I9, but costs a read for each update of a repair, and protects nothing while the next section stands.

## Still open

- A replica ignores a message in the name of a member that it knows to be elsewhere, but must follow a leader that is newer than its configuration, so a thief can claim to be one.
- Records and removals of replicas are relayed by any node, and are not signed. That would add 166 µs to each creation and move at every receiver, and would not stop a thief from deleting the document as a gateway.

## A test that passed by its seed

The signature in a hello failed `TestLongerPathDoesNotThrottleTheUplinkForLong`. Without it, that test failed for 7 of 14 seeds: with distant references, the uplink's rate fell to half of its peak and took seconds to return.
A floor of 0.55 fails 1 of 12. One of 0.6 fails none of 10, but fails the test of jitter for 2. Restoring the rate after a failed pause changed nothing.
