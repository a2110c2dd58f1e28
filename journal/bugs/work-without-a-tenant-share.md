# Broadcasts, listings, version reads and HTTP requests had no tenant share

## Who found it

An independent test.

## How it showed

One tenant's 9,000 broadcasting viewers had another's reads refused. 900 long polls took all 32 listing slots, and 500 took all sockets of a node with 1,024 descriptors.

## Cause

A broadcast had no cost, the slots of listings and of an archiver's queries were counted only in total, and the share of connections counted only WebSockets.

## Fix

- A session's broadcasts wait for its tenant's share, which pays for each delivery at its node.
- `admission.Slots` gives a tenant three slots for each that remains free. An `ArchiveCall` names its tenant, which earlier releases ignore.
- An HTTP request in progress counts as a connection, and the free ones include the listener's limit.

## Cost

A tenant that is alone gets 24 of 32 listing slots, and 12 of an archiver's 16. An HTTP request with a token takes the hub's mutex twice.
Deliveries of a broadcast at other nodes still belong to no tenant. [Idle HTTP connections](idle-http-connections-exclude-others.md) make way for new ones.

## Test

`TestBroadcastWaitsForTheShareOfItsTenant`, `TestTenantLeavesListingsToOthers`, `TestTenantLeavesVersionReadsToOthers` and `TestWaitingHTTPRequestsCountTowardTheConnectionsOfTheirTenant`.
