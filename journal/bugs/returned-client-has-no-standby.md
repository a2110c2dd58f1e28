# A client that had returned to its site had no standby for 10 to 20 s

**Found by** an independent test.

**Symptom.** A node was paused 5 s after its clients had returned. Listeners waited up to 10 s, and typists 0.5 s.

**Cause.** The delay that keeps standbys out of a crowd's reconnect applied to every connection after the first failure, in both libraries.

**Fix.** It applies only to the connection that replaces a failed one.

**Cost.** A returning client's second handshake comes after 2 to 4 s.

**Test.** `TestClientThatHasReturnedDialsItsStandbyAsEarlyAsANewOne`, and the last test of `sdk/typescript/test/standby.test.ts`.
