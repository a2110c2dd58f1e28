/*
 * A new replica may start from the entries that its node has retained of a removed one. Whatever happens
 * in between, the log that it installs equals the sender's applied log. The copy has no replica ID, term or
 * vote, so the model in recovery/ sees an ordinary transfer (I7, rule 10).
 */
#define ENTRIES 3
#define HISTORIES 2
#define MISSING 0

typedef Log {
  byte entries[ENTRIES]; /* MISSING, 1 or 2 */
  byte history, truncated, applied, last
}

Log sender, node, image;
mtype = { replica, copy, nothing };
mtype held = replica, imaged = nothing;
byte index;

inline assign_log(to, from) {
  for (index : 0 .. ENTRIES - 1) { to.entries[index] = from.entries[index] }
  to.history = from.history; to.truncated = from.truncated; to.applied = from.applied; to.last = from.last; index = 0
}

#ifndef WITHOUT_EQUAL_HISTORY
#define has_history (node.history == sender.history)
#else
#define has_history true
#endif
#ifndef WITHOUT_TRUNCATION_CHECK
#define has_start (node.truncated <= sender.truncated)
#else
#define has_start true
#endif

init {
end:
  do
  /* The group commits an entry. */
  :: atomic { sender.applied < ENTRIES ->
       if :: sender.entries[sender.applied] = 1 :: sender.entries[sender.applied] = 2 fi;
       sender.applied++; sender.last++ }
  /* Replicas truncate at their own times, so another owner may have truncated less. */
  :: atomic { select (index : 0 .. ENTRIES); sender.truncated = (index < sender.applied -> index : sender.applied); index = 0 }
  /* A revival loses committed entries. */
  :: d_step { sender.history < HISTORIES - 1 && sender.applied > sender.truncated -> sender.history++; sender.applied--; sender.last-- }
  /* The node is a member: it catches up, or gets an entry from a deposed owner. */
  :: d_step { held == replica ->
       assign_log(node, sender);
       for (index : 0 .. ENTRIES - 1) { node.entries[index] = (index < node.truncated || index >= node.last -> MISSING : node.entries[index]) }
       index = 0 }
  :: d_step { held == replica && node.last < ENTRIES -> node.entries[node.last] = 1; node.last++ }
  /* It learns of its removal. */
  :: d_step { held == replica -> held = copy
#ifndef WITHOUT_APPLIED_PREFIX
       ; node.last = node.applied
#endif
     }
  /* Its disk is copied, rolled back or damaged. A damaged replica is quarantined. */
  :: d_step { assign_log(image, node); imaged = held }
  :: d_step { assign_log(node, image); held = imaged }
  :: d_step { held == copy && node.last > 0 -> node.entries[node.last - 1] = MISSING
#ifndef WITHOUT_DISCARD_AFTER_DAMAGE
       ; held = nothing
#endif
     }
  /* A transfer skips the entries of a copy that it accepts. */
  :: d_step { held == copy && has_history && has_start ->
       for (index : 0 .. ENTRIES - 1) {
         assert(index < sender.truncated || index >= node.last || index >= sender.applied || node.entries[index] == sender.entries[index])
       }
       index = 0; held = nothing }
  :: d_step { held == nothing -> held = replica; node.history = sender.history; node.truncated = 0; node.applied = 0; node.last = 0 }
  od
}
