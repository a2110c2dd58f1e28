# A process that keeps writing takes the disk reserve (open)

**Found by** a model acting as an independent tester.

**Symptom.** Another process filled the disks of three nodes, and kept retrying its writes. All three stopped serving after 7 to 14 s, reads included. They returned 1.2 s after space was freed, and had lost nothing.
A process that fills the disk once does not stop a node.

**Cause.** The [reserve](../decisions/disk-reserve.md) is released in files of 4 MiB. The log keeps half of one, and the other process takes the rest, as well as the blocks of each segment and table that the store deletes.
A node with little data has two such files.

**Options.** None was built. Renaming a file of the reserve to a new segment or table would avoid the race, but its blocks are still lost when it is deleted. To keep them, segments and tables would have to be reused in place.
A file system of its own for `data_dir` avoids the problem.

**Test.** `TestStoreOutlastsAProcessThatTakesEveryFreedBlock` is expected to fail. Its file system does not model the log's preallocation.
