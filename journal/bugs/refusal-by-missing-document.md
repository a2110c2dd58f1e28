# An append took effect after a missing document had refused its repetition

**Found by** an independent test. It was a known issue of 0.4.0.

**Symptom.** A node whose links had 1.6 s of delay held `client_seq=2` for a document that did not exist. The repetition at another node got `client_seq_gap`,
`client_seq=1` created the document, and the first attempt was then stored (I11).

**Cause.** The [fence of refused appends](../decisions/late-attempts.md) is a log entry, and a missing document has no log.

**Fix.** `serving/session/existence.go`. A write that needs its document runs only if its gateway knew of the document within 2 s of the request, and a refusal needs a lookup that started
2.1 s after the refused attempt. Any attempt that runs thus proves that each later attempt finds the document.

| option | why not |
|---|---|
| Confirm the document, and bind the attempt to its `history_id` | The delayed confirmation finds the document that was created after the refusal |
| That, while the client's connection is open | A client may keep it open, and a partition hides its end |
| One 503 from every gateway that does not know the document | Needs no clock, but every cold append with `client_seq` above 1 would fail once |
| Log the refusal in the home shard | Needs no clock, but a new format, a commit for each refusal, and an entry for every missing ID that only time could remove |

Without a stored trace or a 503, only time distinguishes a delayed attempt from a new request after the creation. This rule therefore relies on the rates of two monotonic clocks, within 5%, and never on their values.

**Cost.** `client_seq_gap` and `expected_seq_mismatch` for a missing document take 2.1 s and up to five lookups. The first such append at a gateway without a record of the document takes one more round trip to the owner,
and gets one 503 if the lookup needs over 2 s. Sessions and requests with `history_id` are not affected.

**Tests.** `TestStartedAttemptHasNoEffectAfterAMissingDocumentRefusesItsRepetition`, which was expected to fail, and `TestMissingDocumentRefusesNoRepetitionOfAnAttemptThatFindsIt`.

## Still open

The rule depends on clocks, against I1. A suspended machine's monotonic clock can stop, so its attempt still seems younger than 2 s when it resumes, finds the new document, and is stored.
An independent test showed that in the simulation: `TestAttemptAtANodeWithAStoppedClockHasNoEffectAfterItsRepetitionIsRefused` is expected to fail. A pause during which the clock runs is safe.
