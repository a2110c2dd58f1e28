# A restarted last survivor refused `remove --lost` with advice that could not work

**Found by** a model acting as an independent tester.

**Symptom.** After the sites that it remembered were removed, it told the operator to wait until it had joined, or to use another node.

**Cause.** Such a node looks like a wiped seed that is still joining, and that refusal came before the one for an unknown name.

**Fix.** The refusal stays, because the node cannot check the name. If it reaches no other site, it also names `--lost --force`.

**Cost.** None is known. Nothing was measured.

**Test.** `TestLastNodeNamesForceForASiteThatItDoesNotKnow`.
