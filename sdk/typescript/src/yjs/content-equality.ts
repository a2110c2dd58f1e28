/** Compares Yjs content as a reader decodes it. internal/format/yjs has the same rules for nodes. */
import { equalFlat } from "lib0/array";
import { createDecoder, readAny } from "lib0/decoding";
import { decodeUtf8, encodeUtf8 } from "lib0/string";
import * as Y from "yjs";

const SURROGATE = /[\ud800-\udfff]/;

/** Compares the clocks from `start` to `end` of two items. */
export function haveSameContent(
  local: Y.Item,
  remote: Y.Item,
  start: number,
  end: number,
): boolean {
  const [first, second] = [local.content, remote.content];
  if (first instanceof Y.ContentDeleted || second instanceof Y.ContentDeleted) return true;
  if (first.getRef() !== second.getRef()) return false;
  // yrs omits the `meta` of a subdocument.
  const metas = [first, second].map(
    (content) => (content as { opts?: { meta?: unknown } }).opts?.meta,
  );
  if (!metas.includes(undefined) && !areEqual(reencodeAny(metas[0]), reencodeAny(metas[1])))
    return false;
  const slices = [sliceContent(local, start, end), sliceContent(remote, start, end)] as const;
  if (areEqual(...slices)) return true;
  return first instanceof Y.ContentString && haveSameCodeUnits(...(slices as [string, string]));
}

/** Compares texts of one length. Yjs and UTF-8 both turn half of a surrogate pair into U+FFFD. */
function haveSameCodeUnits(first: string, second: string): boolean {
  for (let index = 0; index < first.length; index++) {
    if (first[index] === second[index]) continue;
    const [lower, higher] = [first[index], second[index]].sort();
    if (higher !== "\ufffd" || !SURROGATE.test(lower!)) return false;
  }
  return true;
}

/** Returns what a reader gets for a key or a name. JavaScript also lets an application pass a number. */
export function reencodeName(name: string | null): string | null {
  return name === null ? null : decodeUtf8(encodeUtf8(name));
}

/** Returns the text, the values or the encoding of the clocks from `start` to `end` of an item. */
function sliceContent({ id, content }: Y.Item, start: number, end: number): unknown {
  const range = [start - id.clock, end - id.clock] as const;
  if (content instanceof Y.ContentString) return content.str.slice(...range);
  if (content instanceof Y.ContentAny) return reencodeAny(content.arr.slice(...range));
  if (content instanceof Y.ContentJSON) return content.arr.slice(...range).map(reencodeJson);
  if (content instanceof Y.ContentEmbed) return reencodeJson(content.embed);
  if (content instanceof Y.ContentFormat)
    return [reencodeName(content.key), reencodeJson(content.value)];
  // Yjs exports ContentDoc only from 13.6.9.
  if ("doc" in content) {
    const { doc } = content as Y.ContentDoc;
    const { gc, autoLoad } = (content as Y.ContentDoc).opts as Partial<Y.Doc>;
    return [reencodeName(doc.guid), gc, autoLoad];
  }
  const encoder = new Y.UpdateEncoderV1();
  content.write(encoder, 0);
  return encoder.toUint8Array();
}

function reencodeAny(value: unknown): unknown {
  const encoder = new Y.UpdateEncoderV1();
  encoder.writeAny(value);
  return readAny(createDecoder(encoder.toUint8Array()));
}

function reencodeJson(value: unknown): unknown {
  const text = JSON.stringify(value) as string | undefined;
  return text && JSON.parse(text);
}

/** Compares decoded values. yrs changes the order of keys, -0 to 0, and a small bigint to a number. */
function areEqual(first: unknown, second: unknown): boolean {
  if (!isObject(first) || !isObject(second)) {
    return Object.is(normalizeNumber(first), normalizeNumber(second));
  }
  if (isBytes(first) && isBytes(second)) return equalFlat(first, second);
  if (isBytes(first) || isBytes(second) || Array.isArray(first) !== Array.isArray(second))
    return false;
  const keys = Object.keys(first);
  return (
    keys.length === Object.keys(second).length &&
    keys.every((key) => Object.hasOwn(second, key) && areEqual(first[key], second[key]))
  );
}

function normalizeNumber(value: unknown): unknown {
  if (typeof value === "bigint" && value >= -(2 ** 53) && value <= 2 ** 53) return Number(value);
  return value === 0 ? 0 : value;
}

function isObject(value: unknown): value is Record<string, unknown> {
  return typeof value === "object" && value !== null;
}

function isBytes(value: unknown): value is Uint8Array {
  return ArrayBuffer.isView(value);
}
