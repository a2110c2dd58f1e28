# Pastes by y-websocket during an outage are lost

**Found by** a model acting as an independent tester, in one run of each case and without a control.

**Symptom.** Two of three nodes were paused. Clients of 58 documents sent updates to the third and left after 300 ms, 35 of them with three pastes of 150 KB. None was acknowledged (YWS-3).

| Fault | Incomplete documents | At 0ff1d6ab, before [the fix for one paste](update-behind-paste-is-unread.md) |
|---|---|---|
| A pause of 25 s | 3 | 48 |
| SIGTERM during the pause | 34, and those examined lacked all their updates | 32, and those examined had their first paste |

**Cause.** It is unknown. The close may discard unread messages, and the fix for one paste may have made the second case worse.

**Fix.** None was tried.

**Test.** It has none.

## Outcome

Fixed. The reader of a connection waited for the document to load before it parsed an update above 64 KiB, and the close discarded the messages behind that one. The reader now never
waits. It holds such an update, and subtracts the stored content when the update is released. `TestSeveralPastesAreStoredAfterAnOutageThatOutlastsTheirClient` fails without the fix.
