# The change feed never had the changes of a slow home shard

## Who found it

An independent test.

## How it showed

With one link at an RTT of 1.7 s, and other documents changing, creations were missing from the feed after 45 s.

## Cause

A poll that had any change ended after 1.5 s, and discarded the later answers. The same shards missed every poll.

## Fix

A poll waits for every shard, except those whose last answer to this node was an error. A late answer clears that mark.

Always waiting would make each poll take 5 s during an outage, and a flag in the cursor would change its format. The cost is that the first poll of an outage takes up to 5 s, and each poll takes as long as the slowest working shard.

## Test

`TestChangeOfASlowShardArrivesWhileOthersKeepChanging`.
