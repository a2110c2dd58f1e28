/*
 * I6: a document exists once, and its deletion is final.
 *
 * Two creators race on three nodes. A Prepare may arrive at any time and any number of times. Nodes
 * restart, and one disk is wiped. Raft is reduced to the founding term, in which each replica starts with
 * its vote cast for node 0, and to the votes of the next election.
 */
#define NODES 3
#define NONE 0
#define ABSENT 0
#define DORMANT 1
#define STARTED 2
#define ERASED 3
#define replica(group, node) replicas[(group - 1) * NODES + node]

byte replicas[2 * NODES];
byte prepared[3];       /* by group: the nodes that have acknowledged its Prepare */
bool discarded[3];      /* by group: its creator has given it up without asking for a registration */
bool restarted[NODES];  /* the boot for which the replicas were allocated has ended */
bool voted[NODES];
bool may_found;         /* in the memory of node 0 */
bool wiped, founded, elected, deleted;
byte started;

/* The home shard. */
byte chosen;
bool aborted[3];
bool shard_has_deletion;

proctype Replica(byte group; byte node) {
end:
  do
  :: d_step { /* Prepare */
       replica(group, node) == ABSENT
#ifndef WITHOUT_BOOT_CHECK
       && !restarted[node]
#endif
       -> replica(group, node) = DORMANT; prepared[group] = prepared[group] | 1 << node }
  :: d_step { /* Start */
       replica(group, node) == DORMANT
#ifndef WITHOUT_ARBITER
       && chosen == group
#endif
       -> assert(started == NONE || started == group);
       replica(group, node) = STARTED; started = group;
       may_found = may_found || node == 0
#ifndef WITHOUT_FOUNDING_BOOT_CHECK
         && !restarted[node]
#endif
       }
  :: d_step { /* The replica times out and asks the home shard to abort its group. */
       replica(group, node) == DORMANT && chosen == NONE -> aborted[group] = true }
  :: d_step { /* Delete the dormant replica. */
       replica(group, node) == DORMANT
#ifndef WITHOUT_ABORT_BEFORE_DELETE
       && (aborted[group] || discarded[group] || chosen != NONE && chosen != group)
#endif
       -> replica(group, node) = ABSENT }
  :: d_step { /* Erase the replica of a deleted document. */
       replica(group, node) == STARTED && deleted
#ifndef WITHOUT_SHARD_BEFORE_ERASE
       && shard_has_deletion
#endif
       -> replica(group, node) = ERASED }
  od
}

#define count(state) ((replica(chosen, 0) == state) + (replica(chosen, 1) == state) + (replica(chosen, 2) == state))
#define can_vote(node) (chosen != NONE && replica(chosen, node) == STARTED && !voted[node])

proctype Creator(byte group) {
end:
  if
  :: discarded[group] = true
#ifdef WITHOUT_DISCARD_ONLY_BEFORE_REQUEST
     ; goto end
#endif
  :: d_step {
    chosen == NONE
#ifndef WITHOUT_PREPARE_BEFORE_REGISTER
    && prepared[group] == (1 << NODES) - 1
#endif
#ifndef WITHOUT_ABORT_RECORD
    && !aborted[group]
#endif
    -> chosen = group }
  fi
}

proctype Node(byte node) {
  byte next = (node + 1) % NODES;
end:
  do
  :: d_step { restarted[node] = true; may_found = may_found && node != 0 }
  :: d_step { node == 0 && may_found -> assert(!founded); may_found = false; founded = true }
  :: d_step { /* The node starts from a disk on which its replica is dormant. Its recovery restores its vote. */
       node == 0 && !wiped && chosen != NONE && replica(chosen, node) == STARTED ->
       wiped = true; restarted[node] = true; may_found = false; replica(chosen, node) = DORMANT }
  :: d_step { !wiped ->
       wiped = true; restarted[node] = true; voted[node] = false; may_found = may_found && node != 0;
       replica(1, node) = ABSENT; replica(2, node) = ABSENT }
  :: d_step { can_vote(node) && can_vote(next) ->
       assert(!elected); /* one owner in the epoch */
#ifdef WITHOUT_FOUNDING_VOTE
       assert(!founded); founded = true;
#endif
       voted[node] = true; voted[next] = true; elected = true }
  od
}

init {
  byte node;
  atomic {
    run Creator(1); run Creator(2);
    for (node : 0 .. NODES - 1) { run Node(node); run Replica(1, node); run Replica(2, node) }
  }
end:
  do
  :: d_step { elected -> deleted = true }
  :: d_step { deleted -> shard_has_deletion = true }
  /* The chosen group keeps a quorum until the home shard has its deletion. */
  :: assert(chosen == NONE || shard_has_deletion || count(DORMANT) + count(STARTED) >= 2)
  od
}
