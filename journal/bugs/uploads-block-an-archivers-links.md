# Uploads blocked the links to an archiver

**Found by** the workday at full size. Three documents between Newark and the archiver `core-virginia-2` answered nothing for 30 s, without a fault there, and one of them missed P5.
In the same 90 s, Newark's uploads to that archiver timed out, while its small probes succeeded.

**Cause.** All nodes start their uploads when an archiver appears, and share its downlink of 200 Mbit/s. That is about 50 KB/s for each of 500 connections. A bulk connection starts with a window of 4 MiB, so that a
document moves in one round trip. Uploads filled it, and nothing overtakes what is in a socket: 4 MiB then take 80 s. A document's small messages follow its large ones, so they waited too.
Uploads could also put 128 KiB on the control connection, which made the archiver look unreachable.

This is inferred from the logs and the code, and shown in the simulator. Two runs of the 16 sites around that archiver did not reproduce it, with or without a shortage of CPU: their 34 senders had 700 KB/s each.
The first guesses were a collapse of the uplink's rate and a move that waited for its transfer. Logs of both, added for those runs, showed neither.

**Fix.** An upload gets only the window that its connection has been measured to deliver, which starts at 128 KiB, and does not borrow the control connection (`isUpload`).

**Cost.** On an idle link, the window doubles in each round trip, so 4 MiB of uploads take five more. A client's snapshot still queues behind the node's waiting uploads to the same archiver.

**Test.** `TestUploadsToACrowdedArchiverDoNotBlockEdits` fails without either half of the fix. `TestUploadsFillAFastLinkWithinRoundTrips` bounds the cost.

## Still open

The next bad day had this fix, and showed that the window was only a part. For the first 70 s of the archive, the replies from Philadelphia to `core-virginia-1` fell behind by half a second in each second, until they timed out.
The two nodes were on one host, and the messages were small. So the control connection itself needed more than its equal share of the downlink. Most of that run's false failovers were of documents between these sites.

The backlog was the first upload of 400,000 open documents, about 9 GB for six downlinks of 25 MB/s. The end of a long outage of the archive has the same shape. `TestBacklogOfUploadsDelaysNoEditAtAnArchiver` reproduces it: an ack takes 4.5 s instead of under 0.6.

| option, none of them built | objection |
|---|---|
| Pause backfill when a delivery is slow | These uploads are not backfill |
| A sender backs off while its deliveries are late | A target of 200 ms leaves each connection 110 KB/s. One of 20 ms takes the slow start of a distant sender for congestion |
| A sender idles in proportion to its low rate | It cannot tell a shared downlink from a slow link, which it would leave mostly unused |
| The archiver grants a few senders at a time | This is the likely fix, since only it sees all senders. It needs a call, and batches that outweigh a distant sender's round trip |
