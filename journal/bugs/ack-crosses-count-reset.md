# An ack crosses the reset of a Hocuspocus provider's count (partly open)

**Found by** an independent test.

**Symptom.** A component is mounted again while the ack of its last edit is on its way. The new provider of version 2 takes that ack for its own, and its count stays at -1, so each later edit looks saved before it is sent.
`forceSync()` does the same.

**Cause.** A provider sets its count to 1 before each sync step 1, and an ack names no update.

**Fix.** The node pings once no ack has followed for 350 ms, or after 3 s. A sync step 1 that precedes the pong may have crossed it. The document then gets no ack until a reset that has crossed none, and the socket reconnects after a second without input.

| option | why not |
|---|---|
| Reconnect at once | With `forceSyncInterval`, a typist would lose the connection at many of its ticks |
| Withhold as many acks as have crossed | Versions 3 and 4 stop their count at 0 and version 2 does not, and nothing tells 2 from 3 |
| A time window instead of a ping | An ack may wait behind a download, or the node may be paused |
| Ping directly after the ack | A browser answers before its page has handled the ack, and mounting a component is a long task |

**Cost.** A reset within about 0.7 s and a round trip of an ack shows "unsaved" until that reconnect. 300 solo editors, each with an edit every 300 ms, took 230, 244 and 313 µs of their node's CPU time an edit,
against 228, 250 and 275 µs in alternating runs of 0.4.0 on four shared cores. A first version, with a ping 250 ms after every ack, took 297 to 332 µs against 250 to 275. A slower typist still causes a ping for each edit.

**Open.** The crossing ack itself sets the count to 0, and `synced`. No server can prevent that. It must send some ack for a count to reach 0, and the provider may edit and reset after the server has sent it.
A `flushDelay` is alike: a reset uncounts the waiting batch, which further keystrokes join without a message or a count.

**Tests.** `TestHocuspocusAckThatMayCrossAResetIsTheLastOfItsSocket` and `sequences.test.ts`. "an ack that crosses forceSync confirms no later edit" is expected to fail.
