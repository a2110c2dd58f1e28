# A revival by the first release did not supersede a longer log

**Found by** a model acting as an independent tester, by reading the code. It was reproduced on real processes, where all 30 documents had two owners after the upgrade.

**Symptom.** Voters that the survivor had never heard of returned and served as a second owner. A home shard never recovered if a superseded replica was still stored at the upgrade.

**Cause.** Configurations were ordered by generation and index. The first release has no generations, and its revival continues at the survivor's index, which may be lower.

**Fix.** They are ordered by generation, term and index. Within one log that is the same order, and a revival raises the term by 1,000.

**Cost.** One more field in a recovery's query and in its read of the home shard.

**Tests.** `TestRevivalByTheFirstReleaseSupersedesAConfigurationWithAHigherIndex`, `TestHomeShardRecoversBelowTheInheritedIndexOfAnEarlierTerm`.
