import fc from "fast-check";
import { afterEach, beforeEach, expect, test, vi } from "vitest";
import { Outbox, type Ack } from "../src/outbox.ts";
import type * as protocol from "../src/protocol.ts";
import { MAX_EDIT_BYTES } from "../src/validation.ts";

const WINDOW_SIZE = 4;
const PLACEMENT = { epoch: 1, owner: "paris", storedAt: ["paris", "london"], historyId: 1 };
const ACTIONS = [
  "submit",
  "apply",
  "refuse",
  "apply-prefix",
  "lose-acks",
  "deliver",
  "reconnect",
  "run-timers",
] as const;

function createError(code: string): protocol.Error {
  return {
    code,
    message: code,
    retryable: code === "unavailable",
    retryAfterMs: 0,
    seq: 0,
    nextClientSeq: 0,
  };
}

/** An Outbox and a model of its node, which answers in any order and may fail any Append. */
class Model {
  readonly submitted: number[] = [];
  readonly committed: number[] = [];
  readonly acks: Ack[] = [];
  readonly outbox = new Outbox(1, {
    handleAck: (ack) => {
      expect(ack.seq).toBeLessThanOrEqual(this.committed.length);
      this.acks.push(ack);
    },
    handleRetry: (error) => expect(error.code).toBe("unavailable"),
    handleFailure: (error) => expect.unreachable(error.code),
  });
  private appends: protocol.Append[] = [];
  private results: protocol.AppendResult[] = [];

  async runAction(action: (typeof ACTIONS)[number], parameter: number): Promise<void> {
    if (action === "submit") {
      for (let index = 0; index <= parameter; index++) {
        this.outbox.addEdit(Uint8Array.of(this.submitted.length));
        this.submitted.push(this.submitted.length % 256);
      }
    } else if (action === "deliver") {
      const [result] = this.results.splice(parameter % this.results.length, 1);
      if (result) this.outbox.handleResult(result);
    } else if (action === "reconnect") {
      [this.appends, this.results] = [[], []];
      this.outbox.detach();
      this.outbox.attach((append) => this.receiveAppend(append), WINDOW_SIZE);
    } else if (action === "run-timers") {
      await vi.runAllTimersAsync();
    } else if (this.appends.length > 0) {
      this.results.push(this.answerAppend(this.appends.shift()!, action, parameter));
    }
  }

  private receiveAppend(append: protocol.Append): void {
    expect(append.firstClientSeq + append.edits.length - 1).toBeLessThanOrEqual(
      this.acks.length + WINDOW_SIZE,
    );
    this.appends.push(append);
  }

  private answerAppend(
    { firstClientSeq, edits }: protocol.Append,
    action: string,
    prefixCount: number,
  ): protocol.AppendResult {
    if (firstClientSeq > this.committed.length + 1) {
      return { firstClientSeq, acks: [], error: createError("client_seq_gap"), route: undefined };
    }
    const applied = edits.slice(0, { refuse: 0, "apply-prefix": prefixCount }[action]);
    this.committed.push(
      ...applied.slice(this.committed.length + 1 - firstClientSeq).map((data) => data[0]!),
    );
    const count = action === "lose-acks" ? 0 : applied.length;
    return {
      firstClientSeq,
      acks: count > 0 ? [{ firstSeq: firstClientSeq, count, placement: PLACEMENT }] : [],
      error: count < edits.length ? createError("unavailable") : undefined,
      route: undefined,
    };
  }
}

beforeEach(() => void vi.useFakeTimers());
afterEach(() => void vi.useRealTimers());

test("each edit is committed and acknowledged once and in order, after any failures", async () => {
  const steps = fc.array(fc.tuple(fc.constantFrom(...ACTIONS), fc.nat(3)), {
    minLength: 50,
    maxLength: 200,
  });
  const property = fc.asyncProperty(steps, async (actions) => {
    const model = new Model();
    await model.runAction("reconnect", 0);
    for (const [action, parameter] of actions) await model.runAction(action, parameter);
    for (let round = 0; round < 1000 && model.outbox.pendingCount > 0; round++) {
      for (const action of ["run-timers", "apply", "deliver"] as const)
        await model.runAction(action, 0);
    }
    expect(model.committed).toEqual(model.submitted);
    expect(model.acks.map(({ clientSeq, seq }) => [clientSeq, seq])).toEqual(
      model.submitted.map((_, index) => [index + 1, index + 1]),
    );
  });
  await fc.assert(property, { seed: 1, numRuns: 300 });
});

test("refuses edits beyond the pending limit, and keeps the earlier ones", () => {
  const { outbox } = new Model();
  const data = new Uint8Array(MAX_EDIT_BYTES);
  for (let index = 0; index < 31; index++) outbox.addEdit(data);
  expect(() => outbox.addEdit(data)).toThrow("pending edits would exceed 134217728 bytes");
  expect(outbox.pendingCount).toBe(31);
});

test("copies an edit, so that a resend has the same bytes", () => {
  const { outbox } = new Model();
  const data = Buffer.from([1]);
  outbox.addEdit(data);
  data[0] = 2;
  expect(outbox.listPendingEdits()).toEqual([{ clientSeq: 1, data: Uint8Array.of(1) }]);
});

test.each([
  ["document_too_large", undefined, 1, [false]],
  ["document_too_large", undefined, 2, [true]],
  ["expected_seq_mismatch", 4, 2, []],
  ["expected_seq_mismatch", 6, 1, []],
  ["expected_seq_mismatch", 6, 2, [true]],
])(
  "%s at seq 5, with expectedSeq %s and %i copies sent",
  (code, expectedSeq, sendCount, expected) => {
    const unknownOutcomes: boolean[] = [];
    const outbox = new Outbox(1, {
      handleAck: () => expect.unreachable(),
      handleRetry: () => expect.unreachable(),
      handleFailure: (error) => unknownOutcomes.push(error.isOutcomeUnknown),
    });
    outbox.addEdit(Uint8Array.of(1), expectedSeq);
    for (let index = 0; index < sendCount; index++) outbox.attach(() => {}, WINDOW_SIZE);
    const error = { ...createError(code), seq: 5 };
    outbox.handleResult({ firstClientSeq: 1, acks: [], error, route: undefined });
    expect(unknownOutcomes).toEqual(expected);
    expect(outbox.pendingCount).toBe(expected.length);
  },
);
