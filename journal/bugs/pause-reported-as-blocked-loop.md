# A resumed node reported its pause as a blocked event loop

**Found by** a model, when `TestResumedNodeDropsARequestWhoseClientHasClosedTheConnection` failed in 1 of 48 runs.

**Symptom.** Just after SIGCONT, an HTTP request got 503 "the node's event loop has been blocked for 1.304s".

**Cause.** If the pause begins while the loop has work, it counts as a stall until the loop or the watchdog runs again. A request's goroutine can run before both.

**Fix.** The gateway checks such a stall again after 100 ms.

**Cost.** A node whose loop is really blocked refuses each request 100 ms later.

**Test.** `TestResumedNodeDoesNotReportItsPauseAsABlockedLoop`.

On a loaded machine the first test then still failed in 12 of 520 runs. All 7 that were examined had a connection reset, because a busy node closes an abandoned connection before
it reads the request. That is correct. A version of the test that accepted the reset missed planted bugs, as a reviewing model showed. It now repeats a reset request, and also uses
connections that were accepted before the pause. That version caught six planted bugs in every run, and passed 200 of 200 runs without them.

After a pause of over 5 s, a request that was already submitted still got that message at its timeout. The 503 is correct, and a second check would delay it beyond 5 s.
The message, and those of the health checks, therefore say that the loop has made no progress, and name both causes (`TestTimeoutAfterALongPauseNamesThePauseAsAPossibleCause`).
