# A viewer hides the awareness state of another subject (open)

## Who found it

An independent test.

## How it showed

A viewer set a presence with another user's Yjs client ID in a native session. Clients that then connected at another node never got that user's state.

## Cause

Only a room refuses a foreign client ID. A room that opens later learns of both subjects at once, cannot tell which was first, and shows neither.

## Fix

None yet. A check at the viewer's node is not enough, because a session may set its presence before that node has the others'.
Presence would have to carry the time at which a node first saw each Yjs client of a session, which changes both protocols and the TypeScript library.

## Cost

No content is affected, and no forged state is shown.

## Test

`TestLaterRoomShowsAStateThatAnotherSubjectClaims` in `internal/gateway/yjs/protocol` is expected to fail.
