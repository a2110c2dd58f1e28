import { createElement, createLinkButton, formatCount, type Content } from "./elements.ts";

export interface Column<Row> {
  title: string;
  /** The sort key, and the content unless `render` is set. Undefined means unknown. */
  getValue: (row: Row) => string | number | undefined;
  render?: (row: Row) => Content;
  isNumeric?: boolean;
}

const collator = new Intl.Collator("en", { numeric: true });

/** A table that keeps the given row order until a header is clicked. */
export class SortableTable<Row> {
  private readonly body: HTMLTableSectionElement;
  private rows: Row[] = [];
  private elements = new Map<string, HTMLTableRowElement>();
  private order?: { column: Column<Row>; header: HTMLElement; sign: number };

  constructor(
    table: HTMLTableElement,
    private readonly columns: Column<Row>[],
    emptyText: string,
    /** Identifies a row across refreshes. */
    private readonly getKey: (row: Row) => string,
  ) {
    const headers = table.createTHead().insertRow();
    for (const column of columns) {
      const header = createElement("th", column.isNumeric ? "numeric" : "");
      header.append(createLinkButton(column.title, () => this.sortRows(column, header)));
      headers.append(header);
    }
    this.body = table.createTBody();
    table.createCaption().textContent = emptyText;
  }

  setRows(rows: Row[]): void {
    this.rows = rows;
    const sorted = rows.toSorted((a, b) => this.compareRows(a, b));
    const previous = this.elements;
    this.elements = new Map();
    for (const row of sorted) {
      let key = this.getKey(row);
      while (this.elements.has(key)) key += "\0";
      const element = previous.get(key) ?? document.createElement("tr");
      this.elements.set(key, element);
      this.updateRow(element, row);
    }
    this.arrangeRows([...this.elements.values()]);
  }

  /** An element loses the focus when it is moved, so the other rows move around the one that has it. */
  private arrangeRows(elements: HTMLTableRowElement[]): void {
    const { body } = this;
    const kept = new Set(elements);
    for (const element of Array.from(body.rows)) {
      if (kept.has(element)) continue;
      if (element.matches(":focus-within"))
        body.parentElement!.querySelector("button")!.focus({ preventScroll: true });
      element.remove();
    }
    if (elements.every((element, index) => body.rows[index] === element)) return;
    const anchorIndex = elements.findIndex((element) => element.matches(":focus-within"));
    elements[anchorIndex]?.before(...elements.slice(0, anchorIndex));
    body.append(...elements.slice(anchorIndex + 1));
  }

  /** Replaces only the changed cells, so that a refresh keeps the focus and the text selection. */
  private updateRow(element: HTMLTableRowElement, row: Row): void {
    this.columns.forEach((column, index) => {
      const cell = createElement("td", column.isNumeric ? "numeric" : "", renderCell(column, row));
      const previous = element.cells[index];
      if (!previous) element.append(cell);
      else if (!previous.isEqualNode(cell)) previous.replaceWith(cell);
    });
  }

  private sortRows(column: Column<Row>, header: HTMLElement): void {
    const firstSign = column.isNumeric ? -1 : 1;
    const sign = this.order?.column === column ? -this.order.sign : firstSign;
    this.order?.header.removeAttribute("aria-sort");
    header.setAttribute("aria-sort", sign > 0 ? "ascending" : "descending");
    this.order = { column, header, sign };
    this.setRows(this.rows);
  }

  private compareRows(a: Row, b: Row): number {
    if (!this.order) return 0;
    const { column, sign } = this.order;
    const [first, second] = [column.getValue(a) ?? -1, column.getValue(b) ?? -1];
    return (
      sign *
      (column.isNumeric
        ? Number(first) - Number(second)
        : collator.compare(String(first), String(second)))
    );
  }
}

function renderCell<Row>(column: Column<Row>, row: Row): Content {
  const value = column.getValue(row);
  if (value === undefined) return "–";
  return column.render?.(row) ?? (typeof value === "number" ? formatCount(value) : value);
}
