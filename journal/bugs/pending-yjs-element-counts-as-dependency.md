# A replacement was accepted behind a pending Yjs update

A model acting as an independent tester found this.

**How it showed.** One job's `PATCH` was delayed, so a second job's insertion stayed pending. That job's next `PATCH` replaced a paragraph, and got 200. Yjs applied only its deletion,
and an open Tiptap removed the emptied quotation with both texts.

**Cause.** The check of dependencies asked whether an element was stored, not whether Yjs can apply it. Uploads of `YjsProvider` and y-websocket changes used the same check,
and the edit that a snapshot adds had none.

**Fix.** The check follows dependencies as Yjs does, with the code that a compaction uses for map values. Each client's result is cached, because a y-websocket writer needs it for every keystroke.
A snapshot gets the same check as a `PATCH`.

**Cost.** The first check of a loaded document reads the headers of up to all its structs.

**Tests.** `TestPendingElementIsNoDependency`, `TestSnapshotWithAReplacementNeedsItsDependencies`, and `internal/format/yjs/test/dependency.test.ts`, which compares each answer with Yjs over seeded histories with late updates.
