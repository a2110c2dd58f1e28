# No `init` succeeded after the arbiter had lost its disk

Found by a model acting as an independent tester, in about one of ten attempts that aimed at a window of a few milliseconds.

The arbiter's request to start the home shards is large, so it travels on the bulk connection, and could overtake the hello with the cluster's ID.
If the arbiter then lost its disk, the shards ran without a cluster, and refused every later choice. A node now refuses to start them until it has the ID,
and the arbiter repeats the request, at first after about 50 ms.

The opposite order had a fault too. The ID arrived and the request did not, so `init` reported an existing cluster whose shards stayed dormant
for ever. A dormant shard now stores the ID that was proposed with it. If that is the cluster's ID and the shard cannot be read, the review of dormant replicas
starts it, within 30 s.

Tests: `TestInitSurvivesDiskLossOfArbiterWhoseStartOvertookTheClusterID` and `TestHomeShardsStartAfterDiskLossOfArbiterThatSentOnlyTheClusterID`.

**Cost.** None is known. Nothing was measured.
