# Behind nginx, a snapshot waits 150 s for a hung node (partly open)

A model acting as an independent tester found this.

**Symptom.** One of three nodes behind `deploy/nginx.conf` was paused. Every third snapshot of both libraries had no result after 45 s, and
the TypeScript library exceeded its timeout of 30 s.

**Cause.** A snapshot is a separate HTTP request, which may reach another node than the WebSocket whose liveness the library checks. The paused node's
kernel accepted the request, and nginx applied the read timeout that WebSockets need. TypeScript counts a pending upload above 16 KiB as progress.

**Fix.** `fetch` reports no upload progress, so a timeout in the library would end slow uploads. nginx can tell the two apart. It now ends a write
if the node accepts no byte for 9 s, and passes a browser's preflight to the next node after 9 s.

A snapshot below 8 MB may fit in the socket buffers, so its first attempt ends after 20 s of silence. That timeout is in the public server, whose upstream is the
second server, so it marks no node as failed.

**Cost.** A first attempt that a healthy node answers after more than 20 s is repeated.

**Attempt.** 4032dc6f had a timeout of 9 s in the second server. A second model tester showed that three healthy checks of large Yjs documents
then made nginx refuse the whole site for 2.5 s, and took twice as long.

**Still open.** A retry that reaches a hung node, and Go's `CompactYjsDocument`, still wait 150 s. A short timeout for them would keep a slow check from ever
succeeding, so a fix needs a sign of progress from the node. In the tester's script, one of two affected snapshots succeeded after 20.2 s, and the other's retry reached the hung node (one run).

**Test.** `sdk/typescript/test/load-balancer-faults.test.ts` covers a hung node, a slow upload and a slow node. Its "known issue" is expected to fail.
