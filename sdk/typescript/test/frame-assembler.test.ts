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

test("joins fragments around other messages, and discards an abandoned frame", () => {
  const page = { ...Page.decode(new Uint8Array()), seq: 7, owner: "paris" };
  const frame = ServerFrame.encode({ messages: [{ id: 2, page }] }).finish();
  const assembler = new FrameAssembler();
  const addFragment = (data: Uint8Array, remainingBytes: number) =>
    assembler.addPart(
      ServerFrame.encode({ messages: [{ id: 0, fragment: { data, remainingBytes } }] }).finish(),
    );

  expect(addFragment(frame.subarray(0, 3), frame.length - 3)).toEqual([]);
  expect(addFragment(new Uint8Array(), 0)).toEqual([]);
  expect(assembler.hasIncompleteMessage).toBe(false);
  expect(addFragment(frame.subarray(0, 5), frame.length - 5)).toEqual([]);
  expect(assembler.addPart(frame)).toMatchObject([{ id: 2 }]);
  expect(assembler.hasIncompleteMessage).toBe(true);
  expect(addFragment(frame.subarray(5), 0)).toMatchObject([{ id: 2, page }]);
  expect(assembler.hasIncompleteMessage).toBe(false);
});
