# The promises of release 0.4.0, and their checks

A model that wrote none of these features listed the promises from the requirements and the documentation, and extended [the audit](../../docs/reference/test-tools.md#audit) to each one that
a record of clients' requests can show. A name in quotes is a rule in the audit's report. [The independent check](independent-check.md) has the results.

## The requirements and the guarantees

| promise | check |
|---|---|
| An acknowledged edit is in two failure domains, and in every later read (P1) | "P1 stored_at_majority", "P1 final_read", "P1 saved_edit_is_stored", "P2 linearizable_read", "I2 replicas" |
| One order, read-your-writes, no going backward, each edit once (P2) | The "P2" rules, and one "API" rule for the stated cause of each 409 |
| One owner, fenced by an epoch (P3) | "P3 one_owner", "P3 epoch_fence", "P3 epoch_order" |
| No loop, and at most 3 forwards (P4) | "P4 bounded_hops", from the counts that nodes report. The simulator counts the messages themselves |
| Writable within 10 s of a heal (P5) | "P5 writable", "P5 subscription_continues", "Yjs converges", with about a thousand documents. The scenarios check it at scale, where it is [missed](../../docs/reference/known-issues.md) |
| No ping-pong, and storms stay bounded | Not in a record. `internal/placement`'s tests and the scenarios |
| A document exists once, and a deleted one stays deleted (I6, I9) | The "I6" rules, with old disks from before the moves and deletions |
| A first byte or a refusal within 5 s (I10) | "API no_hang". "API transfer_ends" bounds the rest of a read, and of a large edit after `InProgress` |
| Load alone causes no failover, and a node stays within its memory (I10) | Not in a record. The simulator's overload monitor |
| An answer is final (I11) | "API refusal_has_no_effect", "API snapshot_never_reverts", "I11 move_is_final", "API fenced", "API history_changed" |
| Errors have the documented code, status and retry hint | "API documented_error" |
| An edit names its subject, and a `client_id` belongs to one | "API subject", "API client_id_taken" |
| Presence reaches the other sessions, and ends with its own | "API presence" |

## Yjs and Hocuspocus

| promise | check |
|---|---|
| Others receive an update only once it is stored, and `synced` has every earlier one | "Yjs synced", for both protocols |
| An update is stored, whole, unchanged and after its author's earlier insertions | "Yjs update_is_stored", "Yjs atomic", "Yjs content", "Yjs gapless", "Yjs insertions_first" |
| Hocuspocus: `synced` covers the offline changes, and a count of 0 covers all | "Hocuspocus saved": each later sync or read has them. The client replays queued updates without counting them, as the provider does |
| Hocuspocus: the count returns to 0, and never falls below it | "Hocuspocus count_ends". A surplus ack is a malformed response |
| Deleted text is unreadable once the last writer has left; full documents; slow downloads | Not audited. `internal/gateway/yjs` and its end-to-end tests |
| The libraries keep unsaved edits across a reload | Not audited. The TypeScript tests, in Chromium |

## Features since 0.3.0

| promise | check |
|---|---|
| Residency: replicas are only on labelled nodes, through every move, repair, drain, restore and copy | "Residency sites", for each ack, page and location |
| Residency: the label never changes, and a write with another is refused without effect | "Residency kept", "Residency conflict", "API refusal_has_no_effect" |
| Residency: no other disk has the content, left-behind y-websocket updates included | "Residency disks" searches data directories for a marker, during the faults and at the end |
| Residency: a retryable error, and not 422, while labelled nodes are merely down | "API documented_error" |
| Residency: the label has its own archive | Restored from it with `--archive-interval`. That the common one lacks the document is checked by the simulator |
| Revocation: old tokens are refused, and sessions end in each protocol | "Revocation refuses", "Revocation ends_sessions". The record does not say which nodes were reachable, so the bound is the end of the next recovery timeout, and not 5 s |
| Revocation: other documents and later tokens are not affected | "Revocation scope" |
| A broadcast reaches each other session at most once, with its sender | "Broadcast at_most_once", "Broadcast was_sent" |
| History has every edit with a time that never falls, and hides a deleted document | The "History" rules |
| A copy is complete, and nobody sees it in part | "Backup complete", "Backup atomic", "Backup content" |
| A backup has every earlier edit. A restore may be interrupted, and keeps the client windows | The "Backup" rules |
| The archive has an edit within `archive_interval` | The same rules with `--archive-interval`, 10 s after that interval |
| A listing's IDs and `more` are exact | "Listing complete", "Listing content". That its other fields lag by at most 30 s is checked only through the feed, which shares them |
| The feed has each document's last change within 30 s, from one cursor at any node | "Feed complete", "Feed content" |
| A revival loses only what follows the seq that it reports | "Revival bounded_loss", with `--revive` |
| Disk reserve: a full disk loses nothing, gives `disk_full`, and the node resumes by itself | Every rule, with `--full-disks`. The disk is emulated |
| Upgrade: both releases serve together, any node can go back, and finalizing needs no outage | Every older rule, with `--upgrade-from` |
| Tenant shares | Not in a record, because they promise latencies. `internal/gateway`'s tests and the simulator |
| A revoked machine loses its connections, and a thief cannot sign a command | Not in a record. `TestInventoryIsDeployedRenewedAndHasAMachineRevokedUnderLoad` and `internal/network/signing`'s users |

## Seeing the new rules fail

Each rule has a planted violation in a record. One run on real nodes also had these bugs planted in the product, and 3,635 violations:

| planted bug | rule | violations |
|---|---|---|
| Placement and the store ignore labels | "Residency sites", "Residency disks" | 183 and 17 |
| A Hocuspocus update is acknowledged before it is stored | "Hocuspocus saved" | 37 of 170 checks |
| A room sends each broadcast twice | "Broadcast at_most_once" | 189 |
| A summary has half of its seq | "Feed complete" | 487 |
| A listing omits `more` near its end | "Listing complete" | 2,618 |
| A revocation ignores its prefix | "Revocation scope" | 88 |
| A revoked session ends 25 s late | "Revocation ends_sessions" | 16 |
