# Another subject could take a client ID

**Found by** a model acting as an independent tester.

**Symptom.** After 17,200 other appends, a second subject appended with the first one's `client_id`. One `(client_id, client_seq)` then named two edits, and the first subject got `client_id_taken`.

**Cause.** The subject was part of the client's window, and expired with it.

**Fix.** [Windows of named clients no longer expire](expired-client-applied-twice.md), and a rebuilt one has the subject of its last edit. The ID of an anonymous append still expires, and then nobody can use it.

**Cost.** That of [keeping the windows](expired-client-applied-twice.md).

**Test.** `TestNamedClientIsNeverForgotten` and `TestOnlyAnonymousAppendsExpire`.
