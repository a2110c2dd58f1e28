# Behind nginx, a snapshot waits 150 s for a hung node

A model acting as an independent tester found this.

**Symptom.** One of three nodes behind `deploy/nginx.conf` was paused. Every third snapshot of both libraries had no result after 45 s, and
the TypeScript library exceeded its timeout of 30 s.

**Cause.** A snapshot is a separate HTTP request, which may reach another node than the WebSocket whose liveness the library checks. The paused node's
kernel accepted the request, and nginx applied the read timeout that WebSockets need. TypeScript counts a pending upload above 16 KiB as progress.

**Fix.** `fetch` reports no upload progress, so a timeout in the library would end slow uploads. nginx can tell the two apart. It now ends a write
if the node accepts no byte for 9 s, and passes a browser's preflight to the next node after 9 s.

**Cost.** A write fails at a healthy node that accepts none of its bytes for 9 s, and its client must repeat it. This was not measured.

**Still open.** A snapshot that fits in the socket buffers, about 8 MB, and Go's `CompactYjsDocument` still wait 150 s.

**Attempt.** 4032dc6f ended such a snapshot's first attempt after 9 s of silence. A second model tester showed that three healthy checks of large Yjs documents
then made nginx refuse the whole site for 2.5 s, and took twice as long. That was undone.
66a6074b used 20 s and marked no node as failed. A third tester showed that a slow upload with a slow check then never succeeded, and retries still met the hung node. That was undone too.
A fix needs a sign of progress from the node.

**Test.** `sdk/typescript/test/load-balancer-faults.test.ts` covers a hung node, a slow upload and a slow node. Its "known issue" is expected to fail.

## Outcome

[One deadline](../decisions/one-deadline.md) has closed what was open here, and replaced the tests that were expected to fail.
