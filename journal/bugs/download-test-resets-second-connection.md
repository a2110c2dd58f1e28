# A test of slow downloads reset a provider's second connection

**Found by** an independent run of the TypeScript suite on a busy machine.

**Symptom.** "a download that exceeds the client's timeout arrives in parts" saw two close events of one provider.

**Cause.** The test reset all old providers when the newest timed out. Each checks its timeout every 3 s, so one could time out a check earlier, and had reconnected by then. Starting the newest 3.5 s later gave the same failure.

**Fix.** Each old provider has its own proxy, which resets only the first connection. The test passes with that delay too, and now requires two connections of each provider instead of eight in total.
