# A queued update is on one disk (open)

**Found by** reading the design.

**Symptom.** A y-websocket or Hocuspocus client leaves while its update cannot be stored or parked, and its node's disk never starts again. The update is lost, although the close had the code 1000.
After a crash and a rollback to 0.3.0, which reads only the file that a stop writes, it waits until the next upgrade.

**Cause.** The queue is in the node's own store.

**Options.** None was built. A node that is isolated, or whose peers are all down, has nowhere to put a second copy, so no fix covers every case.

| option | what it needs |
|---|---|
| Copy the entry through a tunnel to another failure domain | A request between nodes. Both queues would append, so it also needs one client ID for both and for the connection's own retries. Each copy would block its node's removal, unless the two erase each other's |
| Answer such a close with an error | It saves nothing, because the client has left |

**Test.** `TestQueuedUpdateSurvivesTheLossOfItsDisk` is expected to fail.
