# Behind nginx, a snapshot waited 150 s for a hung node

A model acting as an independent tester found this.

**Symptom.** One of three nodes behind `deploy/nginx.conf` was paused. Every third snapshot of both libraries had no result after 45 s, and
the TypeScript library exceeded its timeout of 30 s.

**Cause.** A snapshot is a separate HTTP request, which may reach another node than the WebSocket whose liveness the library checks. The paused node's
kernel accepted the request, and nginx applied the read timeout that WebSockets need. TypeScript counts a pending upload above 16 KiB as progress.

**Fix.** `fetch` reports no upload progress, so a timeout in the library would end slow uploads. nginx can tell the two apart. It now ends a write
if the node accepts no byte for 9 s, and the first attempt of a snapshot below 8 MB if the node is silent for 9 s after the body. A node's own
deadline for that size is 8.5 s, and a larger body exceeds the default socket buffers. The tester's affected snapshots now succeed after 9.2 s.
A second model tester showed that a browser's preflight still waited 150 s. It now passes to the next node after 9 s.

**Cost.** The check of a snapshot against a Yjs document above 1 MiB has no overall deadline. If a healthy node needs more than 9 s, nginx avoids it for
2 s, and the snapshot is uploaded again. A TypeScript call that is past its 30 s by then gets `timeout` instead.

**Still open.** A snapshot's retry and the Go library's `CompactYjsDocument` still wait 150 s if they reach a hung node, and TypeScript's default timeout
does not end such a retry above 16 KiB. With the short timeout, they might never succeed for a large document. A fix needs a sign of progress from the node.

**Test.** `sdk/typescript/test/load-balancer-faults.test.ts` covers a hung node, a slow upload and a slow node. Its "known issue" is expected to fail.
