# A node keeps content whose label it has lost

**Found by** an independent test, by reading.

**Symptom.** A node started without a label although it had a set-aside or quarantined replica with it, and could make the former active again. It also kept a retained copy.

**Cause.** The check at the start covered only active and dormant replicas.

**Fix.** It covers every replica. Labels change only at a start, so a reactivation needs no check of its own. A retained copy is dispensable, and its first review, a minute after the start, discards it.
Queued y-websocket updates deliberately do not stop a start: only a running node delivers and erases them. There is no cost.

**Tests.** `TestInactiveReplicaNeedsItsLabelAtAStart`, `TestNodeDiscardsARetainedCopyWhoseLabelItHasLost`.
