# A large first Open or Request got no answer

**Found by** a model acting as an independent tester.

**Symptom.** On a new connection, an `Open` or `Request` above 64 KiB, such as one with a very large token, was never answered. Pings were.

**Cause.** A connection without sessions discards large messages unread, so that a client without a token cannot use the memory budget. It assumed that each was the `Append` of a refused session.

**Fix.** It reads the first 16 bytes. A message for a session is still discarded, and any other ends the connection with `message_too_large`.

**Cost.** The connection's other sessions must reconnect.

**Test.** `TestLargeMessageWithoutASessionIsRefusedUnlessItsSessionHasEnded`.
