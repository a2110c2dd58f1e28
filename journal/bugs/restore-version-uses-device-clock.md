# restoreVersion follows the device's clock at nodes of 0.4.0 (open)

**Found by** an independent test with the released binary. It is open, and no fix was attempted.

**Symptom.** The restore's cut-off moves with the error of the device's clock. A fast clock includes edits that were saved after the call, and a slow one omits earlier edits that the provider lacked.

**Cause.** The library compares the edits' times with [the time of the call](restore-version-is-not-tied-to-its-call.md). A node of 0.4.0 does not send its time, so the library uses `Date.now()`. The upgrade steps put the nodes before the libraries.
Such a node also refuses the revert itself, so a wrong one is stored only if the client changes to an upgraded node during the call.

**Test.** "a device with a slow clock restores at a node that does not send its time" in `sdk/typescript/test/version-restore.test.ts` is expected to fail. It hides the time of a current node, instead of running 0.4.0.
