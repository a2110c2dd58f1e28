# The replay of saved y-websocket updates discarded some, and kept those of deleted documents

**Found by** models acting as independent testers and developers, who read [the replay](saved-yjs-updates-overload-the-next-start.md) of `YJS_UPDATES`.

| Symptom | Cause | Fix |
|---|---|---|
| A paste into a full document, its undo and all later typing are lost (YWS-3, YWS-11). | The undo is in a later batch, so the document refuses the paste. | After that refusal, the rest of the connection is replayed as one batch. |
| The file keeps the updates of a deleted document (SEC-12). | It was rewritten only after the last pass, and what it then kept was never checked again. | It is rewritten within seconds of a finished connection. The documents of kept ones are located every 2 s. |
| A read error deletes the file, or the updates of one connection (YWS-3). | Every error counted as damage. | The start fails unless the checksum is incorrect. Updates that become unreadable later are kept for the next start. |

**Cost.** The single batch may exceed the replay's share of memory, by what the stopped process had held. Rewrites take up to a tenth of the replay's time.
A node with an unreadable file does not start until an operator repairs or removes it. A stop that cannot read the kept updates leaves the old file, and so saves no new ones.

**Tests.** Those of `replay_file_test.go` in `internal/gateway/yjsocket`, and `TestReadErrorKeepsTheFileOfYjsUpdates`.
