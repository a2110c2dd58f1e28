# A Go checkpoint that was resumed twice doubled its edit

**Found by** a model acting as an independent tester.

**Symptom.** A checkpoint held an edit that had never been sent. One resume applied it, and the program ended before it replaced the file. After 17,000 other clients, a second resume applied it again.

**Cause.** Each resume gave the edit its own session's seq as `known_seq`. The second value was later than the first attempt, so the document took the expired client for a new one.

**Fix.** [Windows of named clients no longer expire](expired-client-applied-twice.md), so the retry gets its original ack whatever its `known_seq`.

**Cost.** That of [keeping the windows](expired-client-applied-twice.md).

**Test.** `TestNamedClientIsNeverForgotten`, whose retries include one with the document's last seq.
