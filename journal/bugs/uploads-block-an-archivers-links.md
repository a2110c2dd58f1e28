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
