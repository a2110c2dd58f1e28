/** Seeded concurrent editing that uses every Yjs content type. */
import * as prng from "lib0/prng";
import * as Y from "yjs";

const TEXTS = ["a", "bc", "déf", "日本語", "😀", "x😀😁y", "\uFEFF", "\0"];
const KEYS = ["a", "b", "ключ", ""];
const VALUES = [
  ...TEXTS,
  ...[0, -1, 300, -(2 ** 31), 1.5, Math.PI, true, false, null],
  ...[[1, [undefined, "😀"]], { nested: { big: 2n ** 60n, bytes: Uint8Array.of(1) } }],
];

type Random = prng.PRNG;

function createValue(random: Random): unknown {
  const constructors = [
    () => new Y.Map(),
    () => new Y.Array(),
    () => new Y.Text("nested"),
    () => new Y.XmlFragment(),
    () => new Y.XmlHook("hook"),
    () => new Y.Doc({ guid: prng.word(random, 8, 8), meta: { kind: "subdocument" } }),
    () => Uint8Array.of(0, 255),
  ];
  return prng.bool(random) ? prng.oneOf(random, VALUES) : prng.oneOf(random, constructors)();
}

/** Positions are UTF-16 offsets, so they also fall inside surrogate pairs. */
function pickRange(random: Random, length: number): [number, number] {
  const index = prng.bool(random) ? prng.int32(random, 0, length) : length;
  const isDeletion = prng.bool(random);
  return [index, isDeletion ? Math.min(prng.int32(random, 1, 4), length - index) : 0];
}

function editText(random: Random, text: Y.Text): void {
  const [index, length] = pickRange(random, text.length);
  const isRich = prng.int32(random, 0, 4) === 0;
  if (length > 0 && isRich) text.format(index, length, { bold: prng.bool(random) || null });
  else if (length > 0) text.delete(index, length);
  else if (isRich) text.insertEmbed(index, prng.bool(random) ? { image: "😀" } : new Y.Map());
  else text.insert(index, prng.oneOf(random, TEXTS));
}

function editType(random: Random, type: unknown): void {
  if (type instanceof Y.Text) return editText(random, type);
  const container = type as Y.Map<unknown> | Y.Array<unknown> | Y.XmlFragment;
  const values = container instanceof Y.Map ? [...container.values()] : container.toArray();
  const children = values.filter((value) => value instanceof Y.AbstractType);
  if (children.length > 0 && prng.bool(random)) {
    return editType(random, prng.oneOf(random, children));
  }
  const [index, length] = pickRange(random, values.length);
  const key = prng.oneOf(random, KEYS);
  if (container instanceof Y.Map) {
    if (length > 0) container.delete(key);
    else container.set(key, createValue(random));
  } else if (length > 0) {
    container.delete(index, length);
  } else if (container instanceof Y.Array) {
    container.insert(index, [createValue(random), createValue(random), createValue(random)]);
  } else if (container instanceof Y.XmlElement && prng.bool(random)) {
    container.setAttribute(key, prng.oneOf(random, TEXTS));
  } else {
    container.insert(index, [prng.bool(random) ? new Y.XmlElement("p") : new Y.XmlText("xml")]);
  }
}

function listRoots(doc: Y.Doc) {
  return [doc.getText("text"), doc.getMap("map"), doc.getArray("array"), doc.getXmlFragment("xml")];
}

/** Returns the updates of clients that edit, undo and partly synchronise, in causal order. */
export function generateUpdates(
  random: Random,
  stepCount: number,
  clientIds = [1, 200, 2 ** 32 - 1],
): Uint8Array[] {
  const updates: Uint8Array[] = [];
  const clients = clientIds.map((clientID) => {
    const doc = new Y.Doc({ gc: prng.bool(random) });
    doc.clientID = clientID;
    // Updates that a remote change causes are recorded too, which gives overlapping duplicates.
    doc.on("update", (update: Uint8Array) => updates.push(update));
    return { doc, undoManager: new Y.UndoManager(listRoots(doc), { captureTimeout: 0 }) };
  });
  for (let step = 0; step < stepCount; step++) {
    const { doc, undoManager } = prng.oneOf(random, clients);
    const action = prng.int32(random, 0, 19);
    if (action === 0) undoManager.undo();
    else if (action === 1) undoManager.redo();
    else if (action < 5) {
      const source = prng.oneOf(random, clients).doc;
      Y.applyUpdate(doc, Y.encodeStateAsUpdate(source, Y.encodeStateVector(doc)), "remote");
    } else editType(random, prng.oneOf(random, listRoots(doc)));
  }
  return updates;
}
