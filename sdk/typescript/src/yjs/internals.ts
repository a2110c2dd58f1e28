/** The only file that uses private fields of Yjs. The tests run it against the oldest and the newest supported release. */
// The main entry point imports this file, and must not load the optional package.
import type * as Y from "yjs";

/** The number by which an update names a ContentFormat. */
const FORMAT_REF = 6;

/** Returns the transactions of `doc` that are running or whose observers are. Yjs replaces the array when they have ended. */
export function listOpenTransactions(doc: Y.Doc): readonly Y.Transaction[] {
  return doc._transactionCleanups;
}

/** Reports whether listOpenTransactions has any. */
export function hasOpenTransaction(doc: Y.Doc): boolean {
  return doc._transactionCleanups.length > 0;
}

/** Returns the item that holds a subdocument or a nested type, or null for a root. */
export function getHoldingItem(content: Y.Doc | Y.AbstractType<unknown>): Y.Item | null {
  return content._item;
}

/** One element of a Y.Text. */
export interface TextElement {
  item: Y.Item;
  offset: number;
}

/** Finds the elements of a Y.Text by index. Each step costs the number of items since the previous one. */
export class TextCursor {
  private item: Y.Item | null;
  /** The index of the first element of `item`, if that is visible, and otherwise of the next visible one. */
  private itemIndex = 0;

  /** Starts near `index`, at one of the markers with which Yjs speeds up its own search. An edit of `text` invalidates it. */
  constructor(text: Y.Text, index: number) {
    this.item = text._start;
    for (const marker of text._searchMarker ?? []) {
      if (Math.abs(marker.index - index) < Math.abs(this.itemIndex - index))
        [this.item, this.itemIndex] = [marker.p, marker.index];
    }
  }

  findElement(index: number): TextElement | undefined {
    let { item } = this;
    if (!item || index < 0) return undefined;
    while (item.left && index < this.itemIndex)
      this.itemIndex -= getVisibleLength((item = item.left));
    for (; item.right && index >= this.itemIndex + getVisibleLength(item); item = item.right)
      this.itemIndex += getVisibleLength(item);
    this.item = item;
    const offset = index - this.itemIndex;
    return offset >= 0 && offset < getVisibleLength(item) ? { item, offset } : undefined;
  }
}

/** Returns the format of the element of `text` that `item` holds. */
export function getAttributes(text: Y.Text, item: Y.Item): Record<string, unknown> {
  const attributes: Record<string, unknown> = {};
  for (let next = text._start; next && next !== item; next = next.right) {
    const { content, deleted } = next;
    if (!deleted && isFormat(content)) attributes[content.key] = content.value;
  }
  return attributes;
}

/**
 * Keeps the formats of a root text that gets its class, as in `doc.getText()`, after its content was loaded.
 *
 * Yjs turns off a text's position cache when it integrates a format, because the cache omits the current attributes.
 * It does not carry that over to the new class, and a deletion would then spread a format over all later text.
 */
export function guardRootFormats(doc: Y.Doc): void {
  const getRoot = doc.get.bind(doc);
  doc.get = (name, typeConstructor) => {
    const untyped = doc.share.get(name);
    const root = getRoot(name, typeConstructor);
    if (untyped && untyped !== root && hasFormat(untyped))
      Object.assign(root, { _searchMarker: null, _hasFormatting: true });
    return root;
  };
}

function hasFormat({ _start }: Pick<Y.AbstractType<unknown>, "_start">): boolean {
  for (let item = _start; item; item = item.right) {
    if (isFormat(item.content)) return true;
  }
  return false;
}

function isFormat(content: Y.Item["content"]): content is Y.ContentFormat {
  return content.getRef() === FORMAT_REF;
}

function getVisibleLength({ deleted, countable, length }: Y.Item): number {
  return countable && !deleted ? length : 0;
}
