/**
 * Keeps every edit of a Y.Text from dividing a surrogate pair.
 *
 * An editor that sends the shortest difference in code units divides pairs in plain use: typing 😁 before 👍 inserts
 * two code units between the halves of 👍, because both emoji start with the same one. Yjs would turn both halves into
 * U+FFFD without telling the editor.
 *
 * The guard wraps the methods of Y.Text, so that no item of a guarded Y.Doc ever holds a half without its partner. Such a
 * half is stored as a placeholder, U+FFFD, and the guard remembers what it stands for. When two placeholders that form a pair
 * become neighbours, it replaces them with that pair. The text thus keeps the length and the indexes that the editor expects.
 */
import * as Y from "yjs";
import { BivaneError } from "../errors.ts";
import { getAttributes, TextCursor } from "./internals.ts";

const PLACEHOLDER = "\ufffd";
const UNPAIRED_SURROGATES = /\p{Surrogate}/gu;

type Attributes = Record<string, unknown>;
interface DeltaOperation {
  insert?: string | object;
  retain?: number;
  delete?: number;
  attributes?: Attributes;
}

// eslint-disable-next-line @typescript-eslint/unbound-method -- Each is called with a Y.Text as `this`.
const { insert, insertEmbed, delete: remove, format, applyDelta } = Y.Text.prototype;
const guards = new WeakMap<Y.Doc, SurrogateGuard>();

/** Guards `doc` for as long as it exists. `reportWarning` replaces that of an earlier call. */
export function guardSurrogates(doc: Y.Doc, reportWarning: (error: BivaneError) => void): void {
  wrapTextMethods();
  const guard = guards.get(doc) ?? new SurrogateGuard(doc);
  guard.reportWarning = reportWarning;
  guards.set(doc, guard);
}

const isHigh = (codeUnit = ""): boolean => codeUnit >= "\ud800" && codeUnit <= "\udbff";
const isLow = (codeUnit = ""): boolean => codeUnit >= "\udc00" && codeUnit <= "\udfff";
const formatId = (item: Y.Item, offset: number): string =>
  `${item.id.client}/${item.id.clock + offset}`;

class SurrogateGuard {
  reportWarning?: (error: BivaneError) => void;
  /** The half that each placeholder stands for, by formatId. An entry goes when the guard joins or deletes it. */
  private readonly halves = new Map<string, string>();

  /** Gives earlier unpaired halves the placeholder that their encoding has for every other client. */
  constructor(private readonly doc: Y.Doc) {
    for (const struct of [...doc.store.clients.values()].flat()) {
      if (!(struct instanceof Y.Item && struct.content instanceof Y.ContentString)) continue;
      struct.content.str = struct.content.str.replace(
        UNPAIRED_SURROGATES,
        (half, offset: number) => {
          this.halves.set(formatId(struct, offset), half);
          return PLACEHOLDER;
        },
      );
    }
  }

  insertText(text: Y.Text, index: number, value: string, attributes?: Attributes): void {
    const [left, right] = this.getNeighbours(text, index);
    // The same characters result one code unit away, where the divided neighbour keeps its IDs. Concurrent edits of it need them.
    if (isHigh(left) && isLow(right)) {
      if (value.endsWith(left)) {
        // Without attributes, the text would have inherited the format of the divided character.
        attributes ??= getAttributes(
          text,
          new TextCursor(text, index).findElement(index - 1)!.item,
        );
        return this.insertText(text, index - 1, left + value.slice(0, -1), attributes);
      }
      if (value.startsWith(right))
        return this.insertText(text, index + 1, value.slice(1) + right, attributes);
      this.dividePair(text, index);
    }
    this.writeText(text, index, value, attributes);
    if (isLow(value[0])) this.joinHalves(text, index);
    if (isHigh(value.at(-1))) this.joinHalves(text, index + value.length);
  }

  deleteText(text: Y.Text, index: number, length: number): void {
    const [left, first] = this.getNeighbours(text, index);
    const [last, right] = this.getNeighbours(text, index + length);
    const [dividesStart, dividesEnd] = [isHigh(left) && isLow(first), isHigh(last) && isLow(right)];
    if (dividesStart && dividesEnd) {
      if (left === last) return this.deleteText(text, index - 1, length);
      if (first === right) return this.deleteText(text, index + 1, length);
    }
    if (dividesStart) this.dividePair(text, index);
    if (dividesEnd) this.dividePair(text, index + length);
    this.forgetHalves(text, index, index + length - 1);
    remove.call(text, index, length);
    if (isHigh(left) && isLow(right)) this.joinHalves(text, index);
  }

  /** A character has one format, so the range grows to whole characters. */
  formatText(text: Y.Text, index: number, length: number, attributes: Attributes): void {
    const start = index - Number(this.isWithinPair(text, index));
    const end = index + length + Number(this.isWithinPair(text, index + length));
    format.call(text, start, end - start, attributes);
  }

  /** Reports whether `delta` may divide a pair, or put two halves side by side. It reads `text` once. */
  affectsSurrogates(text: Y.Text, delta: DeltaOperation[]): boolean {
    const cursor = new TextCursor(text, 0);
    let index = 0;
    return delta.some(({ insert: value, retain, delete: length }) => {
      index += value === undefined ? (retain ?? length ?? 0) : 0;
      const hasHalf = typeof value === "string" && value.search(UNPAIRED_SURROGATES) >= 0;
      return hasHalf || isHigh(this.getCodeUnit(cursor, index - 1));
    });
  }

