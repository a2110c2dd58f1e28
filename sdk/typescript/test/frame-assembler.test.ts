import { expect, test } from "vitest";
import { FrameAssembler } from "../src/frame-assembler.ts";
import { Edit, Page, ServerFrame } from "../src/protocol.ts";

test.each([2 ** 53, 1.8e18, 1.8e19])("decodes a page with the client_seq %d", (clientSeq) => {
  const edit = { ...Edit.decode(new Uint8Array()), seq: 7, clientSeq };
  const page = { ...Page.decode(new Uint8Array()), edits: [edit] };
  const frame = ServerFrame.encode({ messages: [{ id: 1, page }] }).finish();
  const [message] = new FrameAssembler().addPart(frame);
  expect(message!.page!.edits).toMatchObject([{ seq: 7, clientSeq: Number.MAX_SAFE_INTEGER }]);
});
