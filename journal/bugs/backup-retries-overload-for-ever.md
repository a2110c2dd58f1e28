# A backup or restore retried an overloaded document for ever

**Found by** a model acting as an independent tester, by reading the code. It was reproduced against a scripted node.

**Symptom.** One owner that kept answering `overloaded` kept the command from ending, and so from writing its file.

**Cause.** Each such answer restarted the step's 15 s deadline.

**Fix.** A step also has a deadline of 5 minutes that nothing restarts. The document is then named as failed, with the node's error.

**Cost.** A backup omits, and names, a document that stays overloaded for 5 minutes.

**Test.** `TestBackupNamesADocumentThatStaysOverloaded`.
