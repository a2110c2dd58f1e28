/*
 * I8 during a reconfiguration from ABC to ABD. One replica is copied at any time and rolled back to
 * that copy at any later time. The properties are Raft's: one leader in a term, and every committed
 * entry in the log of every later leader. In addition, a recovered replica supports no log that is
 * behind an entry which was committed before its rollback.
 *
 * A request and its answer are one step. What a leader or a candidate remembers of the answers
 * outlives the rollback, as a message in flight would, so no new term is needed for these properties.
 * Either A leads term 1, or C, which the move removes, leads the last term.
 */
#define REPLICAS 4
#ifndef MAX_TERM
#define MAX_TERM 2
#endif
#ifndef MAX_LENGTH
#define MAX_LENGTH 2
#endif
#define OLD 7
#define NEW 11
#define JOINT 1
#define LEFT_JOINT 2
#define REMOVED 3
#define NOBODY 255

#define contains(set, replica) ((set) >> replica & 1)
#define has_two(set) (((set) & (set) - 1) != 0)
#define is_quorum(set, configuration) \
  ((configuration > JOINT || has_two((set) & OLD)) && (configuration < JOINT || has_two((set) & NEW)))
#define voters(configuration) ((configuration <= JOINT) * OLD | (configuration >= JOINT) * NEW)
#define max(a, b) ((a) > (b) -> (a) : (b))

/* An entry is 4 * term + the newest configuration at its index. Index 0 holds 0. */
typedef Disk { byte term; bool voted; byte applied; byte length; byte log[MAX_LENGTH + 1] }
#define last_entry(replica) disks[replica].log[disks[replica].length]
#define logged(replica) (last_entry(replica) % 4)
#define position_at(disk, index) (disk.log[index] / 4 * 8 + index)
#define position(replica) position_at(disks[replica], disks[replica].length)

Disk disks[REPLICAS];
bool is_leader[REPLICAS];
byte answered[REPLICAS]; /* the votes of a candidate, or the acks of a leader's last entry */
Disk committed;          /* term is that of the last commit */

mtype = { BEFORE_ROLLBACK, RECOVERING, RECOVERED };
mtype phase = BEFORE_ROLLBACK;
byte victim = NOBODY;
Disk copy;
byte reported[REPLICAS], reporters, newest_committed, newest_pending, highest_term, minimum;
byte committed_before_rollback;
hidden byte cursor;
hidden Disk empty_disk;

#define is_active(replica) (replica != victim || phase != RECOVERING)
#ifndef WITHOUT_MINIMUM
#define may_support(voter, candidate) (voter != victim || max(position(voter), position(candidate)) >= minimum)
#else
#define may_support(voter, candidate) true
#endif

inline copy_log(target, source) {
  target.length = source.length;
  for (cursor : 0 .. MAX_LENGTH) { target.log[cursor] = source.log[cursor] }
}

inline copy_disk(target, source) {
  copy_log(target, source);
  target.term = source.term; target.voted = source.voted; target.applied = source.applied
}

inline follow(replica, new_term) {
  if
  :: new_term > disks[replica].term ->
     disks[replica].term = new_term; disks[replica].voted = false; is_leader[replica] = false; answered[replica] = 0
  :: else
  fi
}

inline step_replica(self) {
  if
  :: d_step { /* Campaign. */
       is_active(self) && disks[self].term < MAX_TERM && contains(voters(disks[self].applied), self) && may_support(self, self) ->
       follow(self, disks[self].term + 1); disks[self].voted = true; answered[self] = 1 << self }
  :: d_step { /* Win. */
       !is_leader[self] && is_quorum(answered[self], disks[self].applied) ->
       for (cursor : 0 .. REPLICAS - 1) { assert(!is_leader[cursor] || disks[cursor].term != disks[self].term) }
       assert(disks[self].term < committed.term || disks[self].log[committed.length] == committed.log[committed.length]);
       is_leader[self] = true; answered[self] = 0 }
  :: atomic { /* Propose an edit, or the next configuration. */
       is_leader[self] && disks[self].length < MAX_LENGTH ->
       if
       :: disks[self].log[disks[self].length + 1] = 4 * disks[self].term + logged(self)
       :: committed.term == disks[self].term && disks[self].applied == logged(self) && logged(self) < REMOVED ->
          disks[self].log[disks[self].length + 1] = 4 * disks[self].term + logged(self) + 1
       fi;
       disks[self].length++; answered[self] = 1 << self }
  :: d_step { /* Commit. */
       is_leader[self] && is_quorum(answered[self], disks[self].applied) ->
       cursor = (disks[self].length < committed.length -> disks[self].length : committed.length);
       assert(disks[self].log[cursor] == committed.log[cursor]);
       if
       :: disks[self].length > committed.length -> copy_log(committed, disks[self]); committed.term = disks[self].term
       :: else
       fi;
       disks[self].applied = logged(self) }
  :: d_step { /* Apply a committed configuration. */
       is_active(self) && disks[self].length <= committed.length && last_entry(self) == committed.log[disks[self].length] ->
       disks[self].applied = logged(self) }
  :: d_step { victim == NOBODY -> copy_disk(copy, disks[self]); victim = self }
  fi
}

