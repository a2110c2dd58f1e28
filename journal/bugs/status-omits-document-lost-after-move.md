# Status omits a document that is lost just after its move

**Found by** a tester, which is a model.

**Symptom.** Three sites failed while documents moved to them. Of 77 unavailable documents, status counted 73. After a revival
and a restore of the listed ones, status was healthy while one document still answered "the document is lost".

**Cause.** The old voters are erased about 160 ms before the new owner has published the final record. The home shard then keeps the
record with learners. The audit counted its old voters as present, although they had only forwarding pointers.

**Fix.** If a registered move has a target voter that is not present, the audit asks the present members for their records, and
counts the newest. It writes nothing, and the pointers survive restarts.

**Test.** `TestStatusCountsADocumentThatIsLostBeforeItsMoveIsPublished`.

**Cost.** One lookup for each present member of such a document in each audit, and up to 3 s if one is silent.
An audit that no member answers counts the registered record.
