# A fault with pauses above 40 s moved its documents each time

Recorded in [impairments.md](../decisions/impairments.md), and listed by a model acting as an independent tester.

A node withdrew its impairment 40 s after the last symptom, so its documents returned in each longer pause and left again. A longer fixed hold would
delay the return after a single fault. The hold now grows only when a fault returns: after a pause of up to 5 minutes, it is twice that pause.

Five stalls of a disk, 1 or 4 minutes apart, caused 10 changes of owner, and now cause at most 3. The cost is that documents stay away for up to
10 minutes after a fault that has recurred. Faults that are more than 5 minutes apart count as separate ones.

`TestFaultWithLongPausesStopsMovingItsDocument` shows it.

A model that tested this change found that a fault which only eased, from 600 to 100 ms, was withdrawn 81 s after its end. The smaller delay did not count as a
symptom, so its first 40 s looked like a pause. It now counts (`TestFaultThatEasesIsNotTakenForOneThatReturns`).
