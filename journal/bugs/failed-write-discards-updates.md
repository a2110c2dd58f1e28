# A failed write discarded a y-websocket client's last updates

A model acting as an independent tester found this in 0.4.0 before its release. It is fixed.

## How it showed

Clients sent an update and ended without a close handshake, as a script that exits does, while another client typed. No node failed.
Of 300 updates, 6 were never stored. With a close handshake none was lost.

## Cause

The client's kernel resets a connection that has unread input, or that receives more. The node's next broadcast to it failed, and a failed write closed the socket at once.
That raced with the reader, which had not yet reached the last messages. They had arrived, and Linux still returns them after a reset.

## Fix

On a connection with `DrainsInput`, a failed write ends only the output. The reader continues to the end of the input, for up to a second, and the connection then hands its updates over as any other does.
[A write that times out](close-code-without-proof.md) does the same. The same workload lost 0 of 300 updates in each of three runs.

What the client's own kernel has not sent when it resets the connection never reaches a node.

## Test

`TestFailedWriteKeepsTheUnreadMessagesOfAConnectionThatDrainsInput`
