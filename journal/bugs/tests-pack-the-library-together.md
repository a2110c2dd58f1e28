# Two tests packed the library at the same time

**Found by** CI: five tests of `package.test.ts` could not find `@bivane/client`, and passed when they ran alone.

**Cause.** That file and `application.test.ts` each run `npm pack`, which first deletes `dist`. A pack that overlaps the other's deletion lacks files. The overlap is inferred, and was not logged.

**Fix.** Both call `packLibrary`, which holds a file lock. No assertion changed.
