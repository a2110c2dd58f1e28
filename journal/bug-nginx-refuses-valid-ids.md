# nginx refuses some valid document IDs (open)

**Found by** a model acting as an independent tester.

**Symptom.** Behind `deploy/nginx.conf`, HTTP and y-websocket requests get 400 for the correctly encoded ID `../../../a`, and for an ID with U+0000 (HTTP-3). A node accepts both.

**Cause.** nginx decodes and normalizes the path before it selects a location, and refuses one that leaves the root or has NUL. No fix was tried.

**Test.** "opens behind deploy/nginx.conf" in `tools/yjs-replay/test/proxy.test.ts` is expected to fail.
