# A home shard's revival replaced intact documents with empty ones

## Who found it

An independent test.

## How it showed

A shard's owner was cut off while clients created documents there. They repeated the creations at another site, where the other voters registered other groups.
Those voters were then lost. After `revive --accept-data-loss`, 28 of 29 documents that had lost no replica read as empty, with another `history_id`, and their real replicas were set aside.

## Cause

A revival applied its survivor's whole log, and so registered the creations that the other voters had overwritten. The shard then refused the claims of the real groups, and the dormant replicas of the
empty ones started. `model/revival` had no uncommitted entries. With them it finds the displacement among its first 260 states.

## Fix

The survivor cannot tell an overwritten creation from one that has committed without its knowledge.

| option | result |
|---|---|
| Drop every uncommitted creation | Safe. But a follower often lacks the last commit, so a document whose replicas died with the shard would be forgotten instead of reported as lost |
| Register it, and let a claim replace it | Rejected by reading. Any message for the group starts a dormant replica, even a lookup's request or an inspection's query, so the empty group could serve or claim first |
| Hide it until the revival is complete, and then register it if its key is free (chosen) | The model holds in 1,351,959 states, with two revivals, forks and returning disks |

`directory/unconfirmed.go` stores such a creation apart from the records. The owner proposes it again as an ordinary creation, before it serves its first request after the complete revival.
A creation is applied at once if a later entry proves that it was chosen, such as a move or a summary of its history.
An uncommitted restore or deletion of a lost document is dropped. Its group claims the key if it has started, and the document is otherwise still reported as lost.

## Cost

None outside a revival. Before cluster version 6 an uncommitted creation is dropped, because an owner of 0.4.0 would not register it.
An overwritten creation whose key is still free gives an empty document, as any creation without an answer may.

## Test

`TestOverwrittenCreationDoesNotDisplaceADocumentAtARevival` fails if the whole log is applied, and `TestDocumentWhoseCreationTheSurvivorOnlyLoggedIsReportedAsLost` if the creation is dropped.
