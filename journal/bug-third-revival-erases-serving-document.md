# After a third revival, a returned newer document erased a serving older one

**Found by** a model acting as a developer, by reading the code. It was reproduced in the simulator only.

**Symptom.** [Two revivals each missed a creation](bug-older-document-blocks-registration.md) of one ID, and the older document was registered and served. A third revival lost that registration.
The newer document's disks returned and registered first, and the older one was erased with the edits that it had acknowledged since.

**Cause.** A [tentative registration](bug-stale-replica-suspends-intact-document.md) never yielded to a lower generation.

**Fix.** It yields to a replica that is not recovering, if its generation predates two revivals and is not that of a restore. The newer document's replicas are then kept.

**Cost.** None in speed. In that case the newer document does not serve.

**Test.** `TestReturnedNewerDocumentDoesNotEraseAServingOneAfterAThirdRevival` fails without the fix.

## Open: a tombstone or a restored group

**Symptom.** If the returning disks hold a tombstone or a restored group, the serving document still loses all three replicas when its nodes reach the home shard,
with every acknowledged edit. A read then returns `deleted`, or the restored content.
A model acting as an independent tester showed both on real processes, in two runs each. With a tombstone, 22 and 13 of 27 documents answered `deleted`.
With a restored group, all 27 lost both edits that they had acknowledged since their return.

**Cause.** `replacesTentative` exempts both, so their higher generation prevails.

**Idea for a fix.** None was tried. Let both yield too while their registration is tentative and predates two revivals. That must not undo a deletion or a restore
that did replace the serving group. Where the records cannot show that, keep its replicas as unregistered, so that an operator can choose.

**Test.** `TestReturnedTombstoneOrRestoreDoesNotEraseAServingDocument` is expected to fail.
