# Jitter drove a node's uplink to its lowest rate

**Found by** a model acting as an independent tester.

**Symptom.** Links without a bandwidth limit added 0 to 15 ms to each direction at random. The node's rate fell to 2 Mbit/s and stayed there, and each edit of 4 MiB took 15 to 23 s.

**Cause.** The meter took any RTT above the lowest one, plus an eighth, for a queue of its own making. No lower rate removes jitter, so it kept lowering the rate.

**Fix.** Each connection measures its jitter while no large message is in transit, and the meter ignores three times that. The first version never learned
jitter that began during a long transfer, so samples at less than twice the lowest rate count too.

In the simulator, with 20 to 60 ms of jitter, a transfer now uses 70 to 76% of a 50 Mbit/s uplink instead of 4%. The tester's edits take 0.1 to 0.2 s.

**Cost.** On such a path, a real queue may grow by three times the jitter, at most 120 ms, before the rate falls.

**Test.** `TestJitterDoesNotThrottleTheUplink`.
