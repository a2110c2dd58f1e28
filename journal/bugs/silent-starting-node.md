# A node that started on a slow disk accepted connections and was silent

## Who found it

A model acting as an independent tester.

## How it showed

With syncs of 5 s, a starting node accepted HTTP connections and sent nothing for 20 s.

## Cause

The node listened on the client port before it opened the store, and served that port only afterwards.

## Fix

The client port opens just before the event loop starts, so a client is refused at once and fails over. The node still tries the
port first, so that a conflict ends the start before it changes the disk.

## Cost

A starting node refuses connections until its store is open.

## Test

`TestClientAndPeerPortsAreClosedWhileTheStoreOpens` in `internal/gateway/endtoend`.
