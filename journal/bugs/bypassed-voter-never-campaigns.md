# A bypassed voter with the only complete log never campaigned

Found by the simulator, in about one seed of 250. No release had this bug.

**Symptom.** A document stayed unavailable for as long as one of its voters was bypassed, which is at least 40 s (P5).

**Cause.** That voter did not campaign while the two others were a quorum of available nodes. But one of them had lost its replica, and the
other lacked committed entries, so neither could win.

**Fix.** A bypassed node campaigns like any other, and hands over once a healthy successor is current. Routers and the other voters already skip it, so it rarely has to.

**Test.** `TestBypassedNodeIsElectedIfOnlyItCanBe` in `placement/impairment`.
