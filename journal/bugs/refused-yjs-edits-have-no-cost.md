# Refused Yjs edits of one tenant delayed all others

**Found by** an independent test.

**Symptom.** A document had a chain of 60,000 pending Yjs clients. 200 writers each sent, twice a second, a replacement of 20 bytes that followed its end. Another tenant's appends at the owner took 3 s instead of 6 ms.

**Cause.** Each refusal searched the chain for over 20 ms, and cost its tenant's share only as much as a keystroke.

**Fix.** The owner charges the tenant for the runs that its checks have looked up. A shortcut in the search would not do, because an edit can also release the chain and lack another dependency.

**Cost.** None for a keystroke, which needs no search. One search is still one turn: in one run of that test, the other tenant's appends took 20 ms at the median and at most 216 ms.

**Test.** `TestRefusedEditCostsItsSearchOfPendingInsertions` checks the cost. Only the run on real processes has checked its effect on the share.

## One append with many searches

Near the limit of pending runs, a valid edit may need that search too. One append of 256 such edits blocked the owner for over 6 s, and was not stored.
An append now stops after an edit at which its searches have passed 16,384 runs, and its router sends it again. `TestAppendSearchesPendingInsertionsOnceInATurn` checks that.
In one run of that test, the other tenant's appends took at most 70 ms. The append stored 18 edits by its deadline, so its client must retry the rest.
