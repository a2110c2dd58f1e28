/*
 * An idle owner that has been replaced steps down, so that its subscribers look for the next one. Voter 0 is that owner,
 * and gets no request. The others elect a successor, which may be a batch that tells nobody, while links and disks fail.
 * Once the faults stop changing, and no message has an effect any more, the owner must lead only if it has no successor.
 *
 * The model relies on the links: the loss of a message ends in a suspicion or a reset at both ends.
 */
#define VOTERS 5
#define QUORUM 3
#define MAX_FAULTS 4

mtype = { current, newer, absent }; /* newer has a later term, or a record that excludes the owner */
mtype replicas[VOTERS];
bool is_cut[VOTERS]; /* the link to the owner */

/* The owner. */
bool is_leading = true, is_suspected[VOTERS], is_lost[VOTERS];
bool is_reset[VOTERS], is_heartbeat_due[VOTERS];

bool is_replaced, is_told[VOTERS]; /* is_told: the successor on that voter has a message in flight to the owner */
byte fault_count;

#define is_reachable(voter) (!is_suspected[voter] && !is_lost[voter])
#define reachable_count (1 + is_reachable(1) + is_reachable(2) + is_reachable(3) + is_reachable(4))
#define can_vote(voter) (voter != excluded && replicas[voter] != absent)
#define has_news(voter) (replicas[voter] == newer || replicas[voter] == absent && !is_lost[voter])

#ifndef WITHOUT_PERIODIC_HEARTBEAT
#define is_periodic (reachable_count < VOTERS)
#else
#define is_periodic false
#endif

proctype link(byte voter) {
end:
  do
  :: d_step { is_cut[voter] && !is_suspected[voter] -> is_suspected[voter] = true }
  :: d_step { !is_cut[voter] && (is_suspected[voter] || is_reset[voter]) ->
       is_suspected[voter] = false; is_reset[voter] = false
#ifndef WITHOUT_HEARTBEAT_AFTER_RETURN
       ; is_heartbeat_due[voter] = true
#endif
     }
  :: d_step { is_leading && is_told[voter] -> is_leading = false }
  :: d_step { is_leading && !is_cut[voter] && (is_heartbeat_due[voter] || is_periodic && is_reachable(voter) && has_news(voter)) ->
       is_heartbeat_due[voter] = false; is_leading = replicas[voter] != newer; is_lost[voter] = replicas[voter] == absent }
  od
}

init {
  byte voter, excluded;
  atomic { for (voter : 1 .. VOTERS - 1) { replicas[voter] = current; run link(voter) } }
  do
  :: atomic { fault_count < MAX_FAULTS -> fault_count++; select (voter : 1 .. VOTERS - 1);
       if
       :: is_cut[voter] = !is_cut[voter]
       :: replicas[voter] = absent
       fi;
       is_reset[voter] = true; is_told[voter] = false; voter = 0 }
  :: atomic { !is_replaced -> select (excluded : 1 .. VOTERS - 1); select (voter : 1 .. VOTERS - 1);
       if
       :: can_vote(voter) && can_vote(1) + can_vote(2) + can_vote(3) + can_vote(4) >= QUORUM ->
          is_replaced = true; is_told[voter] = !is_cut[voter];
          for (voter : 1 .. VOTERS - 1) { replicas[voter] = (can_vote(voter) -> newer : replicas[voter]) }
       :: true
       fi;
       voter = 0; excluded = 0 }
  :: break
  od;
  do
#ifndef WITHOUT_QUORUM_CHECK
  :: d_step { is_leading && reachable_count < QUORUM -> is_leading = false }
#endif
  :: timeout -> break
  od;
  assert(!is_leading || !is_replaced)
}
