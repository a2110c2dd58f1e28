# The demo and the Tiptap example showed no failure

**Found by** an independent test.

**Symptom.** The demo marked no node as down when a document lost its quorum, and its History dialog waited for ever offline. The Tiptap example stayed at its first status with an invalid `doc`.

**Cause.** The failed `locate` skipped the check of the nodes. A request with a signal has no timeout. The example's module threw before it had a listener.

**Fix.** The check follows a failure too, the dialog gives up after 10 s, and the example shows the error. There is no cost.

**Test.** "without a quorum" and "gives up offline" in `web/demo/test/demo.test.ts`, and "an invalid document ID" in `examples/tiptap/test/typing.test.ts`.
