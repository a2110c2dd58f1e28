# A resumed node reported its pause as a blocked event loop

**Found by** a model, when `TestResumedNodeDropsARequestWhoseClientHasClosedTheConnection` failed in 1 of 48 runs.

**Symptom.** Just after SIGCONT, an HTTP request got 503 "the node's event loop has been blocked for 1.304s".

**Cause.** If the pause begins while the loop has work, it counts as a stall until the loop or the watchdog runs again. A request's goroutine can run before both.

**Fix.** The gateway checks such a stall again after 100 ms.

**Cost.** A node whose loop is really blocked refuses each request 100 ms later.

**Test.** `TestResumedNodeDoesNotReportItsPauseAsABlockedLoop`.
