# Peers ignored the cursor of a new provider for the same Y.Doc (partly open)

**Found by** an independent test.

**Cause.** The new provider's awareness has the same client ID and starts at clock 0. Peers keep the old clock for ever. A room raises the clock from its tombstone, but it ends with its last member.

**Fix.** The node keeps the last clock of 16,384 clients that have left, by document and subject.

**Open.** A node that has never had the client, and whose room opens after it has left, knows no clock. The cursor returns once the new clock has passed the old one.
A clock from the time of day was rejected, because a moving pointer outruns any rate that fits the 32 bits of Yrs. A peer's room could raise the clock in what it delivers, but would then also revive a late echo of a client that has left.

**Tests.** `TestNewProviderOfADocumentContinuesItsAwarenessClock`. `TestNewProviderAtAnotherNodeContinuesItsAwarenessClock` is expected to fail.
