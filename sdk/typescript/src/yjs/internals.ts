/** The only file that uses private fields of Yjs. The tests run it against the oldest and the newest supported release. */
import * as Y from "yjs";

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
    if (!deleted && content instanceof Y.ContentFormat) attributes[content.key] = content.value;
  }
  return attributes;
}

function getVisibleLength({ deleted, countable, length }: Y.Item): number {
  return countable && !deleted ? length : 0;
}
