# nginx refuses some valid document IDs (open)

**Found by** a model acting as an independent tester.

**Symptom.** Behind `deploy/nginx.conf`, HTTP and y-websocket requests get 400 for the correctly encoded ID `../../../a`, and for an ID with U+0000 (HTTP-3). A node accepts both.

**Cause.** nginx decodes and normalizes the path before it selects a location, and refuses one that leaves the root or has NUL.

**Attempt.** With `merge_slashes off` and `error_page 400` pointing at a proxying location, nginx 1.22.1 did pass such a request on. But it refuses the path before it reads
the headers, so the upstream got only the request line, without the token or the body. That also lacks the key of a WebSocket handshake.

**Test.** "opens behind deploy/nginx.conf" in `tools/yjs-replay/test/proxy.test.ts` is expected to fail.
