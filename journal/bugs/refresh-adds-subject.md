# A refresh could add a subject to a session

**Found by** a model acting as an independent tester.

**Symptom.** A session opened with a token without `sub`, and accepted a refresh with any subject. Its later edits were authorized by that token and stored without its subject.

**Cause.** The check took an empty subject for a session that had no token yet.

**Fix.** Every refresh must have the subject of the first token, including none. Adopting the new subject instead would attribute edits that were typed before the login to it, and would leave the session's presence under the old one.

**Cost.** A user who signs in needs a new session.

**Test.** `TestRefreshCannotAddASubject`.
