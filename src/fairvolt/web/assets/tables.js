// Tables that can be sorted by a click on a heading.

class SortedTable {
  /** Each of `columns` has a title, and `value(item)` to sort by. Numbers sort largest first unless `lowFirst`. */
  constructor(head, columns, onSort, by = -1) {
    Object.assign(this, { columns, by, falling: by >= 0 });
    this.headings = columns.map(({ title, isText, lowFirst }, i) => {
      const onclick = () => {
        this.falling = this.by === i ? !this.falling : !(isText || lowFirst);
        this.by = i;
        this.mark();
        onSort();
      };
      return element("th", { className: isText ? "" : "number" }, element("button", { type: "button", className: "sort", onclick }, title));
    });
    head.append(tableRow(this.headings));
    this.mark();
  }

  mark() {
    this.headings.forEach((heading, i) => (heading.ariaSort = i !== this.by ? null : this.falling ? "descending" : "ascending"));
  }

  /** Items without a value go last. */
  sorted(items) {
    if (this.by < 0) return items;
    const { value, isText } = this.columns[this.by];
    const [known, unknown] = [true, false].map((wanted) => items.filter((item) => (isText || Number.isFinite(value(item))) === wanted));
    const order = isText ? new Intl.Collator("en", { numeric: true }).compare : (a, b) => a - b;
    return [...known.sort((a, b) => order(value(a), value(b)) * (this.falling ? -1 : 1)), ...unknown];
  }
}
