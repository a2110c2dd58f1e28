# Why the checks missed three split brains

## Problem

At 4039bb0 a document could get two owners within the documented fault model, in three ways. All three were found by reading the
rules, after about 340,000 seeds and four spin models had passed.

1. One voter crashes and is replaced, a second is removed, and the third restarts on an old disk. In a small cluster this splits the
   home shard too, so no record contradicts the old voters.
2. The same happens to a document whose new records have not reached its home shard.
3. The former replicas of a moved document all get old disks.

They have one shape: a quorum of a configuration that has been superseded, in which nobody knows that any more.

## Why they were missed

More seeds would not have helped. The simulator could not generate that state.

| cause | effect |
|---|---|
| A round had at most one disk loss or removal, in one failure domain. | Each case needs a second one in another failure domain. The documented bound was for each group, and the simulator applied it to the whole cluster. |
| Every round ended with a heal of all faults, and waited until no obsolete replica was left. | The crashed voter of cases 1 and 2 learned its removal before the next disk fault could start. The check for leaks destroyed the precondition. |
| There was no graceful removal. | A drain was always cancelled, so a node never left with its forwarding pointers unless it used the round's one disk loss. |
| The monitor checked that a replica had followed I8. | Nobody had written down I9, which is the purpose of I8. |
| `recovery.pml` had four replicas, one move and one rollback of one node. | It had no removal, no wipe and no home shard. Two of the three old voters always knew of the move, so an exhaustive search of 218 million states could not fail. |
| `life_cycle.pml` had no disk loss, and `creation.pml` no move. | No model had both a finished move and a former member that forgets it. |

The simulator and the model were written from the design, and took over its assumption that only present voters matter.

## Options

| question | options | choice |
|---|---|---|
| How to stay within the fault model | A conservative rule in the injector, as before; compute the bound from the true state | Compute it. A rule that is too careful fails silently, which is how this happened. `fault_bound_test.go` checks both of its sides. |
| A move that crosses the bound after a fault was admitted | Also count learners and possible targets; end that run | End the run. Counting them would again exclude allowed faults. It ended 149 of 18,000 runs. |
| How to check I9 | Wait for a client to see a wrong answer; check the election | The election: a winner has every entry that was committed before it asked for votes. Of five such seeds that were run on with the monitor silenced, only two gave a client a wrong answer. |
| The order of faults | Independent draws; classes that take turns among one group's nodes | Turns. See below. |

## What each step gained

All counts are on the rules of 4039bb0. Two checks of I8 that fire before the election were silenced, so each count is a real second owner.

| generator | seeds | case 1 | case 2 | case 3 |
|---|---|---|---|---|
| Long sequences, each fault drawn independently | 1,500 | 0 | 0 | 3 |
| Outages, removals and disk losses take turns in a random order | 5,000 | 0 | 0 | 2 |
| Half of the sequences in that order, more single nodes as targets, and a quarter under a lagging home shard or a cut-off region | 12,600 | 10 | 4 | 5 |

The first guess was that a longer sequence would be enough. A forced sequence of crash, removal and rollback then split 10 of 30
clusters, so the state was reachable and only the draw was too unlikely: it is a product of about ten probabilities near one half.

| failure on the old rules | first seeds | frequency |
|---|---|---|
| Case 1: a home shard with one removed node and one old disk | 37, 3137, 3590 | 10 in 12,600 |
| Case 2: a document with a removed node, an old disk and an unpublished record | 3294, 4485, 5929 | 4 in 12,600 |
| Case 3: every former replica has an old disk | 515, 3537, 7551 | 5 in 12,600 |
| A clone: an owner that lacks a commit, with no lost disk | 1086, 1563, 1727 | 13 in 6,300 |
| A request takes effect after its final answer | 1, 33, 38; a snapshot reverts in 134 | 16 in 300 |
| A request succeeds after the deletion | 1337, 1445, 1952 | 8 in 6,300 |
| A deposed owner leaves a subscriber silent | none | 0 in 6,300 |

The seeds belong to the generator of that day, with the kinds of fault that a row does not need switched off, so they give other runs now.
The last row is a weakness: only a scripted test covers the reported case, although the check later found another one.
A failover without later requests, and heals at protocol steps, were added for it. With that bug planted, 1,200 seeds still passed.

## What it found in the new rules

None of 42,000 seeds in two sweeps broke a safety invariant. The second sweep, 24,000 seeds with every kind of fault at f967d6d, had no
violation at all. These findings come from the first sweep and from shorter runs.

