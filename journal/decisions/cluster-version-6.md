# Cluster version 6

**Problem.** Several fixes of 0.4.1 add fields to log entries: a deletion's last change, a copy's reservation, the fences of late attempts and a home shard's unconfirmed creations.
A replica of 0.4.0 would ignore them and diverge. The gate was one flag, which stood for version 5.

| option | result |
|---|---|
| No new format in a patch release | Rejected by reading. Those bugs are in what the logs record |
| Move the flag to version 6, and delete the paths of version 4 | Rejected: the rolling upgrade from 0.3.0 must still work |
| The gate holds a number | Chosen. `IsFinalized` keeps meaning "at least 5", and a cluster of 0.3.0 goes from 4 to 6 in one step |

The simulator's finalization raises the version by one at half of the nodes, so its seeds also cover clusters that stay at 5.

**Cost.** A patch release needs `bivane upgrade finalize`, and those fixes take effect only then. A node of 0.4.0 that returns afterwards is refused, but its own code ignores the reason once it has version 5, so only the logs say why.
