# A test of a crowded node failed now and then

**Found by** a run of the suite. 06756a73 has it too.

**Symptom.** "a quiet y-websocket provider of a crowded node stays open" failed in 7 of 14 runs by itself.

**Cause.** The mock node built a Pong when its Ping arrived, and sent it a timer later. That Pong could follow the test's own, and reset `reconnectSpreadMs`.

**Fix.** The mock reads the value when it sends. The test is unchanged, and passed 28 of 28 runs. The library was not at fault.
