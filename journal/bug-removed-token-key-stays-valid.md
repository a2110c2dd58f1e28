# A removed token key stayed valid if it was the only one in its file

**Found by** a model acting as an independent tester. 6312968 has it too.

**Symptom.** With two files in `token_key_files`, the operator emptied the old one. Its tokens still worked (SEC-6), and the node's next start failed.

**Cause.** A file without a key was invalid, so the reload kept all previous keys.

**Fix.** A file with only blank lines and comments has no keys. Other content without a key, a missing file and a list without any key are still errors that keep the previous keys (SEC-9).

**Cost.** If one of several files is reloaded while a rewrite has truncated it, its tokens are refused until the next reload.

**Test.** `TestRemovingTheOnlyKeyOfOneFileRevokesIt`.
