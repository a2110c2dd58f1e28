# The owner's copy of a Yjs snapshot was outside the memory budget

**Found by** a review of [the base check](../decisions/parking.md).

**Symptom.** An owner without a checkpoint of its Yjs IDs copies the document's snapshot to read them. That is up to 128 MiB for each document, and nothing limited how many did so at once.

**Cause.** The index allocated its buffer without a reservation.

**Fix.** It reserves the buffer in the class of edits, which wait for it, and does not read until it has the reservation.

**Cost.** A full node reads one such document at a time, and may refuse other edits for as long, which is about 200 ms for 29 MB.

**Test.** `TestIndexReservesTheLargeContentThatItCopies`.
