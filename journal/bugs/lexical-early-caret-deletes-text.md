# A click before the first sync let two Lexical typists delete a saved paragraph

**Found by** a model acting as an independent tester.

**Symptom.** In `examples/lexical`, a user clicked into the editor while it loaded, and later typed at the same time as another. In 8 of 8 trials the saved paragraph disappeared, and both pages said "Saved".

**Cause.** The caret stayed at an element position. Lexical inserts a new text node there and merges the saved one into it, so the first key deleted the saved text and inserted a copy.
From reading, `@lexical/yjs` then deletes the text that the concurrent edit has left without a node.

**Fix.** After each remote change, the example moves such a caret into the adjacent text. The original case then kept all text in 8 of 8 trials.

**Cost.** The example uses an experimental export of Lexical, and applications have to copy the plugin. Other edits that make Lexical replace a text node were not examined.

**Test.** "a key at a caret that predates the text deletes no saved text" in `examples/lexical/test/lexical.test.ts`.