| finding | frequency |
|---|---|
| A fenced move request ran while its fence was being applied, and the node panicked. | 3 in 1,500 |
| A paused voter was replaced, and then its two former peers were wiped and removed. It compared itself only with them, and campaigned for ever. | 32 in 18,000 |
| With a cut link between the owner and a new replica, a requested move started and was abandoned 28 times a second. No check failed; a replica ID of 644 in another failure showed it. There is a check now. | seen once |
| A superseded process knew a later boot than its peers did, so it took their refusals for outdated and never restarted. | seen once |
| After two of three seeds were removed or had moved, the overlay formed two halves that never merged. A cause was [found later](../bugs/rings-that-never-merge.md). | 1 in 42,000 |
| A deposed owner counted a voter that could not recover toward its quorum, and kept its subscribers. | 2 in 18,000 |

## Two limits of the checks

One run stayed unwritable inside the bound for safety. A wiped voter had just been retired, and the owner was wiped before the
others learned that the joint configuration had ended. Its old half then had two lost voters. The recovery model already counts retired
voters in its bound for liveness, so the simulator does too, but only after a wait has timed out. That ended 1 of 18,000 runs.

The simulated network also duplicates a message within a connection. Such a copy of a refused append can be accepted later, and no sender
can fence it. TLS rules it out, so the check of final answers counts the copy as another request. Every other check still applies to it.

## Failures at 1 in 10,000 seeds

Seeds 207404 and 216768 belong to `609c76c`, and the others to a sweep of 100,000 at `dc44cb4`. Each cause has a scripted test that fails without its fix.

| seeds | cause | fix |
|---|---|---|
| 207404, 300440, 333220, 352276, 371974, 376917, 389734 | A detached feed left its attachment to the reads of opens, which report a failure only to their own session. While opens overlapped, the open sessions got no error. | A feed that has served a page sends its own read. |
| 308205 | The link took 6 s to suspect the owner. The site's feed and then the gateway's each waited for a timeout of 5 s. | The release of a subscriber carries the timeout. |
| 216768 | A home shard's replica missed a move, and its former voters were lost. Only a document's replica read the home shard in that case. | It reads the shard when the remaining voters are no quorum. |
| 349507 | Two stale replicas of a home shard held each attempt for a second, so requests expired before the seventh failure, which starts a search. One of them also answered the lookups at the ring position. | Failures that span a second start the lookup and the search too. |
| 346541, 320652 | A document moved while too few failure domains could take five voters. Only a sweep that had seen the replica repeated, and the new owner had run none. | The owner starts the sweep. |
| 353226 | A node with a wrong `failure_domain` started on a disk copy from the middle of `init`. It registered its site again, and that value won over the default, which excluded the site. | The entries of `init` outrank later ones. |
| 313332 | The check of I8 was wrong. A query waited for its dial while a clone took over the address. The clone, which was the node's newest boot, answered, and the monitor expected the answer from the other machine. | The monitor matches by node name, as a link does. |

A fix changes a seed's run from its start, so that the seed passes proves nothing. For the first row's seeds at `dc44cb4` and for 349507, the
fix was instead switched on at a simulated time after the faults, in the failing build. That also showed that 308205 had another cause.

Three drafts of the script for 349507 passed without the fix. In two, the stale replicas found the record anyway, at least once because attempts
failed quickly, and in the third the owner's hint arrived.

Two things remained. Two voters that stopped at the same time handed the ownership [back and forth](../bugs/stopping-voters-exchange-ownership.md), 14 times in 207404. And a site that
joins after `init` has no outranking entry: by the code, a disk copy from before its first node's registration, started with a wrong value, can still replace the default.

## Rarer failures of final answers

These seeds belong to `454eb88`. Each cause has a scripted test that reports the same violation without its fix.

| seeds | cause | fix |
|---|---|---|
| 1024647, 1038874, 1090297, 1188712 | An owner was paused while its successor deleted the document. When it resumed, it served a read with `known_seq` without a quorum. The gateways already omitted that field, so no client could send such a read, but the service accepted it. | `Submit` clears the field. Only the catch-up of an open session skips the quorum, because its page equals a delayed push. |
| 1144375 | The home shard's response that a document did not exist was delayed past its creation. The router had meanwhile sent the deletion to the new owner, and answered it with `not_found`. | A request that the router fails while an attempt is in flight is in doubt. A write in doubt gets `unavailable` in place of `not_found`. Only gateways had that rule, and routers now share it. |

Removing the owner's shortcut for `known_seq` would also fix the first row. It was not built, because each page of a large open would wait for a replica.
