# A node panicked when a site failed during a placement review

**Found by** the bad day at full size. While a continent was cut off, one of 624 nodes ended with a nil pointer in `startSurvey`. Its documents failed over, and no edit was lost.

**Cause.** A review ranked the sites that can host, and three later steps assumed that each still could. That does not hold within a turn. The overlay attaches a node's link lazily, and hears of a suspicion only at the turn's end.
The log fits this order: a dial timed out, a review in the same turn ranked that site, its first survey attached the suspected link, and its second found no host. A call can also suspect its peer at once.

**Fix.** Each step looks up the host once, and skips the site or reviews again if there is none. An operator's move had the same gap between its check and its plan.

**Test.** `TestReviewSkipsASiteThatHasJustFailed` runs the three steps with a failed site, and each panicked before. It does not reproduce the order of the timers.
