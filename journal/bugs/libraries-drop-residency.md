# The libraries stored labelled content in unlabelled documents

**Found by** an independent test.

**Symptom.** An offline draft with a `residency` lost it if the next page opened the document without the option, or if a tab of 0.3.0 sent it. So did a Go checkpoint. A later editor's subdocument of a labelled root had no label.

**Cause.** The label was an option of one session, and not a property of the content.

**Fix.** A session resolves its label before its first Open. A provider takes stored edits only if it requires their label, and otherwise they go in a session of their own, which the owner checks.
A subdocument's settings name its root, so whoever creates it, even the background sender, asks for the root's label. An existing subdocument keeps what it has.
New queues have keys outside the ranges of 0.3.0 and 0.4.0. `Checkpoint` has `Residency`.
`Opened` names the document's label, which a session without the option then requires too. It had otherwise created the document without one if a restored backup lacked it.

A protocol field for an inherited label was rejected, because nodes of 0.4.0 would ignore it silently.

**Cost.** The first Open waits for the store, for at most 500 ms. The first subdocument of a root waits one more round trip, and each one of a labelled root another.
Tabs of earlier releases no longer send, or erase, the edits of newer tabs, so their own edits can overtake those.

**Not covered.** Queues and checkpoints that 0.4.0 wrote lack the root and the label, and a tab of 0.3.0 can claim those queues.
A y-websocket or Hocuspocus client learns no label, so it needs the parameter or the token's claim if a restored backup lacks its document. A test in `residency.test.ts` that is expected to fail shows a subdocument's queue.

**Test.** `sdk/typescript/test/residency.test.ts`, `released-stores.test.ts`, `restore.test.ts`, `TestCheckpointHasTheLabelThatItsSessionHasLearned` and `TestResumedSessionRequiresTheLabelOfItsCheckpoint`.
