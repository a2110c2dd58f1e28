# Status and commands without a central service

## Problem

An operator must see and change 2,400 nodes from any one of them. No node has the list of sites, and admin ports
are on loopback by default.

## Options

Only the third was built; the figures of the first two are arithmetic.

1. **The command calls every admin port.** That needs 2,400 open ports, and sends the admin token to each.
2. **Nodes gossip their status.** At 150 bytes for each node and a 10 s period, each node would receive 36 KB/s,
   as much as its whole useful traffic, whether or not anybody looks.
3. **Collect on demand** over the existing links: crawl the ring, ask one node of each site, and have it ask the
   others. It costs nothing when idle. `bivane status` took 0.67 s on 60 sites of 2 processes, and 0.9 to 1.5 s on 303
   sites; two round trips to the farthest site are about 0.6 s of that.

## Decisions

- **Split counts come from a scan,** because a counter for each split would have to change whenever any peer's health
  does. Pollers reuse a scan for 30 times its duration, which bounds their share of the event loop at any size.
- **A restarted node's replicas count as missing until they are compared.** The first census knew of a loss only in
  loaded splits. After a quick wipe, it reported every node as safe to stop while 1,717 of 6,000 closed documents had two
  copies. Counting lagging replicas then exposed a second bug: a stopping node woke only itself for such a group, and so
  waited out `stop_timeout`.
- **Home shards count as splits** in the under-replicated and unavailable figures. A cluster of 30 documents can
  therefore report 883 under-replicated splits, but a script that waits for 0 is not misled.
- **`remove --lost` refuses a target that answers,** or that nobody knows, without `--force`. It cannot be undone, and
  the likely mistake is a wrong name.
- **A removal is synced in a second failure domain** before it is confirmed, if one answers.
- **Metrics have their own permission.** Otherwise Prometheus would hold a long-lived token that can delete every document.
- **The console draws network coordinates,** not the demo's world map, because no node is given geography.

## Known gaps

The census sees no split whose replicas are all unreachable; [an audit of the home shards](health-audit.md) adds those. A site
that is down is forgotten if no table or cache holds it, and then needs `--force`.