inline step_link(sender, receiver) {
  if
  :: d_step { /* Vote. */
       !is_leader[sender] && answered[sender] != 0 && is_active(receiver) &&
       disks[sender].term >= disks[receiver].term + disks[receiver].voted &&
       position(sender) >= position(receiver) && may_support(receiver, sender) ->
       follow(receiver, disks[sender].term);
       disks[receiver].voted = true; answered[sender] = answered[sender] | 1 << receiver }
  :: d_step { /* Append. A log with two configurations is stored with the first one committed. */
       is_leader[sender] && answered[sender] != 0 && is_active(receiver) && disks[sender].term >= disks[receiver].term ->
       follow(receiver, disks[sender].term);
       copy_log(disks[receiver], disks[sender]);
       disks[receiver].applied = max(disks[receiver].applied, logged(receiver) - 1);
       answered[receiver] = 0; answered[sender] = answered[sender] | 1 << receiver }
  :: d_step { /* Query. */
       sender == victim && phase == RECOVERING && !contains(reporters, receiver) ->
       reporters = reporters | 1 << receiver;
       reported[receiver] = position(receiver);
       highest_term = max(highest_term, disks[receiver].term);
       newest_committed = max(newest_committed, disks[receiver].applied);
       newest_pending = max(newest_pending, logged(receiver)) }
  fi
}

inline step_node(node) {
  if
  :: step_replica(node)
  :: step_link(node, ((node + 1) % REPLICAS))
  :: step_link(node, ((node + 2) % REPLICAS))
  :: step_link(node, ((node + 3) % REPLICAS))
  fi
}

/* A retired voter may not know that it is, and may hold a vote from before the rollback. */
#ifndef WITHOUT_RETIRED_VOTERS
#define retired ((newest_committed == LEFT_JOINT) * OLD)
#else
#define retired 0
#endif
#ifndef WITHOUT_PENDING_CONFIGURATIONS
#define required (voters(newest_committed) | voters(newest_pending) | retired)
#else
#define required (voters(newest_committed) | retired)
#endif
#ifndef WITHOUT_EVERY_VOTER
#define has_reports ((reporters & required) == required)
#else
#define has_reports (is_quorum(reporters, newest_committed) && is_quorum(reporters, newest_pending))
#endif
#ifndef WITHOUT_LEARNER_RECOVERY
#define is_exempt false
#else
#define is_exempt !contains(voters(disks[victim].applied), victim)
#endif

inline start_group(leader, first_term) {
  for (cursor : 0 .. REPLICAS - 1) { disks[cursor].term = first_term; disks[cursor].voted = true }
  is_leader[leader] = true; committed.term = first_term
}

/* A configuration that commits during the recovery may postdate the reports of all its voters. */
inline raise_minimum_to_configuration() {
  for (cursor : 1 .. committed.length) {
    minimum = max(minimum, (committed.log[cursor - 1] % 4 < newest_committed) * position_at(committed, cursor))
  }
}

init {
  if
  :: d_step { start_group(2, MAX_TERM) }
  :: d_step { start_group(0, 1) }
  fi;
end:
  do
  :: step_node(0)
  :: step_node(1)
  :: step_node(2)
  :: step_node(3)
  :: d_step { victim != NOBODY && phase == BEFORE_ROLLBACK ->
       copy_disk(disks[victim], copy); copy_disk(copy, empty_disk);
       is_leader[victim] = false; answered[victim] = 0;
       reporters = 1 << victim; newest_committed = disks[victim].applied; newest_pending = logged(victim);
       committed_before_rollback = position_at(committed, committed.length);
       phase = RECOVERING }
  :: d_step { phase == RECOVERING && (has_reports || is_exempt) ->
#ifndef WITHOUT_SPENT_VOTE
       follow(victim, highest_term); disks[victim].voted = true;
#endif
       for (cursor : 0 .. REPLICAS - 1) {
         minimum = max(minimum, contains(voters(newest_committed), cursor) * reported[cursor]);
         reported[cursor] = 0
       }
#ifndef WITHOUT_CONFIGURATION_MINIMUM
       raise_minimum_to_configuration();
#endif
       assert(max(position(victim), minimum) >= committed_before_rollback);
       committed_before_rollback = 0;
       reporters = 0; newest_committed = 0; newest_pending = 0; highest_term = 0;
       phase = RECOVERED }
  od
}
