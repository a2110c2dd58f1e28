# After a third revival, a returned newer document erased a serving older one

**Found by** a model acting as a developer, by reading the code. It was reproduced in the simulator only.

**Symptom.** [Two revivals each missed a creation](bug-older-document-blocks-registration.md) of one ID, and the older document was registered and served. A third revival lost that registration.
The newer document's disks returned and registered first, and the older one was erased with the edits that it had acknowledged since.

**Cause.** A [tentative registration](bug-stale-replica-suspends-intact-document.md) never yielded to a lower generation.

**Fix.** It yields to a replica that is not recovering, if its generation predates two revivals and is not that of a restore. The newer document's replicas are then kept.

**Cost.** None in speed. In that case the newer document does not serve.

**Not covered.** By reading, a tombstone or a restored group that predates two revivals still supersedes the serving document if it registers first. Neither was reproduced.

**Test.** `TestReturnedNewerDocumentDoesNotEraseAServingOneAfterAThirdRevival` fails without the fix.
