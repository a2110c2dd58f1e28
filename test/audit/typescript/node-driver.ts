/** Runs the audit's session in Node. */
import { host, options, readEdits } from "./process.ts";
import { openSession } from "./session.ts";

const session = openSession(options, host);
for await (const edit of readEdits()) session.submitEdit(edit);
session.closeClient();
