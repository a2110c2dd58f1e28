# The close code 1000 confirmed updates that were discarded

**Found by** an independent test, in three ways.

| trigger | cause |
|---|---|
| A node is paused for 6 s while it reads a paste | The read's timer preceded the poller's event, and every unknown end of the input was answered with 1000 |
| The same happens to a node that proxies a client | The other node closed the tunnel with 1000, which the proxy ignored. It kept its client, and discarded its updates |
| A Hocuspocus client leaves while its document's label is being looked up in an outage | The failed open dropped the waiting updates |

By reading, 1000 also followed an update of a refused connection, one that preceded its token, a changed history, and a failed write to the queue.

**Fix.** Only `CloseAfterHandover` sends 1000. It needs the client's close frame, and a handover without a loss from every room and every upstream. A read that times out looks for input once more. An upstream's 1000
counts only as the answer to its own close frame.

A write that times out, a slow consumer and a silent client closed the socket with its input unread. They now end only the output, as a failed write does, and the reader gets up to 2 s more while it finds input.

**Cost.** Such a socket stays open for 1 to 3 s longer.

**Tests.** Those of `close_test.go` in `internal/gateway/yjs`, `TestReadTimeoutLooksForInputAgain` and `TestTimedOutWriteKeepsTheUnreadMessagesOfAConnectionThatDrainsInput`.
`TestChangesWithoutDiskSpaceAreNotEvicted` and `TestOnlyAClientThatReturnsAtOnceWaitsForItsRefusal` had required the false 1000, and now require the error.
