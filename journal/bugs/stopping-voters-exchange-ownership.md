# Two voters that stopped together passed the ownership back and forth

Found by the simulator, and listed by a model acting as an independent tester.

A stopping owner handed over to the first available voter, and did not know that this one was stopping too. Each handover was an election, and
the third voter got the document only when one of the two had halted.

A node now says in its hello that it is stopping. An owner prefers a voter that is not. A stopping owner whose only such voter is
still catching up keeps the document until it has, and one whose voters are all stopping steps down without a successor.

`TestVotersThatStopTogetherDoNotReturnTheOwnershipToEachOther` counts the terms.

**Cost.** One more flag in the hello.
