# A page of 4039bb0 deleted or doubled another user's stored edits

**Found by** a model acting as an independent tester.

**Symptom.** After the nodes' upgrade, Bob opened a document with the old library in Alice's browser profile. Her stored edit was erased. A queue that had been applied from its start was applied again as his.

**Cause.** That library resends every queue with the current token. The node gave Bob an alias with an empty window, and the library deletes a queue after `client_seq_gap`.

**Fix.** Under an ID of 16 bytes, which is what that library generates, a subject that sends neither `known_seq` nor `is_first_unacknowledged` gets `client_id_taken` for a gap at the start of its alias, and `client_expired` for a first edit that equals the other subject's.
The session converts the gap, because only it knows that no earlier edit is in flight. A queue that was never sent still goes out as Bob's, because a node cannot know its author.

**Cost.** Such a client cannot start an alias with the same bytes as the ID's owner.

**Test.** `TestFirstReleaseNeitherDoublesNorDeletesAnotherSubjectsQueue`.

**Outcome.** In 0.4.0 the owner refuses such a client any new alias, by the release's name. Refusing all its appends was rejected: nothing else distinguishes it from a program that uses the protocol without those optional fields.
