// Package yjs has the tests that drive whole gateways with Yjs clients. The code is in four packages below it:
//
//   - protocol has the rules of y-websocket that need no document.
//   - room serves the connected clients of a document.
//   - pending keeps what they have left behind.
//   - compaction merges a document's stored updates, for snapshots and for requests.
package yjs
