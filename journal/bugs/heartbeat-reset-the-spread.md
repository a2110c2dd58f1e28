# A heartbeat reset a client's reconnect spread

## How it showed

A trace of a crowded site's crash showed clients with a spread of 0, although their node had thousands of connections. They reconnected at once, ahead of typists.

## Cause

A client takes `reconnect_spread_ms` from each `Pong`. The heartbeats that up to 308 connections of a node get were one constant `Pong` without it.

## Fix

One function makes every `Pong` with a nonce. A heartbeat is now encoded for each connection, about 240 times a second.

## Test

`TestClientThatUsesTheShortKeepaliveGetsHeartbeats`.
