# A deletion before a shard revival left the document's bytes at a former holder

**Found by** a model acting as an independent tester.

**Symptom.** Documents were deleted while their home shards had no quorum, and the shards were then revived. Every node answered `deleted`,
but a running node's files kept the content of 20 of 126 documents.

**Cause.** Only the owner told the former holders to erase. After a revival each replica reads the tombstone from the home shard and erases itself,
with the list of former holders, possibly before any of them is the owner. A recovery can do the same.

**Fix.** Each replica that a tombstone of its own group erases first sends it to the former holders. The record and its recipients are those that the owner used, and the rule for erasing a replica is unchanged.

**Cost.** A former holder gets one message from each replica instead of one in all, and each replica scans its list once.

**Test.** `TestDeletionBeforeAShardRevivalErasesTheDocumentAtFormerHolders`.
