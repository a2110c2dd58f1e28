# A writer among many misses the first broadcasts

**Found by** an independent test. It is open.

**Symptom.** While a node gets over 200 editors a second that skip the history, such a session receives no broadcast for 250 ms or more after its `Opened`. It misses no edit.

**Cause.** Its first commit [confirms its open](../decisions/mass-opens.md), and it subscribes only if it still exists 250 ms later. Nothing stores a broadcast.

| option | why not |
|---|---|
| Subscribe before `Opened` | This removes the optimisation. The event loops needed 72, 62 and 76 µs for each document without it, and 58, 52 and 60 with it |
| The owner keeps recent broadcasts for a late subscription | Not built. A broadcast is not ordered against an open, so the session would also get earlier ones, and each busy document would hold 250 ms of them |
| The client says whether it takes broadcasts | Not built. It needs a new field in the client protocol and in both libraries |

**Test.** `TestWriterAmongManyReceivesABroadcastThatFollowsItsOpen` is expected to fail.
