// The table of feeders at the instant shown.

class FeederTable {
  constructor(view) {
    this.view = view;
    const { feeders, feederBuses, buses, lineSwitches } = view.world;
    const now = (name) => (feeder) => view.frame.feeders[feeder][name];
    this.columns = [
      { title: "feeder", isText: true, value: (feeder) => feeders[feeder] },
      { title: "lowest, pu", lowFirst: true, value: now("low"), digits: 4, bad: outOfBand },
      { title: "highest, pu", value: now("high"), digits: 4, bad: outOfBand },
      { title: "buses out", value: now("out"), digits: 0, bad: (count) => count > 0 },
      { title: "mean aim", value: now("aim"), digits: 2, bad: () => false },
      ...(lineSwitches.length ? [{ title: "buses dead", value: now("dead"), digits: 0, bad: (count) => count > 0 }] : []),
    ];
    this.table = new SortedTable(byId("feeder-head"), this.columns, () => view.redraw());
    this.listed = [...feeders.keys()].filter((feeder) => feederBuses[feeder].some((bus) => buses.watched[bus]));
    this.rows = feeders.map((name, feeder) => {
      const row = tableRow([element("button", { type: "button", className: "link" }, name), ...this.columns.slice(1).map(() => numberCell(""))]);
      row.onclick = () => view.selectFeeder(feeder === view.feeder ? -1 : feeder);
      return row;
    });
  }

  draw() {
    const { frame, feeder: chosen } = this.view;
    for (const feeder of this.listed) {
      const row = this.rows[feeder];
      this.columns.slice(1).forEach(({ value, digits, bad }, i) => {
        const [cell, text] = [row.cells[i + 1], fixed(value(feeder), digits)];
        if (cell.textContent !== text) cell.textContent = text;
        cell.classList.toggle("bad", bad(value(feeder)));
      });
      row.classList.toggle("chosen", feeder === chosen);
    }
    const order = this.table.sorted(this.listed);
    refill(byId("feeder-rows"), order.join(), () => order.map((feeder) => this.rows[feeder]));
    const troubled = frame.feeders.filter(({ out }) => out).length;
    const dead = frame.feeders.reduce((sum, feeder) => sum + feeder.dead, 0);
    const troubles = [troubled && `${fixed(troubled)} out of band`, dead && `${counted(dead, "bus", "buses")} dead`];
    byId("feeders-reading").textContent = this.view.isStale ? "unknown now" : troubles.filter(Boolean).join(", ") || "all in band";
  }
}
