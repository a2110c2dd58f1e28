# `init` could place the home shards on a part of the ring

Recorded earlier, and listed by a model acting as an independent tester.

A node counts as joined when the neighbours that it knows have answered. Seeds that start together may each form a ring first, and a node that
started before its seeds dials them only once a second. An `init` in that time put all home shards on the first three failure domains, from where
they had to move, and registered the failure domains of only those sites. Only the launcher waited, because it knows how many sites to expect.

`init` now dials every seed and crawls the ring, until two crawls 2 s apart find the same nodes. It does not require every seed to answer,
because a cluster could always be created with a seed down. It takes 2 s longer, or 4 s while nodes are joining. The launcher keeps its exact wait and skips this one.

`TestInitPlacesHomeShardsOnEveryRunningSite` starts the seeds last, and requires home shards on all ten sites.

**Cost.** `init` takes about 2 s longer.
