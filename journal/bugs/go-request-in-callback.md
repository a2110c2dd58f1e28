# An HTTP request in a callback of the Go library never left a silent node

## Who found it

A model acting as an independent tester.

## How it showed

`CompactYjsDocument`, called from `OnPage` while the client's node was paused, failed with its context after 30 s although two
sites worked. From another goroutine it took 270 ms.

## Cause

The connection's reader runs callbacks itself. Requests on the WebSocket start another reader while they wait, and HTTP requests
did not, so nobody read the answers to pings or missed them.

## Fix

HTTP requests, which also carry snapshots, wait in the same way.

## Cost

None is known. Nothing was measured.

## Test

`TestHTTPRequestInACallbackLeavesASilentNode` in `client`.
