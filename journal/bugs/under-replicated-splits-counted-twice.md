# Status counts some under-replicated splits twice (open)

An independent test found it. After a node had restarted with an empty disk and a partition had healed, `under_replicated_splits` reached 18,048 in a cluster of 9,024 groups. 0.4.0 overcounts too.
The cause was not traced, and no test shows it yet.

The same test saw, in one run of five nodes on four cores, that 2,400 of 7,966 changes reached the feed after over 30 s, and the last after 43 s. Two stops and an isolation had preceded them. That was not repeated, nor compared with 0.4.0.
