# Peer connections took the store's file descriptors

Found by a model acting as an independent tester.

## Symptom

In a cluster of 110 sites, a node with a limit of 256 open files and 55 clients owned a document that every site read. It then
failed to create a table, and exited.

## Cause

The share of authenticated peers was only a reserve, which nothing enforced. Each reading site kept up to two connections for 30 minutes.

## Fix

The transport counts its dials and authenticated connections against that share plus the unused part of the client port's share.
A further peer or client closes the least recently used peer connection. Links treat that like any other broken connection.

A draft that refused the new connection also kept the node running. It was not kept, because idle connections could then keep out
the replicas of the node's own documents.

## Cost

One atomic increment for each sent frame, and a mutex when a client connects or disconnects. Peers can no longer use descriptors that the store or the admin
port leaves unused. A node that needs more connections than its limit redials continually, and briefly suspects peers.

In the tester's script, with 41 connections left for 109 peers, all 110 reads succeeded and the node kept running. With 34 left, 2 of 330 reads
failed, the node logged 431 returns of a peer in under a minute, and the document kept its owner.

## Tests

`TestPeerConnectionsLeaveFileDescriptorsForTheStore` in `test/cluster`, and `TestLeastRecentlyUsedConnectionIsClosedAtTheLimit` in `internal/network/transport`.
