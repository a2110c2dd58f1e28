# Acks overtake a large page

**Problem.** A page was one message, so each ack of its connection waited until it had arrived. A plain session that had [missed an insertion and its deletion](../bugs/next-editor-receives-deleted-text.md#outcome)
downloads its document again, and 2 MB take 16 s at 1 Mbit/s. Any compaction has the same effect, as has the open of a second document on the connection.

| option | why not |
|---|---|
| Send the session only a difference | A plain session replaces its state with a snapshot, and the node has no state vector of an erased seq. It would also help only Yjs documents |
| A second connection for downloads | It competes for the slow link, and needs its own failover |
| Credits from the client for each fragment | They would bound a proxy's buffers too, but limit a fast download by the RTT |
| Opt in with a parameter of the URL | 0.3.0 refuses unknown parameters, so a library could not connect during an upgrade |
| **Fragments of 64 KiB, each queued when the last one is written** | Chosen |

The kernel would take megabytes of fragments at once, so the first one sets `TCP_NOTSENT_LOWAT` to 128 KiB. Fragments refer to the page's shared encoding, and are not copied.
A connection sends one page at a time, so a client needs one buffer, and a broken connection has completed its earlier pages.

The known-issue test read the page before it sent its edit, which no change of order could pass. It now sends the edit after the first fragment, and keeps its bound of 1.25 MB before the ack.

**What still delays an ack.** The response to a read, the push of an edit of up to 4 MiB, and whatever a proxy has buffered. A client that does not opt in gets whole pages as before.