  /** Replaces the pair around `index`, if there is one, with two placeholders. */
  dividePair(text: Y.Text, index: number): void {
    const element = new TextCursor(text, index).findElement(index);
    if (!(element?.item.content instanceof Y.ContentString)) return;
    const { str } = element.item.content;
    if (!isLow(str[element.offset])) return;
    const halves = this.getNeighbours(text, index);
    this.replaceTwoUnits(text, index - 1, PLACEHOLDER + PLACEHOLDER);
    halves.forEach((half, offset) => this.recordHalf(text, index - 1 + offset, half));
  }

  /** Replaces the placeholders around `index` with the pair that they stand for, if they do. */
  private joinHalves(text: Y.Text, index: number): void {
    const [left, right] = this.getNeighbours(text, index);
    if (!isHigh(left) || !isLow(right)) return;
    this.forgetHalves(text, index - 1, index);
    this.replaceTwoUnits(text, index - 1, left + right);
  }

  /** Inserts before it deletes, so that `value` inherits the format of what it replaces. */
  private replaceTwoUnits(text: Y.Text, index: number, value: string): void {
    insert.call(text, index + 2, value);
    remove.call(text, index, 2);
  }

  private writeText(text: Y.Text, index: number, value: string, attributes?: Attributes): void {
    const start = Math.min(index, text.length);
    insert.call(text, start, value.replace(UNPAIRED_SURROGATES, PLACEHOLDER), attributes);
    for (const match of value.matchAll(UNPAIRED_SURROGATES))
      this.recordHalf(text, start + match.index, match[0]);
  }

  private recordHalf(text: Y.Text, index: number, half: string): void {
    const { item, offset } = new TextCursor(text, index).findElement(index)!;
    const id = formatId(item, offset);
    this.halves.set(id, half);
    // An editor's next call usually completes the pair.
    queueMicrotask(() => {
      if (!this.halves.has(id)) return;
      const message = `stored an unpaired surrogate at index ${index} as U+FFFD`;
      this.reportWarning?.(new BivaneError("invalid_text", message));
    });
  }

  private forgetHalves(text: Y.Text, ...indexes: number[]): void {
    for (const index of this.halves.size > 0 ? indexes : []) {
      const element = new TextCursor(text, index).findElement(index);
      if (element) this.halves.delete(formatId(element.item, element.offset));
    }
  }

  private isWithinPair(text: Y.Text, index: number): boolean {
    const [left, right] = this.getNeighbours(text, index);
    return isHigh(left) && isLow(right);
  }

  private getNeighbours(text: Y.Text, index: number): [left: string, right: string] {
    const cursor = new TextCursor(text, index);
    return [this.getCodeUnit(cursor, index - 1), this.getCodeUnit(cursor, index)];
  }

  /** Returns what the editor has at `index`, or "" for an embed or an index outside the text. */
  private getCodeUnit(cursor: TextCursor, index: number): string {
    const element = cursor.findElement(index);
    if (!(element?.item.content instanceof Y.ContentString)) return "";
    const codeUnit = element.item.content.str.charAt(element.offset);
    if (codeUnit !== PLACEHOLDER) return codeUnit;
    return this.halves.get(formatId(element.item, element.offset)) ?? codeUnit;
  }
}

let areMethodsWrapped = false;

/** The methods behave as before for a Y.Doc that is not guarded. */
function wrapTextMethods(): void {
  if (areMethodsWrapped) return;
  areMethodsWrapped = true;
  const { prototype } = Y.Text;
  const findGuard = ({ doc }: Y.Text) => (doc ? guards.get(doc) : undefined);
  prototype.insert = function (index, value, attributes) {
    const guard = findGuard(this);
    if (!guard || typeof value !== "string" || !value)
      return insert.call(this, index, value, attributes);
    this.doc!.transact(() => guard.insertText(this, index, value, attributes as Attributes));
  };
  prototype.delete = function (index, length) {
    const guard = findGuard(this);
    if (!guard || !(length > 0)) return remove.call(this, index, length);
    this.doc!.transact(() => guard.deleteText(this, index, length));
  };
  prototype.format = function (index, length, attributes) {
    const guard = findGuard(this);
    if (!guard || !(length > 0)) return format.call(this, index, length, attributes);
    guard.formatText(this, index, length, attributes as Attributes);
  };
  prototype.insertEmbed = function (index, embed, attributes) {
    const guard = findGuard(this);
    if (!guard) return insertEmbed.call(this, index, embed, attributes);
    this.doc!.transact(() => {
      guard.dividePair(this, index);
      insertEmbed.call(this, index, embed, attributes);
    });
  };
  prototype.applyDelta = function (delta: DeltaOperation[], options) {
    if (!findGuard(this)?.affectsSurrogates(this, delta))
      return applyDelta.call(this, delta, options);
    this.doc!.transact(() => applyOperations(this, delta, options?.sanitize ?? true));
  };
}

/** Is Y.Text.applyDelta by way of the guarded methods, each of which searches its index again. */
function applyOperations(text: Y.Text, delta: DeltaOperation[], keepsLastNewline: boolean): void {
  let index = 0;
  for (const operation of delta) {
    const { insert: value, retain, delete: length, attributes } = operation;
    if (typeof value === "string") {
      const isEnd = operation === delta.at(-1) && index >= text.length;
      const inserted = isEnd && !keepsLastNewline ? value.replace(/\n$/, "") : value;
      text.insert(index, inserted, attributes ?? {});
      index += inserted.length;
    } else if (value !== undefined) {
      text.insertEmbed(index++, value, attributes ?? {});
    } else if (retain !== undefined) {
      if (attributes) text.format(index, retain, attributes);
      index += retain;
    } else if (length !== undefined) {
      text.delete(index, length);
    }
  }
}
