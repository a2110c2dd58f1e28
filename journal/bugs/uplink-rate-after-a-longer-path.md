# The uplink's rate fell to 40% with distant references

**Found** by a test that passed only with its seed ([the first attempt](../decisions/stolen-machine.md#a-test-that-passed-by-its-seed)). With the two nearest sites 130 ms away, a transfer used
under 75% of a 50 Mbit/s uplink in 46 of 300 seeds. 44 of them had 68 to 75%. In two the sender suspected its peer, which ends the test's transfer.

**Cause.** The rate passes the uplink's by a quarter before distant references show the queue, and they then report that one queue three times. No decrease goes below 55% of the peak of the deliveries,
but that peak decayed by 30% in between. The rate thus fell to 20 Mbit/s instead of 28, and took 2 s to return.

**Fix.** The peak does not decay for two drain durations after a decrease without a pause. That is 80 ms with near references, and four RTTs with distant ones. None of the 300 seeds fails.

| rejected | result |
|---|---|
| Holding the peak until the queue has drained, for up to 2 s | None of 100 seeds failed. With 60 ms of jitter, 2 of 16 seeds used under half of the uplink, against none |
| A slower increase with distant references | 1 of 100 seeds failed |

**Cost.** After an uplink has become slower, the floor of the rate can stay too high for one more sweep. A long queue still causes a pause, which lowers the peak at once.

**Test.** `TestLongerPathDoesNotThrottleTheUplinkForLong` has 16 seeds, of which 2 and 15 fail without the fix.
