# A slow y-websocket client was not recognised when it returned

A model acting as an independent tester found this. [Sending parts only after a failure](divided-yjs-update.md) had caused it.

**How it showed.** With a round trip of 600 ms, a download of 1.5 MB took up to six connections. Without an awareness state it never ended.

**Cause.** A node recognises a client by its awareness message, for which it waited 500 ms from the handshake. That is less than such a round trip. It recorded no download of an unknown client.

**Fix.** The wait starts with the answer to sync step 1, which that message follows. A subject's clients without an awareness state share one record.

**Cost.** Such a client's first download above 128 KiB starts 500 ms later.

**Test.** `TestFailedDownloadIsRepeatedInPartsWithoutAnAwarenessState`.
