# A forgotten client's edit was applied twice (partly open)

**Found by** a model acting as an independent tester.

**Symptom.** After about 17,000 other clients had written, a client's first edit was repeated without `known_seq`: by `bivane doc append`, over HTTP, or in a session with a given ID. It got a new ack, and the document had two edits with one `(client_id, client_seq)`.

**Cause.** The client's window had expired. Only `known_seq` told a retry from a new client, and an append without it had to be accepted, because the first release's libraries send none. Safety thus depended on every attempt carrying the first attempt's value.

**Fix.** A window of an ID that a client can name never expires. Only the IDs that a gateway generates for one request do, under a watermark of their own. They end in `#request`, so a client that names a forgotten one can be refused.

| option | outcome |
|---|---|
| Refuse an unknown client without `known_seq` once any window has expired | It locks every new client of the first release, and every plain `curl`, out of a popular document. It also leaves a retry with a recent `known_seq` applied twice. |
| A Bloom filter of forgotten IDs | It grows too, refuses new clients by chance, and knows neither the next `client_seq` nor the subject. |
| Keep every window, and count it toward the size limit | A document would become unwritable after about a million sessions, and nothing could shrink it. |
| Keep every window, outside the size limit | Chosen. |

Documents of disk format 3 have already forgotten clients. Their logs still name each edit's author, so the owner rebuilds the windows backward from the expiry watermark to the snapshot, and lowers the watermark with each step. That needs no cursor, and a backup needs no new field for it. The first version refused requests meanwhile with `overloaded`, which the owner's own node passes to the client. They now wait, and are redirected. [The steps are pipelined](window-rebuild-blocks-new-clients.md).

**Cost.** A past client takes about 100 bytes on each replica for ever. A 5-byte document whose clients wrote 256 edits each moves to three new replicas with 8 MB in 1.6 s after 20,000 clients, and with 39 MB in 3.4 s after 100,000 (one run each). Expiry had kept that near 10 MB. Disk format 4 and wire format 3 make the upgrade a full stop.

**Not fixable.** If format 3 forgot a client and a snapshot replaced its edits, no stored byte names it. Its first edit without `known_seq` is then identical to that of a new client. Refusing both would break every program that omits `known_seq` on that document for ever, so both are accepted. A second attempt did refuse both, and no new client without `known_seq` could then write to the document that 6312968 had written. The form of an ID does not help either, because the Go libraries of both releases generate the same one. `TestEditThatWasForgottenAndCompactedIsNotAppliedAgain` is expected to fail.

**Test.** `TestNamedClientIsNeverForgotten`, `TestOnlyAnonymousAppendsExpire`, `TestForgottenWindowsAreRebuiltFromTheLog`, and `TestClientsThatTheSecondReleaseForgotAreRebuilt`, which opens a cluster that 6312968 wrote.

**Reconsidered for 0.4.0.** The only other answer is an error for every unknown client without `known_seq`. Both present libraries omit it for a client ID that the application chooses, because they cannot know
that the ID is new. So the error would be permanent for every such session on the document, and the stored cluster of 6312968 would no longer accept the writes that its test makes. A time limit does not help: an
edit may stay in a browser's store for any time. The case remains.
