# Idle HTTP connections of one tenant excluded all others

**Found by** an independent test.

**Symptom.** At a node with 1,024 descriptors, one tenant sent a request on each of 500 keep-alive connections. Every new connection was then reset, which can last for the idle timeout of 2 minutes.

**Cause.** A connection between two requests counts toward no share, but keeps its socket.

**Fix.** A listener without a free socket closes its oldest idle connection, and refuses a new one only if none is idle.

**Cost.** An HTTP request takes the listener's mutex four times. At a full listener, a request that crosses that close gets a reset, as at the idle timeout.

**Test.** `TestFullListenerClosesItsOldestIdleConnection`.
