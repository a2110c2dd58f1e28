# Explicit states, one placement constraint, and assertions

**Problem.** A review found state that was implied by other state. `link.connection` had 50 fields, `link.Manager` 89 methods, the rule for where a replica may live was spread over three predicates,
and only the simulator checked most of the numbered invariants.

**How the first two changes were checked.** A seed's fingerprint hashes the time and the bytes of every frame. Seeds 1 to 600 had the same fingerprints before and after. The later changes were not compared in that way.

## Connections

Two states were hidden: a dial that waited for the window was a value of the dial counter, and a connection that waited for a check of a duplicate name was a non-nil pointer. Both are now phases in a table of transitions.
The other fields form seven parts. The manager has 45 methods and the connection 39.

One type for each phase was not tried. A queued connection already collects messages, and calls keep a pointer to it across phases, so each transition would have to copy most of it.

## Placement

`overlay.IsEligible(constraints, node)` is the one rule. Only `FindHost` and `ChooseNodes` pass a document's constraints, as only they considered a refused size before. The other callers pass the zero value.
Giving them the document's constraints would change which sites are candidates, so a residency label has to visit each `overlay.Constraints{}`.

## Assertions

They check what a node is about to propose or send. These were considered and left out:

| assertion | why not |
|---|---|
| Failure domains and replica IDs when a configuration is applied | One bad entry would stop every replica, at each start |
| Consecutive seqs in a page that a session delivers | The page comes from a peer, so one bad page would stop every gateway of the document |
| No ack above the applied seq | A retry is answered from a client window, which may come from a backup file |
| I8 when a queued response leaves | The replica may have been unloaded by then. The check is where the response is queued |

## Migrations

Only disk format 2 is converted. That ran inside `membership.New`, after the flooder had subscribed and before admission was applied. To keep that order from another package, `New` and `Start` are now separate.
Three things stay outside `internal/upgrade`: readers that interpret an absent field, the survey's rule for inherited home shards, and the file `YJS_UPDATES`, which is converted in both directions until finalization.

## make check

The quick tests are chosen by package, because a few packages take most of the time: the overlay's tests alone need 188 s of CPU. With the build cached and no test result, `make check` took 275 s of CPU,
and 130 s on four cores that other work was using too. It was not timed on an idle machine.
