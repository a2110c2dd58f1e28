# A node that had missed the finalization stayed refused after its upgrade

**Found by** an independent test.

**Symptom.** It had started with 0.3.0 and a changed `replicas` after the finalization. Every peer refused that entry of the cluster state.

**Cause.** 0.3.0 signs nothing, and the finalization had endorsed only the entries that the cluster knew.

**Fix.** At its start, a node signs the unsigned entries that name it and that it may write. A first signature changes no digest.

**Cost.** None.

**Test.** `TestNodeSignsItsOwnEntryThatTheFinalizationHasMissed`.
