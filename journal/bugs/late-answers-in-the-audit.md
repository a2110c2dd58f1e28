# The audit saw answers just after 5 s

A model acting as an independent tester ran six audits on four cores, with 1.18 million acks. Five had between one and four answers after 5.0 to 5.4 s.
Four of the eight were moves of documents without editors. Audits of the upgrade from 0.3.0 had up to seven, and one snapshot took 5.8 s. No edit was lost.

**How it was found.** An audit with the new [log of slow requests](../decisions/slow-request-log.md) had three. For one, the client measured 5.11 s, and the node logged 4,500 ms
for the requests that it answered in that turn. The request had been sent 0.6 s before the end of a pause of that node. The audit excuses a request only if one of its own probes has
timed out meanwhile, and a probe that starts in the last 0.5 s of a pause does not.

**Cause.** The deadline started when the process saw the request. Only the first request of a connection was dated by the kernel. Moves were frequent because half of them
run into the deadline during faults, against a tenth of the appends.

**Fix.** Each HTTP request is dated by `tcpi_last_data_recv`, which the gateway already read for another purpose. A WebSocket asks the kernel only in the 100 ms after a gap of 100 ms in the input of all
connections, so a loaded node makes no further system call. An HTTP request is also answered at 4.75 s by its own goroutine, whatever the event loop does.

**Limits.** The kernel dates only the last data. If a WebSocket's client sends more during the pause, the earlier request looks younger. A node that is not running at the deadline answers when it runs again.

**Test.** `TestPauseBeforeARequestIsReadCountsTowardItsDeadline` in `test/cluster`.
