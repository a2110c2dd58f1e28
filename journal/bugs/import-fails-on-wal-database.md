# The Hocuspocus import failed on a database in WAL mode

**Found by** an independent test.

**Symptom.** It ended with "unable to open database file".

**Cause.** SQLite's WebAssembly build has no shared memory, which WAL mode needs unless the lock is exclusive.

**Fix.** The script sets `locking_mode = EXCLUSIVE`.

**Cost.** None.

**Test.** The second import of "imports a real database, and merges a client that still has the old document".
